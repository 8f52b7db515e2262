package io.blipdb.replication.certification;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Keys;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** An ordered index of accesses to keys and ranges. It has one writer, and readers need no lock. */
public final class AccessIndex {
    /** The result of a search without a match. Seqnos start at 1. */
    public static final long NO_CONFLICT = 0;

    /** Decides whether an indexed access conflicts with the {@code probe} that overlaps it. */
    @FunctionalInterface
    public interface ConflictRule {
        boolean isConflict(Access probe, AccessKind indexedKind, long indexedMask);
    }

    /** The accesses to one key or interval, latest first. */
    private record Mark(
            long seqno,
            AccessKind kind,
            long columnMask,
            @Nullable Mark previous) {}

    private static final Mark UNMARKED = new Mark(NO_CONFLICT, AccessKind.READ, 0, null);

    private final Map<Integer, NavigableMap<byte[], Mark>> keysByKeyspace = new ConcurrentHashMap<>();

    /** Each entry marks the interval from its key to the key of the next entry. */
    private final Map<Integer, NavigableMap<byte[], Mark>> intervalsByKeyspace = new ConcurrentHashMap<>();

    /** Adds {@code access}; {@code seqno} must be positive and must not decrease between calls. */
    public void addAccess(Access access, long seqno) {
        byte[] end = access.end();
        NavigableMap<byte[], Mark> marks = (end == null ? keysByKeyspace : intervalsByKeyspace)
                .computeIfAbsent(
                        Keys.getKeyspaceId(access.key()), _ -> new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
        if (end == null) {
            Mark previous = marks.putIfAbsent(access.key(), prependMark(access, seqno, null));
            if (previous != null) {
                marks.put(access.key(), prependMark(access, seqno, previous));
            }
        } else {
            splitInterval(marks, end);
            splitInterval(marks, access.key());
            marks.subMap(access.key(), end).replaceAll((_, previous) -> prependMark(access, seqno, previous));
        }
    }

    /** Returns the seqno of an indexed single-key access after {@code sinceSeqno} that conflicts, or NO_CONFLICT. */
    public long findKeyConflict(Access probe, long sinceSeqno, ConflictRule rule) {
        NavigableMap<byte[], Mark> keys = keysByKeyspace.get(Keys.getKeyspaceId(probe.key()));
        if (keys == null) {
            return NO_CONFLICT;
        }
        return probe.end() == null
                ? searchChain(keys.get(probe.key()), probe, sinceSeqno, rule)
                : searchRange(keys, probe, sinceSeqno, rule);
    }

    /** Returns the seqno of an indexed range access after {@code sinceSeqno} that conflicts, or NO_CONFLICT. */
    public long findRangeConflict(Access probe, long sinceSeqno, ConflictRule rule) {
        NavigableMap<byte[], Mark> intervals = intervalsByKeyspace.get(Keys.getKeyspaceId(probe.key()));
        if (intervals == null) {
            return NO_CONFLICT;
        }
        long seqno = searchChain(findIntervalMark(intervals, probe.key()), probe, sinceSeqno, rule);
        return seqno != NO_CONFLICT || probe.end() == null ? seqno : searchRange(intervals, probe, sinceSeqno, rule);
    }

    Set<Integer> getKeyspaceIds() {
        Set<Integer> keyspaceIds = new HashSet<>(keysByKeyspace.keySet());
        keyspaceIds.addAll(intervalsByKeyspace.keySet());
        return keyspaceIds;
    }

    private static void splitInterval(NavigableMap<byte[], Mark> intervals, byte[] boundary) {
        intervals.putIfAbsent(boundary, findIntervalMark(intervals, boundary));
    }

    private static Mark findIntervalMark(NavigableMap<byte[], Mark> intervals, byte[] key) {
        Map.Entry<byte[], Mark> interval = intervals.floorEntry(key);
        return interval == null ? UNMARKED : interval.getValue();
    }

    private static Mark prependMark(Access access, long seqno, @Nullable Mark previous) {
        return new Mark(seqno, access.kind(), access.columnMask(), removeSubsumed(previous, access));
    }

    /** Keeps the chain of a hot key short: a mark adds nothing once a later one of its kind covers its columns. */
    private static @Nullable Mark removeSubsumed(@Nullable Mark mark, Access access) {
        if (mark == null) {
            return null;
        }
        Mark previous = removeSubsumed(mark.previous(), access);
        boolean subsumed = mark.kind() == access.kind() && (mark.columnMask() & ~access.columnMask()) == 0;
        return subsumed ? previous : new Mark(mark.seqno(), mark.kind(), mark.columnMask(), previous);
    }

    private static long searchRange(
            NavigableMap<byte[], Mark> marks, Access probe, long sinceSeqno, ConflictRule rule) {
        for (Mark mark : marks.subMap(probe.key(), requireNonNull(probe.end())).values()) {
            long seqno = searchChain(mark, probe, sinceSeqno, rule);
            if (seqno != NO_CONFLICT) {
                return seqno;
            }
        }
        return NO_CONFLICT;
    }

    private static long searchChain(@Nullable Mark latest, Access probe, long sinceSeqno, ConflictRule rule) {
        for (Mark mark = latest; mark != null && mark.seqno() > sinceSeqno; mark = mark.previous()) {
            if (rule.isConflict(probe, mark.kind(), mark.columnMask())) {
                return mark.seqno();
            }
        }
        return NO_CONFLICT;
    }
}
