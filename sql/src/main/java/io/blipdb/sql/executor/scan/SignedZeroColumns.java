package io.blipdb.sql.executor.scan;

import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.type.TypeFamily;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The FLOAT and DOUBLE columns that a scan decodes from a secondary index. Negative zero has the key of zero, so only
 * the row has its sign. Immutable.
 */
public final class SignedZeroColumns {
    private final int[] positions;
    private final RowDecoder rowDecoder;

    private SignedZeroColumns(int[] positions, RowDecoder rowDecoder) {
        this.positions = positions;
        this.rowDecoder = rowDecoder;
    }

    /** Returns null if {@code decodedColumns} of {@code table} has no floating-point column. */
    public static @Nullable SignedZeroColumns find(Table table, BitSet decodedColumns) {
        BitSet columns = new BitSet();
        decodedColumns.stream()
                .filter(position -> table.getColumns().get(position).type().family() == TypeFamily.DOUBLE)
                .forEach(columns::set);
        return columns.isEmpty()
                ? null
                : new SignedZeroColumns(
                        columns.stream().toArray(), table.getLayout().createDecoder(columns));
    }

    boolean containsZero(@Nullable Object[] frame, int frameOffset) {
        for (int position : positions) {
            if (frame[frameOffset + position] instanceof Double number && number == 0) {
                return true;
            }
        }
        return false;
    }

    RowDecoder getRowDecoder() {
        return rowDecoder;
    }
}
