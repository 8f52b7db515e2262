package io.blipdb.sql.executor.write.constraint;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.TextFormat;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An existing entry of a unique {@code index} whose {@code key} a new row would duplicate. */
public record KeyConflict(IndexLayout index, byte[] key) {
    private static final int MAX_ENTRY_LENGTH = 64;

    /** Returns error 1062 for the rejected {@code row} of {@code table}. */
    public SqlException createError(Table table, @Nullable Object[] row, ConversionContext context) {
        String entry = index.getIndex().parts().stream()
                .map(part -> formatPart(table, part, row, context))
                .collect(Collectors.joining("-"));
        return new SqlException(
                ErrorCode.DUP_ENTRY,
                Ascii.truncate(entry, MAX_ENTRY_LENGTH, ""),
                table.getName() + '.' + index.getIndex().name());
    }

    private static String formatPart(Table table, IndexPart part, @Nullable Object[] row, ConversionContext context) {
        SqlType type = table.getColumns().get(part.columnPosition()).type();
        String text = TextFormat.formatValue(type, requireNonNull(row[part.columnPosition()]), context.getTimeZone());
        return part.prefixLength() == 0 ? text : Ascii.truncate(text, part.prefixLength(), "");
    }
}
