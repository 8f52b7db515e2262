package io.blipdb.sql.type;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One level of a {@link WeightOrder}: it compares by a {@link WeightTable}, and encodes weights for sort keys. Immutable.
 *
 * <p>The encoding keeps the order, and no code is a prefix of another. The weight of an ASCII character takes one byte.
 * Any other weight takes the lead byte of a group of neighboring weights, and one trail byte, or two from
 * {@link #FIRST_WIDE_WEIGHT} on. Trail bytes lie above the code of the space, which {@link SpacePadding} searches for.
 */
final class WeightLevel {
    /** Sorts before every code. It is above the bytes that keys escape. */
    static final byte SEPARATOR = 2;

    private static final int MAX_CODE_BYTES = 3;
    private static final int FIRST_TRAIL_BYTE = 0x20;
    private static final int TRAIL_BYTE_COUNT = 0x100 - FIRST_TRAIL_BYTE;

    /** Only ideographs and unassigned code points have weights from here on in the Unicode collations. */
    private static final int FIRST_WIDE_WEIGHT = 0x5800;

    /** No key of an index is this long, so encoding one cannot fail. */
    private static final int MAX_UNCHARGED_KEY_BYTES = 1 << 20;

    /** The keys of the other levels, and the copies that join and pad them. */
    private static final int KEY_COPY_COUNT = 4;

    private static final MemoryPool EXPANDED_KEY_POOL = new MemoryPool(MemoryPool.TOTAL_LIMIT_BYTES / 2);

    private final WeightTable table;

    /** The lead byte in the high byte, and the trail byte or 0 in the low byte. */
    private final char[] narrowCodes = new char[FIRST_WIDE_WEIGHT];

    private final byte wideLeadByte;

    /** 0 for an ignorable character. */
    private final byte[] asciiCodes = new byte[Ascii.MAX + 1];

    WeightLevel(String tableName) {
        table = new WeightTable(tableName);
        BitSet asciiWeights = new BitSet();
        for (char character = 0; character <= Ascii.MAX; character++) {
            if (getFirstWeight(character) != WeightTable.Scanner.END) {
                asciiWeights.set(getFirstWeight(character));
            }
        }
        int leadByte = SEPARATOR;
        int trailByte = 0;
        for (int weight = 0; weight < FIRST_WIDE_WEIGHT; weight++) {
            if (asciiWeights.get(weight)) {
                leadByte++;
                trailByte = 0;
            } else if (trailByte == 0 || trailByte == 0xFF) {
                leadByte++;
                trailByte = FIRST_TRAIL_BYTE;
            } else {
                trailByte++;
            }
            narrowCodes[weight] = (char) ((leadByte << Byte.SIZE) | trailByte);
        }
        checkState(leadByte < 0xFF, "The weight table %s needs more than 256 lead bytes", tableName);
        wideLeadByte = (byte) (leadByte + 1);
        for (char character = 0; character <= Ascii.MAX; character++) {
            int weight = getFirstWeight(character);
            asciiCodes[character] = weight == WeightTable.Scanner.END ? 0 : (byte) (narrowCodes[weight] >> Byte.SIZE);
        }
    }

    int compare(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        int index = 0;
        for (; index < commonLength; index++) {
            int leftCode = getAsciiCode(left.charAt(index));
            int rightCode = getAsciiCode(right.charAt(index));
            if (leftCode == 0 || rightCode == 0) {
                break;
            }
            if (leftCode != rightCode) {
                return leftCode - rightCode;
            }
        }
        WeightTable.Scanner leftWeights = table.scanWeights(left, index);
        WeightTable.Scanner rightWeights = table.scanWeights(right, index);
        while (true) {
            int leftWeight = leftWeights.nextWeight();
            int difference = leftWeight - rightWeights.nextWeight();
            if (difference != 0 || leftWeight == WeightTable.Scanner.END) {
                return difference;
            }
        }
    }

    /** Returns the codes of the weights of {@code text}. It may stop once it has {@code minimumBytes}. */
    byte[] encodeWeights(String text, int minimumBytes) {
        byte[] key = new byte[Math.min(text.length(), minimumBytes)];
        for (int index = 0; index < key.length; index++) {
            int code = getAsciiCode(text.charAt(index));
            if (code == 0) {
                return appendWeights(key, index, text, minimumBytes);
            }
            key[index] = (byte) code;
        }
        return key;
    }

    /** One character can have eight weights, which the charge for its string does not cover. */
    private byte[] appendWeights(byte[] start, int startSize, String text, int minimumBytes) {
        WeightTable.Scanner weights = table.scanWeights(text, startSize);
        byte[] key = start;
        int size = startSize;
        long reservedBytes = 0;
        try {
            for (int weight = weights.nextWeight();
                    weight != WeightTable.Scanner.END && size < minimumBytes;
                    weight = weights.nextWeight()) {
                if (size + MAX_CODE_BYTES > key.length) {
                    long capacity = key.length * 2L + MAX_CODE_BYTES;
                    if (size > MAX_UNCHARGED_KEY_BYTES && size > (long) MAX_CODE_BYTES * text.length()) {
                        if (capacity > Integer.MAX_VALUE / KEY_COPY_COUNT
                                || !EXPANDED_KEY_POOL.tryResize(reservedBytes, KEY_COPY_COUNT * capacity)) {
                            throw SqlException.withMessage(
                                    ErrorCode.OUT_OF_SORTMEMORY,
                                    "Out of query memory: the collation key of a string of " + text.length()
                                            + " characters exceeds " + size + " bytes");
                        }
                        reservedBytes = KEY_COPY_COUNT * capacity;
                    }
                    key = Arrays.copyOf(key, Math.toIntExact(capacity));
                }
                if (weight >= FIRST_WIDE_WEIGHT) {
                    key[size++] = wideLeadByte;
                    key[size++] = (byte) (FIRST_TRAIL_BYTE + (weight - FIRST_WIDE_WEIGHT) / TRAIL_BYTE_COUNT);
                    key[size++] = (byte) (FIRST_TRAIL_BYTE + (weight - FIRST_WIDE_WEIGHT) % TRAIL_BYTE_COUNT);
                } else {
                    key[size++] = (byte) (narrowCodes[weight] >> Byte.SIZE);
                    key[size] = (byte) narrowCodes[weight];
                    size += key[size] == 0 ? 0 : 1;
                }
            }
            return Arrays.copyOf(key, size);
        } finally {
            EXPANDED_KEY_POOL.resize(reservedBytes, 0);
        }
    }

    private int getAsciiCode(char character) {
        return character < asciiCodes.length ? asciiCodes[character] & 0xFF : 0;
    }

    private int getFirstWeight(char character) {
        return table.scanWeights(String.valueOf(character), 0).nextWeight();
    }
}
