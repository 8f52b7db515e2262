package io.blipdb.replication.transaction;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.Lock;
import java.util.ArrayList;
import java.util.List;

/**
 * InnoDB's locking read at READ COMMITTED waits for the writer of each row that it examines, and only then rejects the row.
 * Here it does not wait, so such a row stays certified. Otherwise two transactions could each miss the other's update.
 */
final class ExaminedRows {
    private ExaminedRows() {}

    /** Returns the parts of {@code reads} that overlap one of {@code writeLocks}. */
    static List<Access> listLockedReads(List<Access> reads, List<Lock> writeLocks) {
        if (writeLocks.isEmpty()) {
            return List.of();
        }
        RangeSet<RowKey> lockedKeys = TreeRangeSet.create();
        writeLocks.forEach(lock -> lockedKeys.add(toRange(lock.toAccess())));
        List<Access> lockedReads = new ArrayList<>();
        for (Access read : reads) {
            for (Range<RowKey> overlap : lockedKeys.subRangeSet(toRange(read)).asRanges()) {
                byte[] start = overlap.lowerEndpoint().bytes();
                byte[] end = read.end() == null ? null : overlap.upperEndpoint().bytes();
                lockedReads.add(new Access(AccessKind.READ, start, end, read.columnMask()));
            }
        }
        return lockedReads;
    }

    private static Range<RowKey> toRange(Access access) {
        return Range.closedOpen(new RowKey(access.key()), new RowKey(access.getExclusiveEnd()));
    }
}
