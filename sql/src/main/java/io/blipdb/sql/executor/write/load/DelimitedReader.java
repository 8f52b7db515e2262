package io.blipdb.sql.executor.write.load;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.EscapeSequences;
import io.blipdb.sql.parser.tree.WriteStatement.FileFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a file into records and fields by MySQL's rules, which no CSV library has: terminators are arbitrary strings,
 * escapes also apply outside enclosures, and an enclosure character ends a field only before a terminator.
 */
public final class DelimitedReader {
    private static final int NO_CHARACTER = -1;

    private final String text;
    private final FileFormat format;
    private final int enclosure;
    private final int escape;
    private final StringBuilder field = new StringBuilder();
    private int position;
    private boolean atEndOfRecord;
    private boolean truncated;

    public DelimitedReader(String text, FileFormat format) {
        this.text = text;
        this.format = format;
        this.enclosure =
                format.enclosure().isEmpty() ? NO_CHARACTER : format.enclosure().charAt(0);
        this.escape = format.escape().isEmpty() ? NO_CHARACTER : format.escape().charAt(0);
    }

    public static void validateFormat(FileFormat format) {
        if (format.enclosure().length() > 1 || format.escape().length() > 1) {
            throw new SqlException(ErrorCode.WRONG_FIELD_TERMINATORS);
        }
        if (format.fieldTerminator().isEmpty()
                || format.lineTerminator().isEmpty()
                || format.fieldTerminator().equals(format.lineTerminator())) {
            throw SqlException.unsupported("LOAD DATA with empty or identical terminators");
        }
    }

    /** Skips {@code lineCount} lines. As in MySQL, enclosures do not apply to them. */
    public void skipLines(long lineCount) {
        for (long skippedCount = 0; skippedCount < lineCount && position < text.length(); skippedCount++) {
            while (position < text.length() && !acceptText(format.lineTerminator())) {
                position += text.charAt(position) == escape ? 2 : 1;
            }
        }
    }

    /**
     * Replaces the contents of {@code fields} with at most {@code fieldCount} fields of the next record, and skips the
     * rest of its line. Returns false at the end of the file.
     */
    public boolean readRecord(List<@Nullable String> fields, int fieldCount) {
        int prefixStart = text.indexOf(format.linePrefix(), position);
        position = prefixStart < 0
                ? text.length()
                : prefixStart + format.linePrefix().length();
        fields.clear();
        atEndOfRecord = false;
        while (!atEndOfRecord && fields.size() < fieldCount && position < text.length()) {
            fields.add(readField());
        }
        truncated = !atEndOfRecord && position < text.length() && !acceptText(format.lineTerminator());
        if (truncated) {
            skipLines(1);
        }
        return !fields.isEmpty();
    }

    /** Returns whether the last record had text beyond the fields that were read. */
    public boolean isTruncated() {
        return truncated;
    }

    private @Nullable String readField() {
        boolean enclosed = text.charAt(position) == enclosure;
        boolean hasNullEscape = false;
        field.setLength(0);
        position += enclosed ? 1 : 0;
        while (position < text.length() && (enclosed || !acceptTerminator())) {
            char character = text.charAt(position++);
            int next = position < text.length() ? text.charAt(position) : NO_CHARACTER;
            if (character == escape && next != NO_CHARACTER && (escape != enclosure || next == escape)) {
                hasNullEscape |= next == 'N';
                character = (char) EscapeSequences.resolveEscape(next);
                position++;
            } else if (enclosed && character == enclosure) {
                if (next == enclosure) {
                    position++;
                } else if (next == NO_CHARACTER ? escape != enclosure : acceptTerminator()) {
                    return hasNullEscape && field.length() == 1 ? null : field.toString();
                }
            }
            field.append(character);
        }
        // An enclosure that is never closed is part of the value.
        String value = (enclosed ? field.insert(0, (char) enclosure) : field).toString();
        return (hasNullEscape && value.length() == 1) || (enclosure != NO_CHARACTER && value.equals("NULL"))
                ? null
                : value;
    }

    private boolean acceptTerminator() {
        atEndOfRecord = acceptText(format.lineTerminator());
        return atEndOfRecord || acceptText(format.fieldTerminator());
    }

    private boolean acceptText(String expected) {
        boolean found = text.charAt(position) == expected.charAt(0) && text.startsWith(expected, position);
        position += found ? expected.length() : 0;
        return found;
    }
}
