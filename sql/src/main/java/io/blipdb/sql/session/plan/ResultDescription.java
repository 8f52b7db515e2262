package io.blipdb.sql.session.plan;

import io.blipdb.sql.executor.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result columns of a cached plan, with a slot in which the protocol layer keeps their encoded form. */
public final class ResultDescription {
    private final List<ResultColumn> columns;
    private volatile @Nullable Object encoding;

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

    public @Nullable Object getEncoding() {
        return encoding;
    }

    /** Stores an immutable {@code newEncoding}, which all sessions that execute the plan then see. */
    public void setEncoding(Object newEncoding) {
        encoding = newEncoding;
    }
}
