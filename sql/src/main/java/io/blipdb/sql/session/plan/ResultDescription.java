package io.blipdb.sql.session.plan;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.sql.executor.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result columns of a cached plan, with a slot in which the protocol layer keeps their encoded form. */
public final class ResultDescription {
    private final List<ResultColumn> columns;
    private volatile @Nullable Object encoding;
    private volatile long fingerprint;

    public ResultDescription(List<ResultColumn> columns) {
        this.columns = List.copyOf(columns);
    }

    public List<ResultColumn> getColumns() {
        return columns;
    }

    public ResultDescription renameSoleColumn(String name) {
        ResultColumn column = columns.getFirst();
        return new ResultDescription(
                List.of(new ResultColumn(name, column.type(), column.nullable(), column.origin())));
    }

    /** Returns a hash of the columns' names and type families, which is the same on every node. */
    public long getFingerprint() {
        if (fingerprint == 0) {
            Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
            for (ResultColumn column : columns) {
                hasher.putInt(column.name().length())
                        .putUnencodedChars(column.name())
                        .putInt(column.type().family().ordinal());
            }
            fingerprint = hasher.hash().asLong();
        }
        return fingerprint;
    }

    public @Nullable Object getEncoding() {
        return encoding;
    }

    /** Stores an immutable {@code newEncoding}, which all sessions that execute the plan then see. */
    public void setEncoding(Object newEncoding) {
        encoding = newEncoding;
    }
}
