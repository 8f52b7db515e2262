package io.blipdb.sql.planner;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.QueryStatement;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.ClientRows;
import io.blipdb.sql.executor.operator.JoinSizeCheck;
import io.blipdb.sql.executor.operator.Slice;
import io.blipdb.sql.executor.scan.IndexScan;
import io.blipdb.sql.type.codec.CellSelection;
import io.blipdb.sql.type.codec.RowCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that returns columns of one index scan unchanged, and whose operators read none of them. The scan then leaves
 * each stored row undecoded in {@code rowSlot}, and the sink takes the cells from it.
 */
record StoredRowQuery(
        Kind kind, List<ResultColumn> columns, RowSource source, CellSelection cells, int rowSlot, int frameSize)
        implements ExecutableStatement {
    /** Stores the row itself in the slot of the table's first column. */
    private record RowKeeper(RowDecoder replaced) implements RowDecoder {
        @Override
        public void decode(byte[] key, byte[] value, @Nullable Object[] row, int rowOffset) {
            row[rowOffset] = value;
        }

        @Override
        public boolean canDecodePrefix(byte[] valuePrefix) {
            return replaced.canDecodePrefix(valuePrefix);
        }
    }

    /** Returns {@code query} itself if it is not of this kind. */
    static ExecutableStatement rewriteQuery(QueryStatement query) {
        IndexScan scan = findScan(query.source());
        RowCodec codec = scan == null ? null : scan.decoder().findRowCodec();
        if (scan == null || codec == null) {
            return query;
        }
        CellSelection cells =
                codec.selectCells(Arrays.stream(query.outputSlots().indexes())
                        .map(slot -> slot - scan.frameOffset())
                        .toArray());
        if (cells == null
                || IntStream.range(0, query.columns().size())
                        .anyMatch(index -> !query.columns().get(index).type().equals(cells.getType(index)))) {
            return query;
        }
        RowSource source = replaceScan(query.source(), scan.withDecoder(new RowKeeper(scan.decoder())));
        return new StoredRowQuery(query.kind(), query.columns(), source, cells, scan.frameOffset(), query.frameSize());
    }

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
        @Nullable Object[] frame = new Object[frameSize];
        source.produceRows(frame, context, () -> {
            sink.addStoredRow((byte[]) requireNonNull(frame[rowSlot]), cells);
            return true;
        });
    }

    private static @Nullable IndexScan findScan(RowSource source) {
        return switch (source) {
            case IndexScan scan -> scan;
            case ClientRows rows -> findScan(rows.input());
            case JoinSizeCheck check -> findScan(check.input());
            case Slice slice -> findScan(slice.input());
            default -> null;
        };
    }

    private static RowSource replaceScan(RowSource source, IndexScan scan) {
        return switch (source) {
            case ClientRows rows -> new ClientRows(replaceScan(rows.input(), scan), rows.queryLimit());
            case JoinSizeCheck check -> new JoinSizeCheck(replaceScan(check.input(), scan), check.estimatedRowCount());
            case Slice slice -> new Slice(replaceScan(slice.input(), scan), slice.limit());
            default -> scan;
        };
    }
}
