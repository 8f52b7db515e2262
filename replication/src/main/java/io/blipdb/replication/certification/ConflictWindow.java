package io.blipdb.replication.certification;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ObjectArrays;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.CapturedState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of the most recently committed writesets, bounded in bytes. Its contents are a function of the log.
 *
 * <p>The certifier is the only writer. Other threads search without a lock: they read {@link #getCertifiedSeqno()},
 * then search, then confirm with {@link #coversAccess} that nothing relevant was purged before or during the search.
 */
public final class ConflictWindow {
    /** About 200,000 keys. All members must use the same capacity, because it determines TOO_OLD verdicts. */
    public static final long DEFAULT_CAPACITY_BYTES = 32 << 20;

    /** The result of a search without a match. Seqnos start at 1. */
    public static final long NO_CONFLICT = 0;

    private static final int SEGMENT_COUNT = 32;

    /** Most searches need only the latest index. Their boundaries, unlike those of segments, affect no verdict. */
    private static final int INDEX_COUNT = 4;

    /** Bounds the nodes and offsets of an index, which are packed in fields of a few bits. */
    private static final long MAX_CAPACITY_BYTES = 2 * DEFAULT_CAPACITY_BYTES;

    private static final int INITIAL_ACCESS_CAPACITY = 1024;
    private static final int WEIGHT_BYTES_PER_CHAIN = 64;

    private final long capacityBytes;

    /** Latest first, and replaced on change. */
    private volatile List<WindowSegment> segments;

    /** Latest first, and replaced on change. The earliest may also cover purged segments. */
    private volatile PrefixIndex[] indexes = {};

    /** The last seqno of the purged segments. */
    private volatile long purgedSeqno;

    private volatile Horizon horizon = Horizon.INITIAL;
    private final AtomicLong certifiedSeqno = new AtomicLong();

    ConflictWindow(long capacityBytes) {
        checkArgument(
                capacityBytes <= MAX_CAPACITY_BYTES,
                "capacityBytes (%s) exceeds %s",
                capacityBytes,
                MAX_CAPACITY_BYTES);
        this.capacityBytes = capacityBytes;
        this.segments = new ArrayList<>(List.of(new WindowSegment(null)));
    }

    /** Returns the seqno up to which every verdict is reflected in the window. */
    public long getCertifiedSeqno() {
        return certifiedSeqno.get();
    }

    /** Returns whether the window holds every access committed after {@code sinceSeqno}. */
    public boolean coversAllKeyspaces(long sinceSeqno) {
        return sinceSeqno >= horizon.maxSeqno();
    }

    /** Returns whether the window holds everything after {@code sinceSeqno} that may conflict with {@code access}. */
    public boolean coversAccess(Access access, long sinceSeqno) {
        return coversAllKeyspaces(sinceSeqno)
                || access.kind() == AccessKind.UNCERTIFIED_WRITE
                || sinceSeqno >= horizon.getSeqno(Keys.getKeyspaceId(access.key()));
    }

    /** Returns the seqno of a writeset after {@code sinceSeqno} that fails {@code access}, or NO_CONFLICT. */
    public long findConflict(Access access, long sinceSeqno) {
        return findConflict(access, sinceSeqno, null);
    }

    long findConflict(Access access, long sinceSeqno, ConflictSearch.@Nullable StepCounter steps) {
        long retainedSinceSeqno = Math.max(sinceSeqno, purgedSeqno);
        for (PrefixIndex index : indexes) {
            long seqno = index.findConflict(access, retainedSinceSeqno, steps);
            if (seqno != NO_CONFLICT || index.getFirstSeqno() <= retainedSinceSeqno) {
                return seqno;
            }
        }
        return NO_CONFLICT;
    }

    public boolean hasConflict(Access access, long sinceSeqno) {
        return findConflict(access, sinceSeqno) != NO_CONFLICT;
    }

    /** Returns an access committed after {@code sinceSeqno} that matches {@code predicate}, by linear search. */
    public @Nullable Access findCommittedAccess(long sinceSeqno, Predicate<Access> predicate) {
        for (WindowSegment segment : segments) {
            Access match = segment.getLastSeqno() > sinceSeqno ? segment.findAccess(sinceSeqno, predicate) : null;
            if (match != null) {
                return match;
            }
        }
        return null;
    }

    /** Returns the writesets after {@code sinceSeqno}. Only the certifier's thread may call it. */
    List<WindowSegment.Entry> listEntries(long sinceSeqno) {
        return segments.stream()
                .flatMap(segment -> segment.listEntries(sinceSeqno).stream())
                .toList();
    }

    /** Returns an upper bound of the number of accesses in {@link #listEntries}. */
    long computeMaxAccessCount(long sinceSeqno) {
        long accessCount = 0;
        for (WindowSegment segment : segments) {
            accessCount += segment.getLastSeqno() > sinceSeqno ? segment.getAccessCount() : 0;
        }
        return accessCount;
    }

    /** Loads into the CPU cache what certifying {@code writesets} reads. Only the certifier's thread may call it. */
    public void prefetchSearches(List<Writeset> writesets) {
        long sinceSeqno = Long.MAX_VALUE;
        for (Writeset writeset : writesets) {
            sinceSeqno = Math.min(sinceSeqno, writeset.lastSeenSeqno());
        }
        for (PrefixIndex index : indexes) {
            index.prefetchChains(writesets, sinceSeqno);
            if (index.getFirstSeqno() <= sinceSeqno) {
                break;
            }
        }
    }

    void addWriteset(long seqno, List<Access> accesses) {
        if (accesses instanceof EncodedAccesses encoded && encoded.getWindowWeightBytes() > capacityBytes / 2) {
            horizon = horizon.advanceTo(seqno, listKeyspaceIds(encoded.getSpans()));
            return;
        }
        List<Access> retained = new ArrayList<>(Math.min(accesses.size(), INITIAL_ACCESS_CAPACITY));
        long weightBytes = 0;
        for (Access access : accesses) {
            if (access.kind().entersWindow()) {
                retained.add(access);
                weightBytes += access.getWeightBytes();
            }
            if (weightBytes > capacityBytes / 2) {
                // Indexing it would purge the history of every other keyspace.
                horizon = horizon.advanceTo(seqno, listKeyspaceIds(accesses));
                return;
            }
        }
        if (!retained.isEmpty()) {
            addEntry(seqno, retained, weightBytes);
        }
    }

    private static Set<Integer> listKeyspaceIds(List<Access> accesses) {
        return accesses.stream()
                .filter(access -> access.kind().entersWindow())
                .map(access -> Keys.getKeyspaceId(access.key()))
                .collect(Collectors.toSet());
    }

    void setCertifiedSeqno(long seqno) {
        certifiedSeqno.setRelease(seqno);
    }

    CapturedState captureState() {
        long seqno = certifiedSeqno.get();
        Horizon capturedHorizon = horizon;
        List<CapturedState> capturedSegments =
                segments.reversed().stream().map(WindowSegment::captureState).toList();
        return writer -> {
            capturedHorizon.writeTo(writer.writeVarint(capacityBytes).writeVarint(seqno));
            writer.writeList(capturedSegments, segment -> segment.writeTo(writer));
        };
    }

    static ConflictWindow readFrom(BinaryReader reader) {
        var window = new ConflictWindow(reader.readVarint());
        window.setCertifiedSeqno(reader.readVarint());
        window.horizon = Horizon.readFrom(reader);
        // Replaying from a segment boundary reproduces the same boundaries, and therefore the same later purges.
        for (byte[] segment : reader.readList(reader::readArray)) {
            WindowSegment.decodeEntries(segment).forEach(entry -> window.addWriteset(entry.seqno(), entry.accesses()));
        }
        return window;
    }

    int estimateEncodedBytes() {
        return (int) (sumWeights(segments) / 4);
    }

    private void addEntry(long seqno, List<Access> accesses, long weightBytes) {
        WindowSegment latest = segments.getFirst();
        int[] offsets = latest.addEntry(seqno, accesses, weightBytes);
        if (indexes.length == 0 || !indexes[0].canAddWriteset(seqno, capacityBytes / INDEX_COUNT)) {
            int chainCount = Integer.highestOneBit((int) (capacityBytes / INDEX_COUNT / WEIGHT_BYTES_PER_CHAIN) | 1);
            var index = new PrefixIndex(chainCount, seqno, indexes.length == 0 ? null : indexes[0]);
            indexes = ObjectArrays.concat(index, indexes);
        }
        indexes[0].addWriteset(seqno, accesses, weightBytes, latest, offsets);
        if (latest.getWeightBytes() >= capacityBytes / SEGMENT_COUNT) {
            startSegment();
        }
    }

    private void startSegment() {
        List<WindowSegment> retained = new ArrayList<>(segments);
        Horizon advanced = horizon;
        long lastPurgedSeqno = purgedSeqno;
        while (sumWeights(retained) > capacityBytes) {
            WindowSegment purged = retained.removeLast();
            lastPurgedSeqno = purged.getLastSeqno();
            advanced = advanced.advanceTo(lastPurgedSeqno, purged.getKeyspaceIds());
        }
        retained.addFirst(new WindowSegment(segments.getFirst()));
        // A reader that misses a purged segment must see the horizon that says so.
        horizon = advanced;
        segments = retained;
        purgedSeqno = lastPurgedSeqno;
        while (indexes.length > 1 && indexes[indexes.length - 2].getFirstSeqno() <= lastPurgedSeqno + 1) {
            indexes = Arrays.copyOf(indexes, indexes.length - 1);
        }
    }

    private static long sumWeights(List<WindowSegment> segments) {
        return segments.stream().mapToLong(WindowSegment::getWeightBytes).sum();
    }
}
