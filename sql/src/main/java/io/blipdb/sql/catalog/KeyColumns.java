package io.blipdb.sql.catalog;

import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyReader;
import io.blipdb.sql.type.codec.KeyWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the columns of one index between a row and a key. */
final class KeyColumns {
    private final List<KeyPart> parts;
    private final int[] columnPositions;

    KeyColumns(Index index, List<Column> columns) {
        this.parts = index.parts().stream()
                .map(part ->
                        new KeyPart(columns.get(part.columnPosition()).type(), part.descending(), part.prefixLength()))
                .toList();
        this.columnPositions = Ints.toArray(index.getColumnPositions());
    }

    List<KeyPart> getParts() {
        return parts;
    }

    boolean containsNull(@Nullable Object[] row) {
        for (int position : columnPositions) {
            if (row[position] == null) {
                return true;
            }
        }
        return false;
    }

    void writeParts(KeyWriter writer, @Nullable Object[] row) {
        for (int i = 0; i < columnPositions.length; i++) {
            writer.writeValue(parts.get(i), row[columnPositions[i]]);
        }
    }

    /** Returns the offset in {@code key} that follows the last part. */
    int findEndOffset(byte[] key) {
        KeyReader reader = new KeyReader(key, Keys.KEYSPACE_ID_BYTES);
        for (int i = 0; i < columnPositions.length; i++) {
            reader.skipValue(parts.get(i));
        }
        return reader.getOffset();
    }

    /** Removes the columns that a key can supply from {@code requiredColumns}, and returns a bit per supplying part. */
    long selectDecodableParts(BitSet requiredColumns) {
        long selection = 0;
        for (int i = 0; i < columnPositions.length; i++) {
            if (requiredColumns.get(columnPositions[i]) && parts.get(i).isDecodable()) {
                requiredColumns.clear(columnPositions[i]);
                selection |= 1L << i;
            }
        }
        return selection;
    }

    /** Advances {@code reader} past all parts, and stores those of {@code selection} in {@code row}. */
    void readParts(KeyReader reader, long selection, @Nullable Object[] row, int rowOffset) {
        for (int i = 0; i < columnPositions.length; i++) {
            if ((selection & (1L << i)) == 0) {
                reader.skipValue(parts.get(i));
            } else {
                row[rowOffset + columnPositions[i]] = reader.readValue(parts.get(i));
            }
        }
    }
}
