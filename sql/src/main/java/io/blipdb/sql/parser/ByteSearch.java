package io.blipdb.sql.parser;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches text eight bytes at a time. A mask has the high bit set in the first matching byte of a little-endian word,
 * and possibly in later bytes that do not match.
 */
final class ByteSearch {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    private ByteSearch() {}

    /** Returns the eight bytes at {@code index}, with zeros beyond the end of {@code text}. */
    static long readWord(byte[] text, int index) {
        if (index <= text.length - Long.BYTES) {
            return (long) WORD.get(text, index);
        }
        long word = 0;
        for (int last = text.length - 1; last >= index; last--) {
            word = (word << Byte.SIZE) | Byte.toUnsignedInt(text[last]);
        }
        return word;
    }

    /** Returns the mask of the bytes from {@code first} to {@code first + count - 1}. */
    static long matchRange(long word, int first, int count) {
        // XOR subtracts if first is a multiple of a power of two that is at least count.
        long differences = word ^ (LOW_BITS * first);
        return (differences - LOW_BITS * count) & ~differences & HIGH_BITS;
    }

    /** Returns the number of bytes before the first match of {@code mask}, which is 8 if it has none. */
    static int countUnmatchedBytes(long mask) {
        return Long.numberOfTrailingZeros(mask) / Byte.SIZE;
    }

    /** Returns the index of the first {@code quote} or backslash from {@code fromIndex} on, or the text's length. */
    static int findQuoteOrBackslash(byte[] text, int fromIndex, byte quote) {
        for (int index = fromIndex; index < text.length; index += Long.BYTES) {
            long word = readWord(text, index);
            long mask = matchRange(word, quote, 1) | matchRange(word, '\\', 1);
            if (mask != 0) {
                return index + countUnmatchedBytes(mask);
            }
        }
        return text.length;
    }

    /** Returns the index after the string whose opening quote is at {@code quoteIndex}, or -1 if it is unterminated. */
    static int findStringEnd(byte[] text, int quoteIndex, boolean hasBackslashEscapes) {
        byte quote = text[quoteIndex];
        int index = findQuoteOrBackslash(text, quoteIndex + 1, quote);
        while (index < text.length) {
            boolean isQuote = text[index] == quote;
            if (isQuote && (index + 1 == text.length || text[index + 1] != quote)) {
                return index + 1;
            }
            index = findQuoteOrBackslash(text, index + (isQuote || hasBackslashEscapes ? 2 : 1), quote);
        }
        return -1;
    }
}
