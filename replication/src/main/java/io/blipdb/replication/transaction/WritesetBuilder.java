package io.blipdb.replication.transaction;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.commit.AccessSet;
import io.blipdb.replication.commit.CommitRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Turns a transaction's buffered writes and recorded accesses into a writeset without redundant entries. */
final class WritesetBuilder {
    private WritesetBuilder() {}

    static CommitRequest.Encoded buildWriteset(long transactionId, WriteBuffer writes, List<Access> accessLog) {
        List<Write> effectiveWrites = writes.listEffectiveWrites();
        List<Access> reads = listReads(writes, accessLog);
        var encoder = new WritesetEncoder(transactionId, computeEncodedBytes(effectiveWrites, reads));
        List<Access> accesses = new ArrayList<>(effectiveWrites.size() + reads.size());
        for (Write write : effectiveWrites) {
            accesses.add(write.access());
            if (write.delta() == null) {
                encoder.addWrite(write.access(), write.value());
            } else {
                encoder.addDelta(write.delta(), write.access().columnMask());
            }
        }
        for (Access read : reads) {
            accesses.add(read);
            encoder.addRead(read);
        }
        return new CommitRequest.Encoded(encoder.toByteArray(), new AccessSet(accesses));
    }

    /** The exact size saves a copy of the payload. */
    private static int computeEncodedBytes(List<Write> writes, List<Access> reads) {
        int sizeBytes = WritesetEncoder.HEADER_BYTES;
        for (Write write : writes) {
            sizeBytes += write.delta() == null
                    ? WritesetEncoder.computeWriteBytes(write.access(), write.value())
                    : WritesetEncoder.computeDeltaBytes(write.delta(), write.access());
        }
        for (Access read : reads) {
            sizeBytes += WritesetEncoder.computeReadBytes(read);
        }
        return sizeBytes;
    }

    private static List<Access> listReads(WriteBuffer writes, List<Access> accessLog) {
        List<Access> reads = new ArrayList<>();
        Set<Access> seenReads = new HashSet<>();
        Write lastWrite = null;
        for (Access access : accessLog) {
            if (!isCertifiedAsRead(access.kind())
                    || (access.kind() == AccessKind.WRITE && writes.isEveryWriteEffective())) {
                continue;
            }
            Write write = access.end() == null ? writes.findPlainWrite(access.key(), lastWrite) : null;
            if (write != null) {
                lastWrite = write;
            } else {
                Access read = convertToRead(access);
                if (seenReads.add(read)) {
                    reads.add(read);
                }
            }
        }
        return reads;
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
