package io.blipdb.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
    private static final long IDLE_ROUND_TRIP_NANOS = 10_000_000;

    private final CongestionWindow window = new CongestionWindow();

    @Test
    void windowFollowsTwiceTheCapacityOfTheLinkWithinItsBounds() {
        assertThat(convergeOnLink(15)).isBetween(29, 30);
        assertThat(convergeOnLink(1000)).isEqualTo(CongestionWindow.MAX_CHUNK_COUNT);
        assertThat(convergeOnLink(1)).isEqualTo(CongestionWindow.MIN_CHUNK_COUNT);
    }

    @Test
    void unusedWindowDoesNotGrow() {
        for (int index = 0; index < 1000; index++) {
            window.recordRoundTrip(IDLE_ROUND_TRIP_NANOS, 1);
        }

        assertThat(window.getChunkCount()).isEqualTo(CongestionWindow.MIN_CHUNK_COUNT);
    }

    /** Keeps the window full on a link that queues what exceeds {@code capacityChunkCount}, and returns its size. */
    private int convergeOnLink(int capacityChunkCount) {
        for (int index = 0; index < 10_000; index++) {
            int outstandingCount = window.getChunkCount();
            window.recordRoundTrip(
                    IDLE_ROUND_TRIP_NANOS * Math.max(outstandingCount, capacityChunkCount) / capacityChunkCount,
                    outstandingCount);
        }
        return window.getChunkCount();
    }
}
