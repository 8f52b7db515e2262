package io.blipdb.sql.type.codec;

import io.blipdb.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes stored rows. Immutable. A codec over a subset of a table's fields decodes only those. */
@SuppressWarnings("DoNotCallSuggester")
public final class RowCodec {
    public RowCodec(List<RowField> fields) {}

    public byte[] encodeRow(@Nullable Object[] row, int rowOffset) {
        throw SqlException.unsupported("row");
    }

    public void decodeRow(byte[] encoded, @Nullable Object[] row, int rowOffset) {
        throw SqlException.unsupported("row");
    }
}
