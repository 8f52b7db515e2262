package io.blipdb.sql.type.codec;

import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of one stored column to an element of a row array.
 *
 * @param slot the column's stable number in its table, which is never reused
 * @param rowIndex the index in the row array, relative to the offset passed to the codec
 * @param missingValue the value for rows written before the column was added
 */
public record RowField(
        int slot, SqlType type, int rowIndex, @Nullable Object missingValue) {}
