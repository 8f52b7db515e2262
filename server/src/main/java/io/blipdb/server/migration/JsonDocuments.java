package io.blipdb.server.migration;

import static io.blipdb.sql.catalog.SqlQuoting.quoteString;

import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.json.JsonReader;
import io.blipdb.sql.type.json.JsonWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Transfers a document of MySQL's JSON type with the SQL types of its scalars. Its text alone would turn a DECIMAL into a
 * DOUBLE, and a date into a string.
 */
final class JsonDocuments {
    /** The members and the elements at all depths. Both list the children of each container, in pre-order of the containers. */
    static final String MEMBER_PATH = "$**.*";

    static final String ELEMENT_PATH = "$**[*]";

    /** An integer from 2^32 is unsigned if it is parsed from text. */
    private static final String TYPED_SCALAR_QUERY = """
            (SELECT JSON_OBJECTAGG(ordinal, JSON_ARRAY(JSON_TYPE(child), JSON_UNQUOTE(child))) FROM %s
            WHERE JSON_TYPE(child) NOT IN ('OBJECT', 'ARRAY', 'STRING', 'DOUBLE', 'BOOLEAN', 'NULL')
                AND (JSON_TYPE(child) <> 'INTEGER' OR child >= 4294967296))""";

    private static final List<String> UNTYPED_HEADERS = List.of("[\"OBJECT\", null, null]", "[\"ARRAY\", null, null]");

    /** The types and texts of the typed scalars among either the members or the elements. */
    private static final class TypedScalars {
        private final Map<String, JsonValue> scalarsByOrdinal;
        private int childCount;

        TypedScalars(JsonValue header) {
            scalarsByOrdinal = header instanceof JsonValue.Mapping object ? object.members() : Map.of();
        }
    }

    private final TypedScalars members;
    private final TypedScalars elements;

    private JsonDocuments(List<JsonValue> header) {
        members = new TypedScalars(header.get(1));
        elements = new TypedScalars(header.get(2));
    }

    /** Returns a table with the columns {@code ordinal} and {@code child}, of the values at {@code path} in {@code column}. */
    static String formatChildTable(String column, String path) {
        return "JSON_TABLE(%s, '%s' COLUMNS (ordinal FOR ORDINALITY, child JSON PATH '$')) AS children"
                .formatted(column, path);
    }

    /** Selects a line with the types of the document, and a line with its text. */
    static String formatSelection(String column) {
        return "CONCAT(CAST(JSON_ARRAY(JSON_TYPE(%s), %s, %s) AS CHAR), '\\n', CAST(%s AS CHAR))"
                .formatted(
                        column,
                        TYPED_SCALAR_QUERY.formatted(formatChildTable(column, MEMBER_PATH)),
                        TYPED_SCALAR_QUERY.formatted(formatChildTable(column, ELEMENT_PATH)),
                        column);
    }

    /** Returns the text of the document in a result of {@link #formatSelection}. */
    static String getText(String selection) {
        return selection.substring(selection.indexOf('\n') + 1);
    }

    /** Returns an SQL expression for the document in a result of {@link #formatSelection}. */
    static String formatExpression(String selection) {
        String headerText = selection.substring(0, selection.indexOf('\n'));
        if (UNTYPED_HEADERS.contains(headerText)) {
            return quoteString(getText(selection));
        }
        List<JsonValue> header = parseDocument(headerText).asElements();
        JsonValue document = parseDocument(getText(selection));
        String scalar = formatTypedScalar(
                JsonWriter.formatUnquoted(header.getFirst()),
                document instanceof JsonValue.Text text ? text.value() : getText(selection));
        return scalar != null ? "CAST(" + scalar + " AS JSON)" : new JsonDocuments(header).formatValue(document);
    }

    private static JsonValue parseDocument(String text) {
        return JsonReader.parseArgument(text, 1, "migrate");
    }

    private String formatValue(JsonValue value) {
        if (value.getChildren().isEmpty()) {
            return "CAST(" + quoteString(JsonWriter.formatDocument(value)) + " AS JSON)";
        }
        Iterator<String> keys = value instanceof JsonValue.Mapping object
                ? object.members().keySet().iterator()
                : null;
        TypedScalars scalars = keys != null ? members : elements;
        int ordinal = scalars.childCount;
        scalars.childCount += value.getChildren().size();
        List<String> arguments = new ArrayList<>();
        for (JsonValue child : value.getChildren()) {
            if (keys != null) {
                arguments.add(quoteString(keys.next()));
            }
            JsonValue typeAndText = scalars.scalarsByOrdinal.get(Integer.toString(++ordinal));
            String scalar = typeAndText == null
                    ? null
                    : formatTypedScalar(
                            JsonWriter.formatUnquoted(typeAndText.asElements().getFirst()),
                            JsonWriter.formatUnquoted(typeAndText.asElements().getLast()));
            arguments.add(scalar != null ? scalar : formatValue(child));
        }
        return (keys != null ? "JSON_OBJECT(" : "JSON_ARRAY(") + String.join(", ", arguments) + ")";
    }

    /** Returns null if the text must do, as for a binary value or a zero date. The comparison of the rows reports those. */
    private static @Nullable String formatTypedScalar(String type, String text) {
        if (text.matches("0000-.*|\\d{4}-(00-|\\d\\d-00).*")) {
            return null;
        }
        String literal = quoteString(text);
        return switch (type) {
            case "INTEGER" -> "CAST(" + literal + " AS SIGNED)";
            case "UNSIGNED INTEGER" -> "CAST(" + literal + " AS UNSIGNED)";
            case "DECIMAL" -> new BigDecimal(text).scale() > 0 ? text : "CAST(" + literal + " AS DECIMAL(65))";
            case "DATE" -> "CAST(" + literal + " AS DATE)";
            case "DATETIME", "TIME" -> "CAST(" + literal + " AS " + type + "(6))";
            // Only a column has this type.
            case "TIMESTAMP" ->
                "(SELECT moment FROM JSON_TABLE(JSON_QUOTE(%s), '$' COLUMNS (moment TIMESTAMP(6) PATH '$')) AS moments)"
                        .formatted(literal);
            default -> null;
        };
    }
}
