package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Decodes MariaDB's COMPRESSED columns, whose types the library lacks. */
final class CompressedColumns {
    /** Marks such a column in the metadata of a decoded table map. The log's own metadata has at most 16 bits. */
    static final int METADATA_FLAG = 1 << 16;

    private static final int BLOB_TYPE_CODE = 140;
    private static final int VARCHAR_TYPE_CODE = 141;

    /** A value's header byte has the method in its high half, then a flag for raw deflate, then the size of the length. */
    private static final int ZLIB_METHOD = 8;

    private static final int RAW_DEFLATE_FLAG = 8;
    private static final int LENGTH_SIZE_MASK = 7;
    private static final int MAX_VALUE_BYTES = 1 << 30;

    private CompressedColumns() {}

    /** Replaces the compressed types among the codes at {@code offset} with plain ones, and returns their column indexes. */
    static BitSet replaceTypeCodes(byte[] tableMap, int offset, int columnCount) {
        var indexes = new BitSet();
        for (int index = 0; index < columnCount; index++) {
            int code = Byte.toUnsignedInt(tableMap[offset + index]);
            if (code == BLOB_TYPE_CODE || code == VARCHAR_TYPE_CODE) {
                tableMap[offset + index] =
                        (byte) (code == BLOB_TYPE_CODE ? ColumnType.BLOB : ColumnType.VARCHAR).getCode();
                indexes.set(index);
            }
        }
        return indexes;
    }

    static byte[] decompressValue(byte[] stored, LongConsumer memoryReserver) throws IOException {
        if (stored.length == 0) {
            return stored;
        }
        int header = Byte.toUnsignedInt(stored[0]);
        if (header == 0) {
            return Arrays.copyOfRange(stored, 1, stored.length);
        }
        int dataOffset = 1 + (header & LENGTH_SIZE_MASK);
        long sizeBytes = 0;
        for (int index = 1; index < Math.min(dataOffset, stored.length); index++) {
            sizeBytes = (sizeBytes << Byte.SIZE) | Byte.toUnsignedLong(stored[index]);
        }
        if (header >> 4 != ZLIB_METHOD || dataOffset > stored.length || sizeBytes > MAX_VALUE_BYTES) {
            throw new IOException("A compressed value has the invalid header " + header);
        }
        memoryReserver.accept(2 * sizeBytes);
        byte[] value = new byte[(int) sizeBytes];
        var inflater = new Inflater((header & RAW_DEFLATE_FLAG) != 0);
        try {
            inflater.setInput(stored, dataOffset, stored.length - dataOffset);
            if (inflater.inflate(value) != value.length || inflater.inflate(new byte[1]) != 0) {
                throw new IOException("A compressed value does not have its declared length " + sizeBytes);
            }
            return value;
        } catch (DataFormatException malformed) {
            throw new IOException(malformed);
        } finally {
            inflater.end();
        }
    }
}
