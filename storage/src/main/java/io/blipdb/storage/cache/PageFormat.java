package io.blipdb.storage.cache;

import io.blipdb.storage.index.SearchKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of a {@link Page} in one array, so that a search follows no pointer and the collector traces one object: a
 * header, a {@link RowSlot} for each row and one for the end of the data, the start and the end of the range, and the
 * data. A row's data is its key without the bytes that all keys in the range share, and its value.
 */
final class PageFormat {
    // The header starts with the two words of the end's prefix. The offsets of its 32-bit fields follow.
    static final int GENERATION_FIELD = 16;
    static final int LAST_USED_EPOCH_FIELD = 20;
    static final int HIT_COUNT_FIELD = 24;
    static final int ROW_COUNT_FIELD = 28;
    static final int COMMON_LENGTH_FIELD = 32;
    static final int START_LENGTH_FIELD = 36;
    static final int END_LENGTH_FIELD = 40;

    private static final int HEADER_BYTES = 48;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private PageFormat() {}

    /** The slot at {@code rowCount} has the length of the {@code data}. */
    static byte[] encodePage(SearchKey start, SearchKey end, long[] slots, int rowCount, byte[] data) {
        int startOffset = getSlotOffset(rowCount + 1);
        int endOffset = startOffset + start.bytes().length;
        int dataOffset = endOffset + end.bytes().length;
        byte[] block = new byte[dataOffset + RowSlot.getKeyOffset(slots[rowCount])];
        LONG_VIEW.set(block, 0, end.high());
        LONG_VIEW.set(block, Long.BYTES, end.low());
        writeField(block, ROW_COUNT_FIELD, rowCount);
        writeField(block, COMMON_LENGTH_FIELD, computeCommonLength(start, end));
        writeField(block, START_LENGTH_FIELD, start.bytes().length);
        writeField(block, END_LENGTH_FIELD, end.bytes().length);
        for (int index = 0; index <= rowCount; index++) {
            LONG_VIEW.set(block, getSlotOffset(index), slots[index]);
        }
        System.arraycopy(start.bytes(), 0, block, startOffset, start.bytes().length);
        System.arraycopy(end.bytes(), 0, block, endOffset, end.bytes().length);
        System.arraycopy(data, 0, block, dataOffset, block.length - dataOffset);
        return block;
    }

    static int computeCommonLength(SearchKey first, SearchKey second) {
        int index = Arrays.mismatch(first.bytes(), second.bytes());
        return index < 0 ? first.bytes().length : index;
    }

    static int compareWithEndPrefix(SearchKey key, byte[] block) {
        return key.comparePrefix((long) LONG_VIEW.get(block, 0), (long) LONG_VIEW.get(block, Long.BYTES));
    }

    static int readField(byte[] block, int field) {
        return (int) INT_VIEW.get(block, field);
    }

    static void writeField(byte[] block, int field, int value) {
        INT_VIEW.set(block, field, value);
    }

    static long readSlot(byte[] block, int index) {
        return (long) LONG_VIEW.get(block, getSlotOffset(index));
    }

    static int getSlotOffset(int index) {
        return HEADER_BYTES + index * Long.BYTES;
    }
}
