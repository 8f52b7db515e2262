package io.blipdb.testkit.simulation.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The reads and writes of a transaction.
 *
 * @param paddingBytes the size of the marker row; a large one makes the group fragment the writeset
 * @param commitDelayNanos the pause before the commit, which lets a commit start after a fault that the barrier
 *     preceded
 */
public record Operation(Kind kind, int registerIndex, int paddingBytes, long commitDelayNanos) {
    private static final int SCANNED_REGISTER_COUNT = 3;
    private static final int INCREMENT = 2;

    /** What the transaction does besides inserting the marker row. */
    public enum Kind {
        /** Reads a range and writes nothing, not even a marker. */
        READ,
        /** Conflicts with nothing. */
        INSERT,
        /** Reads a range and writes one of its registers, so concurrent ones risk write skew and phantoms. */
        SCAN_AND_WRITE,
        /** Increments a register under its row lock. */
        LOCK_AND_WRITE,
        /** Decrements a register with a guarded delta. */
        DECREMENT
    }

    boolean writesReadRegister() {
        return kind == Kind.SCAN_AND_WRITE || kind == Kind.LOCK_AND_WRITE;
    }

    /** {@code reads} is the result of {@link #readRegisters}. */
    TransactionRecord.Effects writeRegisters(Transaction transaction, int transactionId, Map<Integer, Long> reads) {
        Map<Integer, Long> writes = new TreeMap<>();
        Map<Integer, Long> deltas = new TreeMap<>();
        byte[] key = RegisterSchema.encodeRegisterKey(registerIndex);
        if (writesReadRegister()) {
            long value = requireNonNull(reads.get(registerIndex)) + INCREMENT;
            transaction.put(key, Longs.toByteArray(value), ColumnMask.ALL);
            writes.put(registerIndex, value);
        } else if (kind == Kind.DECREMENT && transaction.addDelta(key, Longs.toByteArray(-1), ColumnMask.ofSlot(0))) {
            deltas.put(registerIndex, -1L);
        }
        if (kind != Kind.READ) {
            checkState(
                    transaction.insert(RegisterSchema.encodeMarkerKey(transactionId), new byte[paddingBytes]),
                    "the marker of transaction %s exists",
                    transactionId);
        }
        return new TransactionRecord.Effects(transaction.getSnapshotSeqno(), reads, writes, deltas);
    }

    Map<Integer, Long> readRegisters(Transaction transaction) {
        return switch (kind) {
            case INSERT, DECREMENT -> Map.of();
            case READ, SCAN_AND_WRITE -> {
                int toIndex = registerIndex + SCANNED_REGISTER_COUNT;
                Map<Integer, Long> reads = RegisterSchema.scanRegisters(transaction, registerIndex, toIndex);
                IntStream.range(registerIndex, toIndex).forEach(index -> reads.putIfAbsent(index, 0L));
                yield reads;
            }
            case LOCK_AND_WRITE -> {
                byte[] value = transaction.get(
                        RegisterSchema.encodeRegisterKey(registerIndex), ColumnMask.ALL, LockMode.EXCLUSIVE);
                yield Map.of(registerIndex, value == null ? 0 : Longs.fromByteArray(value));
            }
        };
    }
}
