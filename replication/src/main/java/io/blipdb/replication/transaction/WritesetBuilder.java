package io.blipdb.replication.transaction;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Annotation;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Prefetcher;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.commit.AccessSet;
import io.blipdb.replication.commit.CommitRequest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link TransactionTable} as a writeset without redundant entries, into one array of the exact size. */
final class WritesetBuilder {
    private static final int MAX_PREFETCHED_COUNT = 64;

    private WritesetBuilder() {}

    static CommitRequest.Encoded buildWriteset(
            long transactionId, @Nullable CommitTag tag, ChainHeader chain, TransactionTable table) {
        prefetchTable(table);
        List<Write> writes = table.listEffectiveWrites();
        sortAnnotations(writes, table);
        List<Access> recorded = table.getAccesses();
        List<Access> accesses = new ArrayList<>(recorded.size());
        int entryBytes = 0;
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            accesses.add(write.access());
            entryBytes += write.delta() == null
                    ? WritesetEncoder.computeWriteBytes(write.access(), write.value())
                    : WritesetEncoder.computeDeltaBytes(write.delta(), write.access());
        }
        for (int index = 0; index < recorded.size(); index++) {
            Access access = recorded.get(index);
            if (isCertifiedAsRead(access.kind()) && !hasPlainWrite(table, table.getAccessEntry(index))) {
                Access read = convertToRead(access);
                accesses.add(read);
                entryBytes += WritesetEncoder.computeReadBytes(read);
            }
        }
        var encoder = new WritesetEncoder(transactionId, tag, chain, entryBytes);
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            if (write.delta() == null) {
                encoder.addWrite(write.access(), write.value());
            } else {
                encoder.addDelta(write.delta(), write.access().columnMask());
            }
        }
        for (int index = writes.size(); index < accesses.size(); index++) {
            encoder.addRead(accesses.get(index));
        }
        if (!chain.expectedValues().isEmpty()) {
            // The origin does not validate them either.
            accesses.removeIf(chain::coversAccess);
        }
        return new CommitRequest.Encoded(encoder.toByteArray(), new AccessSet(accesses));
    }

    /** The earlier statements of a short transaction have left the CPU's cache. Each loop overlaps the misses of one level. */
    private static void prefetchTable(TransactionTable table) {
        List<Write> writes = table.getWrites();
        if (writes.size() + table.getAccesses().size() > MAX_PREFETCHED_COUNT) {
            return;
        }
        Prefetcher.loadObjects(writes.toArray());
        Prefetcher.loadObjects(table.getAccesses().toArray());
        @Nullable Object[] contents = new Object[3 * writes.size()];
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            contents[3 * index] = write.entry();
            contents[3 * index + 1] = write.access().key();
            contents[3 * index + 2] = write.value();
        }
        Prefetcher.loadObjects(contents);
    }

    /** An annotation is added when its row is deleted, but consumers expect such rows in the order of their insertion. */
    private static void sortAnnotations(List<Write> writes, TransactionTable table) {
        List<Integer> annotationIndexes = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            if (Keys.getKeyspaceId(writes.get(index).entry().key) == Keys.ANNOTATION_KEYSPACE_ID) {
                annotationIndexes.add(index);
            }
        }
        if (annotationIndexes.size() > 1) {
            Iterator<Map.Entry<Integer, Write>> sorted = annotationIndexes.stream()
                    .map(writes::get)
                    .map(annotation -> Map.entry(findInsertionIndex(annotation, table), annotation))
                    .sorted(Map.Entry.comparingByKey())
                    .toList()
                    .iterator();
            annotationIndexes.forEach(index -> writes.set(index, sorted.next().getValue()));
        }
    }

    /** Returns the index of the first write of the annotated key since its last deletion, or else that of {@code annotation}. */
    private static int findInsertionIndex(Write annotation, TransactionTable table) {
        byte[] key = Annotation.decodeValue(requireNonNull(annotation.value())).key();
        int index = annotation.index();
        for (Write write = table.findWrite(key, index);
                write != null && write.value() != null;
                write = write.previous()) {
            index = write.index();
        }
        return index;
    }

    /** A write of kind WRITE conflicts with everything that a read of its key would. */
    private static boolean hasPlainWrite(TransactionTable table, TableEntry entry) {
        Write write = entry.end == null ? table.findWrite(entry) : null;
        return write != null && write.access().kind() == AccessKind.WRITE;
    }

    private static boolean isCertifiedAsRead(AccessKind kind) {
        return switch (kind) {
            case SNAPSHOT_READ, UNCERTIFIED_WRITE, DELTA -> false;
            case READ, REFERENCE, SHARED, EXCLUSIVE, WRITE -> true;
        };
    }

    /** An insertion that was rolled back to a savepoint has still told the client that the key was absent. */
    private static Access convertToRead(Access access) {
        return access.kind() == AccessKind.WRITE
                ? new Access(AccessKind.READ, access.key(), access.end(), ColumnMask.EXISTENCE)
                : access;
    }
}
