package io.blipdb.replication.commit;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An ordered index of the accesses of one large transaction. */
final class AccessIndex {
    /** The kinds of access to one key or interval, each with the union of its masks. */
    private record Mark(
            AccessKind kind, long columnMask, @Nullable Mark next) {}

    private static final Mark UNMARKED = new Mark(AccessKind.UNCERTIFIED_WRITE, 0, null);

    private final NavigableMap<byte[], Mark> keys = new TreeMap<>(Arrays::compareUnsigned);

    /** Each entry marks the interval from its key to the key of the next entry. */
    private final NavigableMap<byte[], Mark> intervals = new TreeMap<>(Arrays::compareUnsigned);

    void addAccess(Access access) {
        byte[] end = access.end();
        if (end == null) {
            keys.compute(access.key(), (_, marks) -> mergeAccess(marks, access));
        } else {
            intervals.putIfAbsent(end, findIntervalMarks(end));
            intervals.putIfAbsent(access.key(), findIntervalMarks(access.key()));
            intervals.subMap(access.key(), end).replaceAll((_, marks) -> mergeAccess(marks, access));
        }
    }

    /** Returns whether any indexed access fails after {@code committed}. */
    boolean conflictsAfter(Access committed) {
        byte[] key = committed.key();
        if (hasConflict(keys.get(key), committed) || hasConflict(findIntervalMarks(key), committed)) {
            return true;
        }
        byte[] end = committed.end();
        return end != null
                && Stream.of(keys, intervals)
                        .flatMap(marks -> marks.subMap(key, end).values().stream())
                        .anyMatch(marks -> hasConflict(marks, committed));
    }

    private Mark findIntervalMarks(byte[] key) {
        Map.Entry<byte[], Mark> interval = intervals.floorEntry(key);
        return interval == null ? UNMARKED : interval.getValue();
    }

    private static Mark mergeAccess(@Nullable Mark marks, Access access) {
        if (marks == null) {
            return new Mark(access.kind(), access.columnMask(), null);
        }
        return marks.kind() == access.kind()
                ? new Mark(marks.kind(), marks.columnMask() | access.columnMask(), marks.next())
                : new Mark(marks.kind(), marks.columnMask(), mergeAccess(marks.next(), access));
    }

    private static boolean hasConflict(@Nullable Mark marks, Access committed) {
        return marks != null
                && (marks.kind().conflictsAfter(marks.columnMask(), committed.kind(), committed.columnMask())
                        || hasConflict(marks.next(), committed));
    }
}
