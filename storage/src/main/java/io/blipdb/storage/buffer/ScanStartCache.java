package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the first live key of a frequently scanned range is. A table that is used as a queue ("the first free
 * seat") accumulates tombstones at the head of the range until a compaction, and every scan would step over all of
 * them. A version counts the writes to the store. Thread-safe.
 */
final class ScanStartCache {
    /** Positions a cursor. */
    @FunctionalInterface
    interface Seek {
        byte @Nullable [] findCeilingKey(byte[] start);
    }

    /** Several hundred tombstones. */
    private static final long SLOW_SEEK_NANOS = 50_000;

    /** About what it costs to track a range through one write. */
    private static final long TRACKING_NANOS_PER_VERSION = 100;

    private static final long MAX_IDLE_VERSION_COUNT = 100_000;

    /** Only tombstones make two seeks to the same start this slow. */
    private static final long VERY_SLOW_SEEK_NANOS = 2_000_000;

    private static final int MAX_RANGE_COUNT = 16;
    private static final int SLOW_SEEK_SLOT_COUNT = 16;
    private static final int REQUIRED_SLOW_SEEK_COUNT = 4;

    private final List<EmptyRange> ranges = new CopyOnWriteArrayList<>();
    private final int[] slowStartHashes = new int[SLOW_SEEK_SLOT_COUNT];
    private final int[] slowSeekCounts = new int[SLOW_SEEK_SLOT_COUNT];
    private final long[] slowSeekVersions = new long[SLOW_SEEK_SLOT_COUNT];
    private long version;

    /** Returns the version that includes {@code mutations}. Must be called before a snapshot includes them. */
    long recordWrite(List<Mutation> mutations) {
        long writeVersion = incrementVersion();
        ranges.forEach(range -> range.recordWrite(mutations, writeVersion));
        ranges.removeIf(range -> range.isIdle(writeVersion));
        return writeVersion;
    }

    /** Like {@link #recordWrite}, for mutations that may have filled any range. */
    long recordUnknownWrite() {
        long writeVersion = incrementVersion();
        ranges.clear();
        return writeVersion;
    }

    /** Calls {@code seek} once, with the greatest start that is known to skip no key at {@code snapshotVersion}. */
    byte @Nullable [] findFirstKey(byte[] from, byte[] to, long snapshotVersion, Seek seek) {
        EmptyRange emptyRange = findRange(from);
        if (emptyRange != null) {
            byte[] key = seek.findCeilingKey(emptyRange.getEnd(snapshotVersion));
            emptyRange.recordObservation(key != null ? key : to, snapshotVersion);
            return key;
        }
        long startNanos = System.nanoTime();
        byte[] key = seek.findCeilingKey(from);
        long seekNanos = System.nanoTime() - startNanos;
        if (seekNanos > SLOW_SEEK_NANOS) {
            EmptyRange added = recordSlowSeek(from, seekNanos);
            if (added != null) {
                added.recordObservation(key != null ? key : to, snapshotVersion);
            }
        }
        return key;
    }

    private @Nullable EmptyRange findRange(byte[] start) {
        for (EmptyRange range : ranges) {
            if (range.startsAt(start)) {
                return range;
            }
        }
        return null;
    }

    /**
     * Tracks {@code start} once its seeks are often slow, which those delayed by a disk read or a cold CPU cache are
     * not. Returns the range if it is new. A slower seek justifies tracking it for longer.
     */
    private synchronized @Nullable EmptyRange recordSlowSeek(byte[] start, long seekNanos) {
        long idleVersionLimit = Math.min(seekNanos / TRACKING_NANOS_PER_VERSION, MAX_IDLE_VERSION_COUNT);
        int hash = Arrays.hashCode(start);
        int slot = Math.floorMod(hash, SLOW_SEEK_SLOT_COUNT);
        boolean repeated = slowStartHashes[slot] == hash && version - slowSeekVersions[slot] < idleVersionLimit;
        slowSeekVersions[slot] = version;
        slowSeekCounts[slot] = (repeated ? slowSeekCounts[slot] : 0)
                + (seekNanos > VERY_SLOW_SEEK_NANOS ? REQUIRED_SLOW_SEEK_COUNT / 2 : 1);
        slowStartHashes[slot] = hash;
        if (slowSeekCounts[slot] >= REQUIRED_SLOW_SEEK_COUNT
                && ranges.size() < MAX_RANGE_COUNT
                && findRange(start) == null) {
            var range = new EmptyRange(start, version, idleVersionLimit);
            ranges.add(range);
            return range;
        }
        return null;
    }

    private synchronized long incrementVersion() {
        return ++version;
    }
}
