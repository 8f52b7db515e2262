package io.blipdb.sql.catalog;

import io.blipdb.replication.Keys;
import io.blipdb.sql.type.codec.KeyPart;
import io.blipdb.sql.type.codec.KeyReader;
import io.blipdb.sql.type.codec.KeyWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entry format of one index. A key is the keyspace id followed by the indexed columns. A secondary entry also holds
 * its row's primary key without the keyspace id: as the value if the index is unique and no indexed column is NULL, so
 * that duplicates collide on one key, and otherwise at the end of the key, with an empty value.
 */
public final class IndexLayout {
    private static final byte[] EMPTY_VALUE = new byte[0];

    private final Index index;
    private final int primaryKeyspaceId;
    private final KeyColumns keyColumns;
    private final KeyColumns primaryKeyColumns;

    IndexLayout(Index index, Index primaryIndex, List<Column> columns) {
        this.index = index;
        this.primaryKeyspaceId = primaryIndex.keyspaceId();
        this.keyColumns = new KeyColumns(index, columns);
        this.primaryKeyColumns = new KeyColumns(primaryIndex, columns);
    }

    public Index getIndex() {
        return index;
    }

    public List<KeyPart> getKeyParts() {
        return keyColumns.getParts();
    }

    /**
     * Encodes the first {@code valueCount} of {@code values}, which are stored values in index order. With a non-null
     * value for every part of a unique index, the result is the complete key.
     */
    public byte[] encodePrefix(@Nullable Object[] values, int valueCount) {
        KeyWriter writer = new KeyWriter().writeInt(index.keyspaceId());
        for (int i = 0; i < valueCount; i++) {
            writer.writeValue(getKeyParts().get(i), values[i]);
        }
        return writer.toByteArray();
    }

    /** Returns the entry of {@code row}, whose complete key is {@code primaryKey}, in this secondary index. */
    public IndexEntry encodeEntry(@Nullable Object[] row, byte[] primaryKey) {
        KeyWriter writer = writeColumns(row);
        if (index.unique() && !keyColumns.containsNull(row)) {
            return new IndexEntry(
                    writer.toByteArray(), Arrays.copyOfRange(primaryKey, Keys.KEYSPACE_ID_BYTES, primaryKey.length));
        }
        return new IndexEntry(
                writer.writeBytes(primaryKey, Keys.KEYSPACE_ID_BYTES, primaryKey.length)
                        .toByteArray(),
                EMPTY_VALUE);
    }

    /** Returns the complete primary key of the row that an entry of this index belongs to. */
    public byte[] getPrimaryKey(byte[] key, byte[] value) {
        if (index.keyspaceId() == primaryKeyspaceId) {
            return key;
        }
        byte[] source = value.length > 0 ? value : key;
        int offset = value.length > 0 ? 0 : keyColumns.findEndOffset(key);
        return ByteBuffer.allocate(Keys.KEYSPACE_ID_BYTES + source.length - offset)
                .putInt(primaryKeyspaceId)
                .put(source, offset, source.length - offset)
                .array();
    }

    /**
     * Returns a decoder of {@code columnPositions} from this secondary index, or null if the index does not cover them.
     */
    public @Nullable RowDecoder createCoveringDecoder(BitSet columnPositions) {
        BitSet remaining = (BitSet) columnPositions.clone();
        long keySelection = keyColumns.selectDecodableParts(remaining);
        long primarySelection = primaryKeyColumns.selectDecodableParts(remaining);
        if (!remaining.isEmpty()) {
            return null;
        }
        if (columnPositions.isEmpty()) {
            return (_, _, _, _) -> {};
        }
        return (key, value, row, rowOffset) -> {
            KeyReader reader = new KeyReader(key, Keys.KEYSPACE_ID_BYTES);
            keyColumns.readParts(reader, keySelection, row, rowOffset);
            if (primarySelection != 0) {
                primaryKeyColumns.readParts(
                        value.length > 0 ? new KeyReader(value, 0) : reader, primarySelection, row, rowOffset);
            }
        };
    }

    KeyWriter writeColumns(@Nullable Object[] row) {
        KeyWriter writer = new KeyWriter().writeInt(index.keyspaceId());
        keyColumns.writeParts(writer, row);
        return writer;
    }
}
