package io.blipdb.sql.executor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A planned SELECT: streams the {@code outputSlots} of each row of {@code source} to the sink. */
public record QueryStatement(
        Kind kind, List<ResultColumn> columns, RowSource source, FrameSlots outputSlots, int frameSize)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return kind;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return columns;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        @Nullable Object[] frame = new @Nullable Object[frameSize];
        @Nullable Object[] values = new @Nullable Object[outputSlots.size()];
        source.produceRows(frame, context, () -> {
            outputSlots.copyValues(frame, values);
            sink.addRow(values);
            return true;
        });
    }
}
