package io.blipdb.replication.transaction;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.commit.AccessSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Everything that a transaction has read or written, in statement order. Plain reads are bounded in memory: beyond the
 * bound they are replaced by one covering range per keyspace, which may add conflicts but hides none.
 */
final class AccessLog {
    private static final long MAX_READ_WEIGHT_BYTES = 16 << 20;

    private record CoveringKey(int keyspaceId, AccessKind kind) {}

    private AccessSet accesses = new AccessSet(new ArrayList<>());
    private final List<GuardedDelta> deltas = new ArrayList<>(0);
    private int statementStartIndex;
    private int statementStartDeltaCount;
    private long weightBytes;
    private int newPlainReadCount;
    private long compactionThresholdBytes = 2 * MAX_READ_WEIGHT_BYTES;

    AccessSet getAccessSet() {
        return accesses;
    }

    /** Returns the deltas whose guards the client was told to hold. An access of kind DELTA does not cover those. */
    List<GuardedDelta> getDeltas() {
        return deltas;
    }

    void addDelta(GuardedDelta delta) {
        deltas.add(delta);
    }

    long getWeightBytes() {
        return weightBytes;
    }

    void addAccess(Access access) {
        accesses.addAccess(access);
        weightBytes += access.getWeightBytes();
        if (isPlainRead(access)) {
            newPlainReadCount++;
        }
        if (weightBytes > compactionThresholdBytes) {
            compactAccesses(MAX_READ_WEIGHT_BYTES);
        }
    }

    /** Covers the plain reads by ranges now, unless too few are new to pay for a pass over the log. */
    void shrinkReads() {
        if (newPlainReadCount > accesses.getAccesses().size() / 4) {
            compactAccesses(0);
        }
    }

    /** Makes the earlier reads of a REPEATABLE READ transaction part of its writeset. */
    void certifySnapshotReads() {
        List<Access> certified = new ArrayList<>(accesses.getAccesses());
        certified.replaceAll(access -> access.kind() == AccessKind.SNAPSHOT_READ ? access.toRead() : access);
        accesses = new AccessSet(certified);
    }

    /** Forgets the plain reads with which the first statement at READ COMMITTED was validated. */
    void removeSnapshotReads() {
        List<Access> remaining = new ArrayList<>(accesses.getAccesses());
        remaining.removeIf(access -> access.kind() == AccessKind.SNAPSHOT_READ);
        accesses = new AccessSet(remaining);
        weightBytes = sumWeights(remaining);
    }

    List<Access> getStatementAccesses() {
        return accesses.getAccesses()
                .subList(statementStartIndex, accesses.getAccesses().size());
    }

    void beginStatement() {
        statementStartIndex = accesses.getAccesses().size();
        statementStartDeltaCount = deltas.size();
    }

    /** Forgets the current statement's accesses, since it is executed again and its results were discarded. */
    void discardStatement() {
        List<Access> all = accesses.getAccesses();
        weightBytes -= sumWeights(all.subList(statementStartIndex, all.size()));
        accesses.truncateTo(statementStartIndex);
        deltas.subList(statementStartDeltaCount, deltas.size()).clear();
    }

    private void compactAccesses(long maxReadWeightBytes) {
        newPlainReadCount = 0;
        List<Access> all = accesses.getAccesses();
        List<Access> compacted = compactPart(all.subList(0, statementStartIndex), maxReadWeightBytes);
        List<Access> statement = compactPart(all.subList(statementStartIndex, all.size()), maxReadWeightBytes);
        statementStartIndex = compacted.size();
        compacted.addAll(statement);
        accesses = new AccessSet(compacted);
        weightBytes = sumWeights(compacted);
        compactionThresholdBytes = 2 * Math.max(weightBytes, MAX_READ_WEIGHT_BYTES);
    }

    /** Catalog reads are few, and a range over them would conflict with schema changes of unrelated tables. */
    private static boolean isPlainRead(Access access) {
        return (access.kind() == AccessKind.READ || access.kind() == AccessKind.SNAPSHOT_READ)
                && Keys.getKeyspaceId(access.key()) != Keys.CATALOG_KEYSPACE_ID;
    }

    private static List<Access> compactPart(List<Access> part, long maxReadWeightBytes) {
        List<Access> reads = new ArrayList<>();
        List<Access> result = new ArrayList<>();
        for (Access access : new LinkedHashSet<>(part)) {
            (isPlainRead(access) ? reads : result).add(access);
        }
        result.addAll(sumWeights(reads) > maxReadWeightBytes ? coverByRanges(reads) : reads);
        return result;
    }

    private static Collection<Access> coverByRanges(List<Access> reads) {
        Map<CoveringKey, Access> ranges = new LinkedHashMap<>();
        for (Access read : reads) {
            ranges.merge(
                    new CoveringKey(Keys.getKeyspaceId(read.key()), read.kind()),
                    read,
                    (first, second) -> first.extendTo(second, first.kind()));
        }
        return ranges.values();
    }

    private static long sumWeights(List<Access> part) {
        return part.stream().mapToLong(Access::getWeightBytes).sum();
    }
}
