package io.blipdb.sql.account;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EncryptedDigests} that this node has decrypted, in memory only. Decryption has one thread of its own, and
 * equal attempts share it, so neither a reconnect storm nor wrong passwords take CPU from statements. Thread-safe.
 */
public final class DigestCache implements AutoCloseable {
    private static final int MAX_ACCOUNT_COUNT = 100_000;
    private static final int MAX_REMEMBERED_ATTEMPT_COUNT = 1000;

    /** Keeps guesses at one account from delaying the first login of another. */
    private static final int MAX_PENDING_ATTEMPTS_PER_ACCOUNT = 4;

    private final Cache<ByteBuffer, Map<AuthenticationPlugin, byte[]>> digestsBySalt =
            Caffeine.newBuilder().maximumSize(MAX_ACCOUNT_COUNT).build();

    /** The pending and the failed attempts. */
    private final Cache<HashCode, CompletableFuture<Void>> attempts =
            Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_ATTEMPT_COUNT).build();

    private final Multiset<ByteBuffer> pendingSalts = ConcurrentHashMultiset.create();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("password-hash").daemon().factory());

    public byte @Nullable [] findDigest(EncryptedDigests encrypted, AuthenticationPlugin plugin) {
        Map<AuthenticationPlugin, byte[]> digests = digestsBySalt.getIfPresent(ByteBuffer.wrap(encrypted.salt()));
        return digests == null ? null : digests.get(plugin);
    }

    /** Returns a future that completes once the digests are cached or {@code keyResponse} has proved wrong. */
    public CompletableFuture<Void> startDecryption(EncryptedDigests encrypted, byte[] keyResponse) {
        ByteBuffer salt = ByteBuffer.wrap(encrypted.salt());
        if (digestsBySalt.getIfPresent(salt) != null) {
            return CompletableFuture.completedFuture(null);
        }
        return attempts.get(Hashing.sha256().hashBytes(Bytes.concat(encrypted.salt(), keyResponse)), attemptId -> {
            if (pendingSalts.count(salt) >= MAX_PENDING_ATTEMPTS_PER_ACCOUNT) {
                throw new SqlException(ErrorCode.CON_COUNT_ERROR);
            }
            pendingSalts.add(salt);
            return CompletableFuture.runAsync(() -> decryptDigests(encrypted, keyResponse, attemptId), executor);
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void decryptDigests(EncryptedDigests encrypted, byte[] keyResponse, HashCode attemptId) {
        ByteBuffer salt = ByteBuffer.wrap(encrypted.salt());
        try {
            encrypted.decrypt(keyResponse).ifPresent(digests -> {
                digestsBySalt.put(salt, digests);
                attempts.invalidate(attemptId);
            });
        } finally {
            pendingSalts.remove(salt);
        }
    }
}
