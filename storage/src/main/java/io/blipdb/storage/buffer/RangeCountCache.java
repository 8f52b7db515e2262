package io.blipdb.storage.buffer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.storage.index.SearchKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * The entry counts of ranges, at versions of one write buffer. A count at a later version follows from the entries
 * written in between, so "count, then insert" does not slow down as its range grows. Thread-safe.
 */
final class RangeCountCache {
    private static final int MAX_RANGE_COUNT = 256;

    /** Bounds have the length of their search values, so a range with longer ones takes the share of several. */
    private static final int BOUND_BYTES_PER_RANGE = 1024;

    /** Examining one change takes about as long as counting this many entries. */
    private static final int ENTRIES_PER_CHANGE = 32;

    private record Range(ByteBuffer from, ByteBuffer to) {
        Range(byte[] from, byte[] to) {
            this(ByteBuffer.wrap(from), ByteBuffer.wrap(to));
        }
    }

    private record Count(long version, long entryCount) {}

    private final Cache<Range, Count> counts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_RANGE_COUNT)
            .<Range, Count>weigher(
                    (range, _) -> 1 + (range.from().capacity() + range.to().capacity()) / BOUND_BYTES_PER_RANGE)
            .build();

    void recordCount(byte[] from, byte[] to, long version, long entryCount) {
        if (entryCount > ENTRIES_PER_CHANGE) {
            counts.put(new Range(from, to), new Count(version, entryCount));
        }
    }

    /** The newest layer of {@code stack} must be of the buffer that owns this cache. */
    OptionalLong findCount(byte[] from, byte[] to, LayerStack stack, boolean cacheOnly) {
        Layer newest = stack.layers()[0];
        Count known = counts.getIfPresent(new Range(from, to));
        List<Long> addresses =
                known == null ? null : newest.buffer().listChanges(from, to, known.version(), newest.version());
        if (known == null || addresses == null || addresses.size() > known.entryCount() / ENTRIES_PER_CHANGE) {
            return OptionalLong.empty();
        }
        long entryCount = known.entryCount();
        for (long address : addresses) {
            Entry entry = newest.buffer().getArena().getEntry(address);
            LayerStack previous = stack.replaceNewestLayer(new Layer(newest.buffer(), address));
            boolean existed = previous.findValue(SearchKey.of(entry.copyKey()), cacheOnly) != null;
            entryCount += (entry.isTombstone() ? 0 : 1) - (existed ? 1 : 0);
        }
        recordCount(from, to, newest.version(), entryCount);
        return OptionalLong.of(entryCount);
    }
}
