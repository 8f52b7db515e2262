package io.blipdb.replication.transaction;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.lock.LockSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The accesses of the current statement that need a lock and do not have it yet. */
final class StatementClaims {
    final List<Access> readKeys = new ArrayList<>();
    final List<Access> ranges = new ArrayList<>();
    final List<Access> writtenKeys = new ArrayList<>();

    /** They take no implicit lock, because their rows do, but they wait for a lock on a range of their index. */
    final List<Access> indexEntries = new ArrayList<>();

    /** The keys and ranges of NOWAIT reads. */
    final List<Access> immediateLocks = new ArrayList<>();

    /** The rows that the statement has scanned or locked for a read. */
    long rowCount;

    /** Whether the statement has read with SKIP LOCKED, whose result no validation covers. */
    boolean skipsLockedRows;

    void addRead(Access access) {
        if (access.end() != null) {
            ranges.add(access);
        } else if (readKeys.isEmpty() || !access.equals(readKeys.getLast())) {
            readKeys.add(access);
            rowCount++;
        }
    }

    /** Beyond the limit, certification alone protects a write. */
    void addWrite(Access access) {
        boolean isClaimed = !readKeys.isEmpty()
                && readKeys.getLast().kind() == AccessKind.EXCLUSIVE
                && Arrays.equals(readKeys.getLast().key(), access.key());
        if (!isClaimed && writtenKeys.size() < LockSets.MAX_LOCK_COUNT) {
            writtenKeys.add(access);
        }
    }

    void addIndexEntry(Access access) {
        if (indexEntries.size() < LockSets.MAX_LOCK_COUNT) {
            indexEntries.add(access);
        }
    }

    boolean hasReads() {
        return !readKeys.isEmpty() || !ranges.isEmpty();
    }

    boolean isEmpty() {
        return !hasReads() && writtenKeys.isEmpty() && indexEntries.isEmpty() && immediateLocks.isEmpty();
    }

    static List<Access> concat(List<Access> first, List<Access> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<Access> both = new ArrayList<>(first.size() + second.size());
        both.addAll(first);
        both.addAll(second);
        return both;
    }
}
