package io.blipdb.replication.transaction;

import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory of one transaction's plain reads: beyond the bound they are replaced by one covering range per
 * keyspace, which may add conflicts but hides none.
 */
final class ReadCompactor {
    private static final long MAX_READ_WEIGHT_BYTES = 16 << 20;

    private record CoveringKey(int keyspaceId, AccessKind kind) {}

    private long thresholdBytes = 2 * MAX_READ_WEIGHT_BYTES;
    private int newReadCount;

    /** Follows each read that has added an access to {@code table}. */
    void recordRead(TransactionTable table) {
        newReadCount++;
        if (table.getAccessWeightBytes() > thresholdBytes) {
            compactReads(table, MAX_READ_WEIGHT_BYTES);
        }
    }

    /** Covers the plain reads by ranges now, unless too few are new to pay for a pass over the table. */
    void shrinkReads(TransactionTable table) {
        if (newReadCount > table.getAccesses().size() / 4) {
            compactReads(table, 0);
        }
    }

    /** Catalog reads are few, and a range over them would conflict with schema changes of unrelated tables. */
    static boolean isPlainRead(AccessKind kind, byte[] key) {
        return (kind == AccessKind.READ || kind == AccessKind.SNAPSHOT_READ)
                && Keys.getKeyspaceId(key) != Keys.CATALOG_KEYSPACE_ID;
    }

    private void compactReads(TransactionTable table, long maxReadWeightBytes) {
        newReadCount = 0;
        if (sumReadWeights(table.getAccesses()) > maxReadWeightBytes) {
            table.rewriteAccesses(part -> sumReadWeights(part) > maxReadWeightBytes ? coverReads(part) : part);
        }
        thresholdBytes = 2 * Math.max(table.getAccessWeightBytes(), MAX_READ_WEIGHT_BYTES);
    }

    private static List<Access> coverReads(List<Access> accesses) {
        List<Access> result = new ArrayList<>();
        Map<CoveringKey, Access> ranges = new LinkedHashMap<>();
        for (Access access : accesses) {
            if (isPlainRead(access.kind(), access.key())) {
                ranges.merge(
                        new CoveringKey(Keys.getKeyspaceId(access.key()), access.kind()),
                        access,
                        (first, second) -> first.extendTo(second, first.kind()));
            } else {
                result.add(access);
            }
        }
        result.addAll(ranges.values());
        return result;
    }

    private static long sumReadWeights(List<Access> accesses) {
        return accesses.stream()
                .filter(access -> isPlainRead(access.kind(), access.key()))
                .mapToLong(Access::getWeightBytes)
                .sum();
    }
}
