package io.blipdb.sql.account;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EncryptedDigests} that this node has decrypted, in memory only. Decryption has one thread of its own, and
 * equal attempts share it, so neither a reconnect storm nor wrong passwords take CPU from statements. Thread-safe.
 */
public final class DigestCache implements AutoCloseable {
    private static final int MAX_ACCOUNT_COUNT = 100_000;
    private static final int MAX_REMEMBERED_ATTEMPT_COUNT = 1000;

    /** A key response that is to be tried on the digests of one account. */
    public record Attempt(EncryptedDigests encrypted, byte[] keyResponse, HashCode id) {
        public Attempt(EncryptedDigests encrypted, byte[] keyResponse) {
            this(encrypted, keyResponse, Hashing.sha256().hashBytes(Bytes.concat(encrypted.salt(), keyResponse)));
        }

        private ByteBuffer getSalt() {
            return ByteBuffer.wrap(encrypted.salt());
        }
    }

    /** A slow check of a password. Once {@code decision} holds, the {@code action} has no further effect. */
    public record Task(ByteBuffer salt, BooleanSupplier decision, Runnable action) {
        public boolean isDecided() {
            return decision.getAsBoolean();
        }
    }

    /** Sources take turns, so guesses delay the login of another account or address by at most one decryption. */
    private record Source(InetAddress address, ByteBuffer salt) {}

    private record Request(Task task, CompletableFuture<Void> completion) {}

    private final Cache<ByteBuffer, Map<AuthenticationPlugin, byte[]>> digestsBySalt =
            Caffeine.newBuilder().maximumSize(MAX_ACCOUNT_COUNT).build();
    private final Cache<HashCode, Boolean> failedAttempts =
            Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_ATTEMPT_COUNT).build();

    /** Bounded by {@code max_connections}, since a connection has one request and cancels it when it closes. */
    private final RoundRobinQueue<Source, Request> requests = new RoundRobinQueue<>();

    private final ExecutorService executor;
    private boolean isProcessing;

    public DigestCache() {
        this(Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("password-hash").daemon().factory()));
    }

    DigestCache(ExecutorService executor) {
        this.executor = executor;
    }

    public byte @Nullable [] findDigest(EncryptedDigests encrypted, AuthenticationPlugin plugin) {
        Map<AuthenticationPlugin, byte[]> digests = digestsBySalt.getIfPresent(ByteBuffer.wrap(encrypted.salt()));
        return digests == null ? null : digests.get(plugin);
    }

    /** Returns whether the digests are cached or the key response of {@code attempt} has proved wrong. */
    public boolean isDecided(Attempt attempt) {
        return digestsBySalt.getIfPresent(attempt.getSalt()) != null
                || failedAttempts.getIfPresent(attempt.id()) != null;
    }

    public Task createDecryption(Attempt attempt) {
        return new Task(attempt.getSalt(), () -> isDecided(attempt), () -> decryptDigests(attempt));
    }

    /** Returns a future that completes once {@code task} is decided. Cancelling it withdraws the task. */
    public synchronized CompletableFuture<Void> startTask(Task task, InetAddress clientAddress) {
        var source = new Source(clientAddress, task.salt());
        var request = new Request(task, new CompletableFuture<>());
        requests.addElement(source, request);
        request.completion().whenComplete((_, _) -> requests.removeElement(source, request));
        if (!isProcessing) {
            executor.execute(this::processRequests);
            isProcessing = true;
        }
        return request.completion();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void processRequests() {
        for (Request request = takeRequest(); request != null; request = takeRequest()) {
            try {
                if (!request.task().isDecided()) {
                    request.task().action().run();
                }
                request.completion().complete(null);
            } catch (RuntimeException failure) {
                request.completion().completeExceptionally(failure);
            }
            for (Request waiting : requests.listElements()) {
                if (waiting.task().isDecided()) {
                    waiting.completion().complete(null);
                }
            }
        }
    }

    private synchronized @Nullable Request takeRequest() {
        Request request = executor.isShutdown() ? null : requests.pollElement();
        isProcessing = request != null;
        return request;
    }

    private void decryptDigests(Attempt attempt) {
        attempt.encrypted()
                .decrypt(attempt.keyResponse())
                .ifPresentOrElse(
                        digests -> digestsBySalt.put(attempt.getSalt(), digests),
                        () -> failedAttempts.put(attempt.id(), true));
    }
}
