package io.blipdb.testkit.simulation.workload;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.storage.Mutation;
import io.blipdb.testkit.simulation.invariant.StoreContents;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The rows of the workload: registers that hold a count, and one marker per committed write transaction. */
public final class RegisterSchema {
    /** Adds the delta, unless the count would become negative. */
    public static final DeltaEvaluator DELTA_EVALUATOR = (value, delta) -> {
        long sum = Longs.fromByteArray(value) + Longs.fromByteArray(delta);
        return sum < 0 ? null : Longs.toByteArray(sum);
    };

    static final int REGISTER_COUNT = 12;

    private static final int REGISTER_KEYSPACE_ID = 1;
    private static final int MARKER_KEYSPACE_ID = 2;

    private RegisterSchema() {}

    static byte[] encodeRegisterKey(int index) {
        return Bytes.concat(Keys.getKeyspaceStart(REGISTER_KEYSPACE_ID), Ints.toByteArray(index));
    }

    static byte[] encodeMarkerKey(int transactionId) {
        return Bytes.concat(Keys.getKeyspaceStart(MARKER_KEYSPACE_ID), Ints.toByteArray(transactionId));
    }

    static int findTransactionId(byte[] writeset) {
        return Writeset.decode(writeset).mutations().stream()
                .map(Mutation::key)
                .filter(key -> Keys.getKeyspaceId(key) == MARKER_KEYSPACE_ID)
                .mapToInt(RegisterSchema::decodeIndex)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the registers that exist from {@code fromIndex} (inclusive) to {@code toIndex} (exclusive). */
    static Map<Integer, Long> scanRegisters(Transaction transaction, int fromIndex, int toIndex) {
        Map<Integer, Long> registers = new TreeMap<>();
        try (Cursor cursor = transaction.scan(
                encodeRegisterKey(fromIndex), encodeRegisterKey(toIndex), false, ColumnMask.ALL, LockMode.PLAIN)) {
            while (cursor.next()) {
                registers.put(decodeIndex(cursor.getKey()), Longs.fromByteArray(cursor.getValue()));
            }
        }
        return registers;
    }

    static StoreContents readContents(TransactionManager manager) {
        Set<Integer> transactionIds = new TreeSet<>();
        try (Transaction transaction = manager.beginLocalRead();
                Cursor cursor = transaction.scan(
                        encodeMarkerKey(0),
                        encodeMarkerKey(Integer.MAX_VALUE),
                        false,
                        ColumnMask.ALL,
                        LockMode.PLAIN)) {
            while (cursor.next()) {
                transactionIds.add(decodeIndex(cursor.getKey()));
            }
            return new StoreContents(scanRegisters(transaction, 0, REGISTER_COUNT), transactionIds);
        }
    }

    private static int decodeIndex(byte[] key) {
        return ByteBuffer.wrap(key).getInt(Keys.KEYSPACE_ID_BYTES);
    }
}
