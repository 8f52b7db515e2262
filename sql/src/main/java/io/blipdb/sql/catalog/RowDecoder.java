package io.blipdb.sql.catalog;

import io.blipdb.sql.type.codec.RowCodec;
import org.jspecify.annotations.Nullable;

/** Decodes chosen columns of an index entry. Immutable. */
@FunctionalInterface
public interface RowDecoder {
    /** Stores each chosen column in {@code row[rowOffset + position]} and leaves the other elements unchanged. */
    void decode(byte[] key, byte[] value, @Nullable Object[] row, int rowOffset);

    /** Returns whether {@code valuePrefix}, the start of a longer value, contains all chosen columns. */
    default boolean canDecodePrefix(byte[] valuePrefix) {
        return false;
    }

    /** Returns the codec of the chosen columns, or null if they come from the entry's key. */
    default @Nullable RowCodec findRowCodec() {
        return null;
    }
}
