package io.blipdb.sql.type.json;

import com.google.common.base.Ascii;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.DoubleFormat;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.TypeFamily;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;

/** Prints JSON with MySQL's spacing and number format. */
public final class JsonWriter {
    private static final Escaper ESCAPER = createEscaper();

    private final StringBuilder output = new StringBuilder();
    private final boolean isPretty;

    private JsonWriter(boolean isPretty) {
        this.isPretty = isPretty;
    }

    public static String formatDocument(JsonValue document) {
        return new JsonWriter(false).writeValue(document, 0).toString();
    }

    /** Prints each element and member on its own indented line. */
    public static String formatPretty(JsonValue document) {
        return new JsonWriter(true).writeValue(document, 0).toString();
    }

    /** Returns how much {@link #formatPretty} indents {@code value}, which is nested in {@code depth} containers. */
    public static long estimateIndentationBytes(JsonValue value, int depth) {
        long sizeBytes = 2L * depth * (value.getChildren().isEmpty() ? 1 : 2);
        for (JsonValue child : value.getChildren()) {
            sizeBytes += estimateIndentationBytes(child, depth + 1);
        }
        return sizeBytes;
    }

    /** Returns the content of a JSON string, and the text of any other value. */
    public static String formatUnquoted(JsonValue value) {
        return value instanceof JsonValue.Text text ? text.value() : formatDocument(value);
    }

    private StringBuilder writeValue(JsonValue value, int depth) {
        return switch (value) {
            case JsonValue.Literal literal -> output.append(Ascii.toLowerCase(literal.name()));
            case JsonValue.Numeric number -> output.append(formatNumber(number));
            case JsonValue.Text text -> writeString(text.value());
            case JsonValue.Array _ -> writeContainer(value, Collections.emptyIterator(), "[]", depth);
            case JsonValue.Mapping object ->
                writeContainer(value, object.members().keySet().iterator(), "{}", depth);
        };
    }

    private StringBuilder writeContainer(JsonValue container, Iterator<String> keys, String brackets, int depth) {
        if (depth >= JsonValue.MAX_DEPTH) {
            throw new SqlException(ErrorCode.JSON_DOCUMENT_TOO_DEEP);
        }
        if (container.getChildren().isEmpty()) {
            return output.append(brackets);
        }
        String separator = brackets.substring(0, 1);
        for (JsonValue child : container.getChildren()) {
            output.append(separator);
            separator = isPretty ? "," : ", ";
            startLine(depth + 1);
            if (keys.hasNext()) {
                writeString(keys.next()).append(": ");
            }
            writeValue(child, depth + 1);
        }
        startLine(depth);
        return output.append(brackets.charAt(1));
    }

    private void startLine(int depth) {
        if (isPretty) {
            output.append('\n').repeat("  ", depth);
        }
    }

    private StringBuilder writeString(String text) {
        return output.append('"').append(ESCAPER.escape(text)).append('"');
    }

    /** Jackson's encoder writes hexadecimal digits in upper case, where MySQL writes lower case. */
    private static Escaper createEscaper() {
        Escapers.Builder builder = Escapers.builder();
        for (char control = 0; control < ' '; control++) {
            builder.addEscape(control, "\\u" + HexFormat.of().toHexDigits(control));
        }
        String abbreviated = "\"\\\b\f\n\r\t";
        for (int i = 0; i < abbreviated.length(); i++) {
            builder.addEscape(abbreviated.charAt(i), "\\" + "\"\\bfnrt".charAt(i));
        }
        return builder.build();
    }

    private static String formatNumber(JsonValue.Numeric number) {
        if (number.family() != TypeFamily.DOUBLE) {
            return number.value().toPlainString();
        }
        String text = DoubleFormat.formatDouble(number.value().doubleValue());
        return text.contains(".") || text.contains("e") ? text : text + ".0";
    }
}
