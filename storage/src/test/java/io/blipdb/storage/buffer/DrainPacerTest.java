package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DrainPacerTest {
    /** Takes about a day at the minimum rate. */
    private static final long DRAINED_BYTES = 1L << 40;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final DrainPacer pacer = new DrainPacer();
    private final CompletableFuture<?> drain = CompletableFuture.runAsync(() -> pacer.addDrainedBytes(DRAINED_BYTES));

    @BeforeEach
    void assertDrainIsPaused() {
        assertThat(drain).failsWithin(Duration.ofMillis(50));
    }

    @Test
    void drainContinuesAsTheNextBufferFills() {
        pacer.setNextBufferBytes(DRAINED_BYTES);

        assertThat(drain).succeedsWithin(TIMEOUT);
    }

    @Test
    void drainContinuesOncePacingIsDisabled() {
        pacer.disablePacing();

        assertThat(drain).succeedsWithin(TIMEOUT);
    }
}
