package io.blipdb.storage.buffer;

import io.blipdb.storage.Mutation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A range that a scan has found empty at one version, and the puts that may have filled it since. Thread-safe. */
final class EmptyRange {
    private static final int MAX_PUT_COUNT = 64;

    private static final int MAX_EARLIER_END_COUNT = 256;

    private record LowestPut(long version, byte[] key) {}

    private final byte[] start;

    /** Tracking the range through this many writes costs more than one slow seek saves. */
    private final long idleVersionLimit;

    /** The lowest key at or after {@code start} that was put at each version or later; ascending in both. */
    private final Deque<LowestPut> lowestPuts = new ArrayDeque<>();

    /** Each holds from its version to the next. They serve statements that restart on their earlier snapshot. */
    private final NavigableMap<Long, byte[]> earlierEnds = new TreeMap<>();

    private byte[] end;
    private long observedVersion;

    EmptyRange(byte[] start, long version, long idleVersionLimit) {
        this.idleVersionLimit = idleVersionLimit;
        this.start = start;
        this.end = start;
        this.observedVersion = version;
    }

    boolean startsAt(byte[] key) {
        return Arrays.equals(start, key);
    }

    synchronized boolean isIdle(long currentVersion) {
        return currentVersion - observedVersion > idleVersionLimit;
    }

    /** Returns a key such that the snapshot of {@code version} has no key from the start up to it. */
    synchronized byte[] getEnd(long version) {
        if (version < observedVersion) {
            Map.Entry<Long, byte[]> earlier = earlierEnds.floorEntry(version);
            return earlier == null ? start : earlier.getValue();
        }
        LowestPut lowest = lowestPuts.peekFirst();
        return lowest != null && Arrays.compareUnsigned(lowest.key(), end) < 0 ? lowest.key() : end;
    }

    synchronized void recordObservation(byte[] observedEnd, long version) {
        if (version >= observedVersion) {
            earlierEnds.put(observedVersion, getEnd(observedVersion));
            if (earlierEnds.size() > MAX_EARLIER_END_COUNT) {
                earlierEnds.pollFirstEntry();
            }
            observedVersion = version;
            end = observedEnd;
            lowestPuts.removeIf(put -> put.version() <= version);
        }
    }

    void recordWrite(List<Mutation> mutations, long version) {
        byte[] lowestKey = null;
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.Put put
                    && (lowestKey == null || Arrays.compareUnsigned(put.key(), lowestKey) < 0)
                    && Arrays.compareUnsigned(put.key(), start) >= 0) {
                lowestKey = put.key();
            }
        }
        if (lowestKey != null) {
            addPut(new LowestPut(version, lowestKey));
        }
    }

    private synchronized void addPut(LowestPut put) {
        while (!lowestPuts.isEmpty()
                && Arrays.compareUnsigned(lowestPuts.getLast().key(), put.key()) >= 0) {
            lowestPuts.removeLast();
        }
        lowestPuts.addLast(put);
        if (lowestPuts.size() > MAX_PUT_COUNT) {
            // Dating the lowest key later than it was put can only shorten the range.
            byte[] lowestKey = lowestPuts.removeFirst().key();
            lowestPuts.addFirst(new LowestPut(lowestPuts.removeFirst().version(), lowestKey));
        }
    }
}
