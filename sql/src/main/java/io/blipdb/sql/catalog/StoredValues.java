package io.blipdb.sql.catalog;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.codec.RowCodec;
import io.blipdb.sql.type.codec.RowField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes single values for the catalog, as rows of one column. Null stands for SQL NULL on both sides. */
public final class StoredValues {
    private StoredValues() {}

    public static byte @Nullable [] encodeValue(SqlType type, @Nullable Object value) {
        return value == null ? null : createCodec(type).encodeRow(new Object[] {value}, 0);
    }

    static @Nullable Object decodeValue(SqlType type, byte @Nullable [] encoded) {
        @Nullable Object[] row = new Object[1];
        if (encoded != null) {
            createCodec(type).decodeRow(encoded, row, 0);
        }
        return row[0];
    }

    private static RowCodec createCodec(SqlType type) {
        return new RowCodec(List.of(new RowField(0, type, 0, null)));
    }
}
