package io.blipdb.sql.session.record;

import com.google.common.base.Strings;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.codec.ByteWriter;
import io.blipdb.sql.type.codec.TaggedValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Computes the SHA-256 of the rows, counts or error that a response tells the client. The hash is cryptographic because other users
 * choose the data, and a collision would commit a transaction that read a stale value.
 */
public final class ResponseDigest {
    private static final VarHandle BIG_ENDIAN_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int BUFFER_BYTES = 1024;

    /** One instance for each session would be out of the CPU's cache at each use. */
    private static final ThreadLocal<ResponseDigest> INSTANCES = ThreadLocal.withInitial(ResponseDigest::new);

    /** The first 128 bits of a digest. */
    public record Value(long high, long low) {
        /** Adds what the last packet of the response says about the session. */
        public Value addStatus(long warningCount, boolean isInTransaction, boolean isAutocommitted) {
            return new Value(high, low ^ ((warningCount << 2) | (isInTransaction ? 1 : 0) | (isAutocommitted ? 2 : 0)));
        }
    }

    private enum Part {
        COLUMNS,
        ROW,
        UPDATE_RESULT,
        ERROR
    }

    private final MessageDigest hash;
    private boolean isInUse;
    private final ByteWriter buffer = new ByteWriter(BUFFER_BYTES);

    private ResponseDigest() {
        try {
            hash = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }

    /** Returns an empty instance, which belongs to the caller until {@link #finish}. */
    public static ResponseDigest start() {
        ResponseDigest digest = INSTANCES.get();
        if (digest.isInUse) {
            digest = new ResponseDigest();
            INSTANCES.set(digest);
        }
        digest.isInUse = true;
        return digest;
    }

    public void addColumns(ResultDescription description) {
        buffer.writeByte(Part.COLUMNS.ordinal());
        buffer.writeLong(description.getFingerprint(), Long.BYTES);
    }

    public void addRow(@Nullable Object[] values, int columnCount) {
        buffer.writeByte(Part.ROW.ordinal());
        for (int i = 0; i < columnCount; i++) {
            addValue(values[i]);
        }
    }

    public void addUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
        buffer.writeByte(Part.UPDATE_RESULT.ordinal());
        buffer.writeLong(affectedRowCount, Long.BYTES);
        buffer.writeLong(foundRowCount, Long.BYTES);
        buffer.writeLong(insertId, Long.BYTES);
        addValue(information);
    }

    public void addError(SqlException error) {
        buffer.writeByte(Part.ERROR.ordinal());
        buffer.writeLong(error.getNumber(), Integer.BYTES);
        addValue(Strings.nullToEmpty(error.getMessage()));
    }

    public Value finish() {
        flushBuffer();
        byte[] bytes = hash.digest();
        isInUse = false;
        return new Value((long) BIG_ENDIAN_LONG.get(bytes, 0), (long) BIG_ENDIAN_LONG.get(bytes, Long.BYTES));
    }

    private void addValue(@Nullable Object value) {
        TaggedValues.writeValue(buffer, value);
        if (buffer.getSize() >= BUFFER_BYTES / 2) {
            flushBuffer();
        }
    }

    private void flushBuffer() {
        buffer.writeTo(hash);
        buffer.clear();
    }
}
