package io.blipdb.sql.session.record;

import com.google.common.base.Strings;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.codec.ByteWriter;
import io.blipdb.sql.type.codec.TaggedValues;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Computes the SHA-256 of everything that a response tells the client. The hash is cryptographic because other users
 * choose the data, and a collision would commit a transaction that read a stale value.
 */
public final class ResponseDigest {
    private static final int BUFFER_BYTES = 256;

    private enum Part {
        COLUMNS,
        ROW,
        UPDATE_RESULT,
        ERROR,
        END
    }

    private final MessageDigest hash;
    private ByteWriter buffer = new ByteWriter(BUFFER_BYTES);

    public ResponseDigest() {
        try {
            hash = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }

    /** Discards the unfinished response. */
    public void reset() {
        hash.reset();
        buffer.clear();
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
        buffer.writeLong(error.getCode().getNumber(), Integer.BYTES);
        addValue(Strings.nullToEmpty(error.getMessage()));
    }

    /** Ends the response with what its last packet says about the session, and returns the digest. */
    public byte[] finish(long warningCount, boolean isInTransaction, boolean isAutocommitted) {
        buffer.writeByte(Part.END.ordinal());
        buffer.writeLong(warningCount, Long.BYTES);
        buffer.writeByte((isInTransaction ? 1 : 0) | (isAutocommitted ? 2 : 0));
        flushBuffer();
        return hash.digest();
    }

    private void addValue(@Nullable Object value) {
        TaggedValues.writeValue(buffer, value);
        if (buffer.getSize() >= BUFFER_BYTES / 2) {
            flushBuffer();
        }
    }

    private void flushBuffer() {
        buffer.writeTo(hash);
        if (buffer.getSize() > 4 * BUFFER_BYTES) {
            // An idle session must not retain the space of a large value.
            buffer = new ByteWriter(BUFFER_BYTES);
        }
        buffer.clear();
    }
}
