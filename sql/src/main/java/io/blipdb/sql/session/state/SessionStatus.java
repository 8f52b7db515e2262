package io.blipdb.sql.session.state;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the state of a session that most statements or transactions change.
 *
 * @param begunCharacteristics those of the transaction that BEGIN has started, or null
 * @param nextCharacteristics those that SET TRANSACTION has chosen, or null
 * @param endedCharacteristics those that AND CHAIN would continue, or null
 * @param aborted see {@link SessionTransaction#abort}
 * @param holdsRowLocks whether the open transaction has row locks that its next node has to take over
 * @param lockOwnerId names the open transaction, or else the next one, on whichever node it runs
 */
public record SessionStatus(
        boolean autocommit,
        boolean aborted,
        boolean holdsRowLocks,
        @Nullable TransactionCharacteristics begunCharacteristics,
        @Nullable TransactionCharacteristics nextCharacteristics,
        @Nullable TransactionCharacteristics endedCharacteristics,
        long lockOwnerId,
        long rowCount,
        long foundRowCount,
        long lastInsertId,
        Diagnostics.@Nullable Contents diagnostics) {
    private static final int FIXED_SIZE_BYTES = 4 + 4 * Long.BYTES;
    private static final int AUTOCOMMIT_FLAG = 1;
    private static final int ABORTED_FLAG = 2;
    private static final int ROW_LOCKS_FLAG = 4;
    private static final int DIAGNOSTIC_OVERHEAD_BYTES = 80;
    private static final byte[] NO_DIAGNOSTICS = {};

    public long estimateSizeBytes() {
        return diagnostics == null
                ? 0
                : diagnostics.entries().stream()
                        .mapToLong(entry ->
                                DIAGNOSTIC_OVERHEAD_BYTES + entry.message().length())
                        .sum();
    }

    public byte[] encode() {
        byte[] encodedDiagnostics = diagnostics == null ? NO_DIAGNOSTICS : CatalogCodec.encodeRecord(diagnostics);
        return ByteBuffer.allocate(FIXED_SIZE_BYTES + encodedDiagnostics.length)
                .put((byte) ((autocommit ? AUTOCOMMIT_FLAG : 0)
                        | (aborted ? ABORTED_FLAG : 0)
                        | (holdsRowLocks ? ROW_LOCKS_FLAG : 0)))
                .put(encodeCharacteristics(begunCharacteristics))
                .put(encodeCharacteristics(nextCharacteristics))
                .put(encodeCharacteristics(endedCharacteristics))
                .putLong(lockOwnerId)
                .putLong(rowCount)
                .putLong(foundRowCount)
                .putLong(lastInsertId)
                .put(encodedDiagnostics)
                .array();
    }

    public static SessionStatus decode(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        int flags = input.get();
        return new SessionStatus(
                (flags & AUTOCOMMIT_FLAG) != 0,
                (flags & ABORTED_FLAG) != 0,
                (flags & ROW_LOCKS_FLAG) != 0,
                decodeCharacteristics(input.get()),
                decodeCharacteristics(input.get()),
                decodeCharacteristics(input.get()),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.getLong(),
                input.hasRemaining()
                        ? CatalogCodec.decodeRecord(
                                Arrays.copyOfRange(bytes, FIXED_SIZE_BYTES, bytes.length), Diagnostics.Contents.class)
                        : null);
    }

    private static byte encodeCharacteristics(@Nullable TransactionCharacteristics characteristics) {
        return (byte)
                (characteristics == null
                        ? -1
                        : 2 * characteristics.isolationLevel().ordinal() + (characteristics.readOnly() ? 1 : 0));
    }

    private static @Nullable TransactionCharacteristics decodeCharacteristics(byte code) {
        return code < 0 ? null : new TransactionCharacteristics(IsolationLevel.values()[code / 2], code % 2 == 1);
    }
}
