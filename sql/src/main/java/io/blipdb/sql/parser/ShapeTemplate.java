package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.LiteralKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text around the lifted literals of a scanned statement. Another statement with that text, and with literals of
 * the same types, has the same shape, so only its literals need the lexer.
 *
 * @param suffix the text after the last literal
 */
record ShapeTemplate(int hash, ParserOptions options, String key, List<Slot> slots, String suffix) {
    /**
     * One lifted literal and the text that precedes it.
     *
     * @param initial the first character, or {@code 0} for any digit: it can decide where the preceding token ends
     */
    private record Slot(String prefix, char initial, int typeCode, boolean isBinary) {}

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
        List<Slot> slots = new ArrayList<>();
        int offset = 0;
        for (LiftedLiteral lifted : shape.getLiftedLiterals()) {
            slots.add(new Slot(
                    sql.substring(offset, lifted.start()),
                    getInitial(sql, lifted.start()),
                    lifted.getTypeCode(),
                    lifted.isAfterBinaryIntroducer()));
            offset = lifted.end();
        }
        return new ShapeTemplate(hash, options, key, List.copyOf(slots), sql.substring(offset));
    }

    /** Returns the length of the key or of the retained text, which includes comments, whichever is greater. */
    int getTextLength() {
        return Math.max(
                key.length(),
                suffix.length()
                        + slots.stream().mapToInt(slot -> slot.prefix.length()).sum());
    }

    /** Returns the shape of {@code sql}, or null if it is not this one. */
    @Nullable
    StatementShape matchText(String sql) {
        @Nullable Object[] values = new Object[slots.size()];
        Lexer lexer = new Lexer(sql, 0, options);
        int offset = 0;
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            int start = offset + slot.prefix.length();
            if (start >= sql.length()
                    || !sql.startsWith(slot.prefix, offset)
                    || getInitial(sql, start) != slot.initial) {
                return null;
            }
            TokenType type = lexer.scanTokenAt(start);
            offset = lexer.getEnd();
            values[index] = readValue(slot, type, sql, start, offset);
            if (values[index] == null) {
                return null;
            }
        }
        return offset + suffix.length() == sql.length() && sql.endsWith(suffix)
                ? StatementShape.ofWholeText(sql, options, key, values)
                : null;
    }

    /** Returns null unless the token is a literal of the slot's type. The usual ones need no syntax node. */
    private @Nullable Object readValue(Slot slot, TokenType type, String sql, int start, int end) {
        if (type == TokenType.INTEGER
                && slot.typeCode == LiteralKind.INTEGER.ordinal()
                && end - start <= TokenValues.MAX_SAFE_LONG_DIGITS) {
            return Long.parseLong(sql, start, end, 10);
        }
        if (type == TokenType.STRING && slot.typeCode == LiteralKind.STRING.ordinal()) {
            String text = TokenValues.unquote(sql, start, end, !options.noBackslashEscapes());
            return SqlText.hasRawBytes(text) ? null : text;
        }
        LiftedLiteral lifted = LiftedLiteral.read(type, sql, start, end, options, slot.isBinary);
        return lifted == null || lifted.getTypeCode() != slot.typeCode ? null : lifted.getValue();
    }

    private static char getInitial(String sql, int start) {
        return Lexer.isDigit(sql.charAt(start)) ? '0' : sql.charAt(start);
    }
}
