package io.blipdb.sql.session.state;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import io.blipdb.sql.type.codec.ByteWriter;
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

    /** Returns the status of a session in autocommit mode that has no transaction, characteristics or conditions. */
    public static SessionStatus ofIdleSession(long lockOwnerId, long rowCount, long foundRowCount, long lastInsertId) {
        return new SessionStatus(
                true, false, false, null, null, null, lockOwnerId, rowCount, foundRowCount, lastInsertId, null);
    }

    /** Returns whether this is a result of {@link #ofIdleSession}. */
    public boolean isIdle() {
        return equals(ofIdleSession(lockOwnerId, rowCount, foundRowCount, lastInsertId));
    }

    /** Returns the status after {@link SessionTransaction#abort} of a transaction with {@code characteristics}. */
    public SessionStatus withAbortedTransaction(TransactionCharacteristics characteristics) {
        return new SessionStatus(
                autocommit,
                true,
                false,
                characteristics,
                null,
                characteristics,
                LockOwnerIds.addToCounter(lockOwnerId, 1),
                rowCount,
                foundRowCount,
                lastInsertId,
                diagnostics);
    }

    public long estimateSizeBytes() {
        return diagnostics == null
                ? 0
                : diagnostics.entries().stream()
                        .mapToLong(entry ->
                                DIAGNOSTIC_OVERHEAD_BYTES + entry.message().length())
                        .sum();
    }

    public byte[] encode() {
        ByteWriter output = new ByteWriter(FIXED_SIZE_BYTES);
        writeTo(output);
        return output.toByteArray();
    }

    /** Appends the result of {@link #encode}. */
    public void writeTo(ByteWriter output) {
        output.writeByte((autocommit ? AUTOCOMMIT_FLAG : 0)
                | (aborted ? ABORTED_FLAG : 0)
                | (holdsRowLocks ? ROW_LOCKS_FLAG : 0));
        output.writeByte(encodeCharacteristics(begunCharacteristics));
        output.writeByte(encodeCharacteristics(nextCharacteristics));
        output.writeByte(encodeCharacteristics(endedCharacteristics));
        output.writeLong(lockOwnerId, Long.BYTES);
        output.writeLong(rowCount, Long.BYTES);
        output.writeLong(foundRowCount, Long.BYTES);
        output.writeLong(lastInsertId, Long.BYTES);
        if (diagnostics != null) {
            byte[] encodedDiagnostics = CatalogCodec.encodeRecord(diagnostics);
            output.writeBytes(encodedDiagnostics, 0, encodedDiagnostics.length);
        }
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
