package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class DigestCacheTest {
    private static final byte[] NONCE = EncryptedDigests.deriveNonce("app");
    private static final EncryptedDigests DIGESTS = EncryptedDigests.create(NONCE, "secret");
    private static final InetAddress GUESSER = InetAddresses.forString("10.0.0.1");
    private static final InetAddress OWNER = InetAddresses.forString("10.0.0.2");

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final CompletableFuture<Boolean> start = new CompletableFuture<>();
    private final List<String> decidedPasswords = new CopyOnWriteArrayList<>();

    @AutoClose
    private final DigestCache cache = new DigestCache(executor);

    DigestCacheTest() {
        executor.execute(start::join);
    }

    @Test
    void guessesDelayAnotherAddressByOneDecryption() {
        for (int index = 0; index < 100; index++) {
            startAttempt("guess" + index, GUESSER);
        }
        awaitAttempt("secret", OWNER);

        assertThat(decidedPasswords).startsWith("guess0", "secret");
        assertThat(cache.findDigest(DIGESTS, CACHING_SHA2_PASSWORD)).isNotNull();
    }

    @Test
    void guessesFromTheSameAddressDoNotRefuseTheRightPassword() {
        for (int index = 0; index < 5; index++) {
            startAttempt("guess" + index, OWNER);
        }
        awaitAttempt("secret", OWNER);

        assertThat(cache.findDigest(DIGESTS, CACHING_SHA2_PASSWORD)).isNotNull();
    }

    @Test
    void cancelledAttemptIsNotDecrypted() {
        cache.startTask(cache.createDecryption(createAttempt("withdrawn")), GUESSER)
                .cancel(false);
        awaitAttempt("wrong", GUESSER);

        assertThat(cache.isDecided(createAttempt("wrong"))).isTrue();
        assertThat(cache.isDecided(createAttempt("withdrawn"))).isFalse();
    }

    private void awaitAttempt(String password, InetAddress address) {
        CompletableFuture<?> attempt = startAttempt(password, address);
        start.complete(true);
        attempt.join();
    }

    private CompletableFuture<?> startAttempt(String password, InetAddress address) {
        return cache.startTask(cache.createDecryption(createAttempt(password)), address)
                .thenRun(() -> decidedPasswords.add(password));
    }

    private static DigestCache.Attempt createAttempt(String password) {
        return new DigestCache.Attempt(DIGESTS, CACHING_SHA2_PASSWORD.computeResponse(password, NONCE));
    }
}
