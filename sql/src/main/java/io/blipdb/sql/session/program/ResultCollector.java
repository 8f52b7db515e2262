package io.blipdb.sql.session.program;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Buffers the result of one statement of a stored program, and charges its rows to {@code memory}. */
public final class ResultCollector implements ResultSink {
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final int columnCount;
    private final boolean expectsSingleRow;
    private final LongConsumer memory;
    private final List<@Nullable Object[]> rows = new ArrayList<>(1);
    private long sizeBytes;
    private long affectedRowCount;
    private long foundRowCount;

    public ResultCollector(int columnCount, EmbeddedStatement.Usage usage, LongConsumer memory) {
        this.columnCount = columnCount;
        this.expectsSingleRow = usage != EmbeddedStatement.Usage.STATEMENT && usage != EmbeddedStatement.Usage.CURSOR;
        this.memory = memory;
    }

    static long estimateRowBytes(@Nullable Object[] row) {
        long rowBytes = ROW_OVERHEAD_BYTES;
        for (Object value : row) {
            rowBytes += Values.estimateSizeBytes(value);
        }
        return rowBytes;
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        if (expectsSingleRow && !rows.isEmpty()) {
            throw new SqlException(ErrorCode.TOO_MANY_ROWS);
        }
        rows.add(Arrays.copyOf(values, columnCount));
        if (!expectsSingleRow) {
            long rowBytes = estimateRowBytes(rows.getLast());
            sizeBytes += rowBytes;
            memory.accept(rowBytes);
        }
    }

    @Override
    public void setUpdateResult(long affectedCount, long foundCount, long insertId, String information) {
        affectedRowCount = affectedCount;
        foundRowCount = foundCount;
    }

    public List<@Nullable Object[]> getRows() {
        return rows;
    }

    /** Returns what has been charged. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getRowCount(boolean countsFoundRows) {
        return countsFoundRows ? foundRowCount : affectedRowCount;
    }
}
