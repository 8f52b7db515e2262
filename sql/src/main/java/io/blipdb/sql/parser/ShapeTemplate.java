package io.blipdb.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.LiteralKind;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes around the lifted literals of a scanned statement. Another statement with those bytes, and with literals of
 * the same types, has the same shape. It has a slot for what its user derives from the shape. Thread-safe.
 */
public final class ShapeTemplate {
    private static final int INTEGER_TYPE_CODE = LiteralKind.INTEGER.ordinal();
    private static final int STRING_TYPE_CODE = LiteralKind.STRING.ordinal();

    /**
     * One lifted literal.
     *
     * @param fixedTextIndex where it belongs in the fixed text
     * @param initial its first character, or {@code 0} for any digit: it can decide where the preceding token ends
     */
    private record Slot(int fixedTextIndex, byte initial, int typeCode, boolean isBinary) {}

    private final int hash;
    private final ParserOptions options;
    private final String key;
    private final byte[] fixedText;
    private final Slot[] slots;
    private volatile @Nullable Object attachment;

    private ShapeTemplate(int hash, ParserOptions options, String key, byte[] fixedText, Slot[] slots) {
        this.hash = hash;
        this.options = options;
        this.key = key;
        this.fixedText = fixedText;
        this.slots = slots;
    }

    /** Returns null unless {@code shape} is cacheable, is all of {@code sql}, and lexes alike with other literals. */
    static @Nullable ShapeTemplate of(int hash, StatementShape shape, String sql, ParserOptions options) {
        String key = shape.getKey();
        // The digits of a literal could become part of a comment's version number.
        if (key == null
                || shape.getEndOffset() < sql.length()
                || key.contains("/*!")
                || shape.getSoleColumnLabel() != null) {
            return null;
        }
        List<LiftedLiteral> literals = shape.getLiftedLiterals();
        ByteArrayOutputStream fixedText = new ByteArrayOutputStream();
        Slot[] slots = new Slot[literals.size()];
        int offset = 0;
        for (int index = 0; index < slots.length; index++) {
            LiftedLiteral lifted = literals.get(index);
            fixedText.writeBytes(SqlText.encode(sql.substring(offset, lifted.start())));
            slots[index] = new Slot(
                    fixedText.size(),
                    getInitial((byte) sql.charAt(lifted.start())),
                    lifted.getTypeCode(),
                    lifted.isAfterBinaryIntroducer());
            offset = lifted.end();
        }
        fixedText.writeBytes(SqlText.encode(sql.substring(offset)));
        return new ShapeTemplate(hash, options, key, fixedText.toByteArray(), slots);
    }

    public @Nullable Object getAttachment() {
        return attachment;
    }

    /** Stores an immutable {@code newAttachment}, which all sessions then see. */
    public void setAttachment(Object newAttachment) {
        attachment = newAttachment;
    }

    String getKey() {
        return key;
    }

    /** Returns the length of the key or of the retained text, which includes comments, whichever is greater. */
    int getTextLength() {
        return Math.max(key.length(), fixedText.length);
    }

    boolean hasHash(int textHash) {
        return hash == textHash;
    }

    boolean isCandidate(int textHash, ParserOptions textOptions) {
        return hash == textHash && options.equals(textOptions);
    }

    /** Returns the literals of the statement from {@code startIndex} on, or null if it does not have this shape. */
    @Nullable
    Object @Nullable [] matchText(byte[] text, int startIndex) {
        @Nullable Object[] values = new Object[slots.length];
        int textIndex = startIndex;
        int fixedIndex = 0;
        for (int slotIndex = 0; slotIndex < slots.length; slotIndex++) {
            Slot slot = slots[slotIndex];
            int literalIndex = textIndex + slot.fixedTextIndex - fixedIndex;
            if (literalIndex >= text.length
                    || getInitial(text[literalIndex]) != slot.initial
                    || !Arrays.equals(text, textIndex, literalIndex, fixedText, fixedIndex, slot.fixedTextIndex)) {
                return null;
            }
            textIndex = readLiteral(text, literalIndex, values, slotIndex);
            if (values[slotIndex] == null) {
                return null;
            }
            fixedIndex = slot.fixedTextIndex;
        }
        return Arrays.equals(text, textIndex, text.length, fixedText, fixedIndex, fixedText.length) ? values : null;
    }

    /**
     * Stores the literal at {@code start} in {@code values} if it has its slot's type, and returns its end. Small
     * numbers and strings without escapes need no lexer.
     */
    private int readLiteral(byte[] text, int start, @Nullable Object[] values, int slotIndex) {
        Slot slot = slots[slotIndex];
        if (slot.initial == '0') {
            int end = readSmallNumber(text, start, values, slotIndex);
            if (end > start) {
                return end;
            }
        } else if (slot.typeCode == STRING_TYPE_CODE) {
            int quoteIndex = ByteSearch.findQuoteOrBackslash(text, start + 1, slot.initial);
            if (hasByte(text, quoteIndex, slot.initial) && !hasByte(text, quoteIndex + 1, slot.initial)) {
                String string = new String(text, start + 1, quoteIndex - start - 1, UTF_8);
                if (string.indexOf(SqlText.REPLACEMENT_CHARACTER) < 0) {
                    values[slotIndex] = string;
                    return quoteIndex + 1;
                }
            }
        }
        int end = findTokenEnd(text, start);
        if (end > start) {
            values[slotIndex] = scanLiteral(slot, SqlText.decode(text, start, end - start));
        }
        return end;
    }

    /** Like {@link #readLiteral}, but returns {@code start} unless the digits, with at most one point, fit a long. */
    private int readSmallNumber(byte[] text, int start, @Nullable Object[] values, int slotIndex) {
        long digits = 0;
        int pointIndex = -1;
        int end = start;
        for (; end < text.length; end++) {
            if (Lexer.isDigit((char) text[end])) {
                digits = 10 * digits + (text[end] - '0');
            } else if (text[end] == '.' && pointIndex < 0) {
                pointIndex = end;
            } else {
                break;
            }
        }
        if (end - start > TokenValues.MAX_SAFE_LONG_DIGITS || continuesNumber(text, end)) {
            return start;
        }
        int typeCode = slots[slotIndex].typeCode;
        if (pointIndex < 0) {
            values[slotIndex] = typeCode == INTEGER_TYPE_CODE ? (Object) digits : null;
        } else {
            BigDecimal decimal = BigDecimal.valueOf(digits, end - pointIndex - 1);
            values[slotIndex] = typeCode == LiftedLiteral.getTypeCode(decimal) ? decimal : null;
        }
        return end;
    }

    /** Returns -1 for an unterminated string. An exponent with a sign is cut short, and then does not match. */
    private int findTokenEnd(byte[] text, int start) {
        if (Lexer.isQuote((char) text[start])) {
            return ByteSearch.findStringEnd(text, start, !options.noBackslashEscapes());
        }
        if (text[start] > '9' && hasByte(text, start + 1, (byte) '\'')) {
            return ByteSearch.findStringEnd(text, start + 1, false);
        }
        int end = start;
        while (continuesNumber(text, end)) {
            end++;
        }
        return end;
    }

    /** Returns null unless all of {@code token} is a literal of the slot's type. */
    private @Nullable Object scanLiteral(Slot slot, String token) {
        try {
            Lexer lexer = new Lexer(token, 0, options);
            TokenType type = lexer.scanToken();
            LiftedLiteral lifted = lexer.getEnd() == token.length()
                    ? LiftedLiteral.read(type, token, 0, token.length(), options, slot.isBinary)
                    : null;
            return lifted == null || lifted.getTypeCode() != slot.typeCode ? null : lifted.getValue();
        } catch (SqlException malformedToken) {
            // The scan of the whole text reports it, with its position.
            return null;
        }
    }

    private static boolean continuesNumber(byte[] text, int index) {
        return index < text.length
                && (text[index] == '.' || Lexer.isWordCharacter((char) Byte.toUnsignedInt(text[index])));
    }

    private static boolean hasByte(byte[] text, int index, byte expected) {
        return index < text.length && text[index] == expected;
    }

    private static byte getInitial(byte first) {
        return Lexer.isDigit((char) first) ? (byte) '0' : first;
    }
}
