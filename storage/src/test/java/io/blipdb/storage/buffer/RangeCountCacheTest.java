package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RangeCountCacheTest {
    private static final int RANGE_COUNT = 100;
    private static final byte[] END_KEY = {-1};

    @AutoClose
    private final WriteBuffer buffer = new WriteBuffer(new ChunkPool(2), null);

    @Test
    void boundsAreLimitedInBytes() {
        assertThat(countRetainedRanges(64 << 10)).isLessThanOrEqualTo(4);
    }

    @Test
    void shortBoundsAreAllRetained() {
        assertThat(countRetainedRanges(100)).isEqualTo(RANGE_COUNT);
    }

    @SuppressWarnings("NullAway") // Without a change since the count, nothing is read from the base.
    private long countRetainedRanges(int boundBytes) {
        var cache = new RangeCountCache();
        var stack = new LayerStack(new Layer[] {Layer.of(buffer)}, null);
        for (int index = 0; index < RANGE_COUNT; index++) {
            cache.recordCount(createKey(index, boundBytes), END_KEY, buffer.getVersion(), 1000);
        }
        return IntStream.range(0, RANGE_COUNT)
                .filter(index -> cache.findCount(createKey(index, boundBytes), END_KEY, stack, true)
                        .isPresent())
                .count();
    }

    private static byte[] createKey(int index, int sizeBytes) {
        return Arrays.copyOf(new byte[] {(byte) index}, sizeBytes);
    }
}
