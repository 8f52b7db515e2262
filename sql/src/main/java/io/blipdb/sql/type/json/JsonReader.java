package io.blipdb.sql.type.json;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;

/** Parses JSON text. */
public final class JsonReader {
    /** MySQL's parser reads any larger integer as unsigned. */
    private static final BigDecimal MAX_SIGNED_INTEGER =
            NumericRange.of(SqlType.INT_UNSIGNED).maximum();

    private static final JsonFactory FACTORY = new JsonFactory();

    private static final CharMatcher VALUE_DELIMITER = CharMatcher.anyOf(",[{").precomputed();
    private static final long NODE_BYTES = 32;

    private JsonReader() {}

    /** Estimates the size of the parsed form of {@code text}, which for small elements is many times its own. */
    public static long estimateDocumentBytes(String text) {
        return text.length() + NODE_BYTES * VALUE_DELIMITER.countIn(text);
    }

    /** Parses {@code text}, or throws the error that {@code errorFactory} builds from a reason and a position. */
    public static JsonValue parseDocument(String text, BiFunction<String, Long, SqlException> errorFactory) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
            if (parser.nextToken() == null) {
                throw errorFactory.apply("The document is empty.", 0L);
            }
            JsonValue document = readValue(parser, 1);
            if (parser.nextToken() != null) {
                throw errorFactory.apply(
                        "The document root must not be followed by other values.",
                        parser.currentTokenLocation().getCharOffset());
            }
            return document;
        } catch (JacksonException e) {
            throw errorFactory
                    .apply(
                            "Invalid value.",
                            e.getLocation() == null ? 0 : e.getLocation().getCharOffset())
                    .withCause(e);
        }
    }

    /** Checks the syntax of {@code text} without building its document. */
    public static boolean isDocument(String text) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (JacksonException _) {
            return false;
        }
    }

    /** Parses the argument with the 1-based {@code argumentNumber} of a function, or throws error 3141. */
    public static JsonValue parseArgument(String text, int argumentNumber, String functionName) {
        return parseDocument(
                text,
                (reason, position) -> new SqlException(
                        ErrorCode.INVALID_JSON_TEXT_IN_PARAM, argumentNumber, functionName, reason, position, ""));
    }

    private static JsonValue readValue(JsonParser parser, int depth) {
        if (depth > JsonValue.MAX_DEPTH && parser.currentToken().isStructStart()) {
            throw new SqlException(ErrorCode.JSON_DOCUMENT_TOO_DEEP);
        }
        return switch (parser.currentToken()) {
            case START_ARRAY -> readArray(parser, depth);
            case START_OBJECT -> readObject(parser, depth);
            case VALUE_STRING -> new JsonValue.Text(parser.getString());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser);
            case VALUE_TRUE -> JsonValue.Literal.TRUE;
            case VALUE_FALSE -> JsonValue.Literal.FALSE;
            default -> JsonValue.Literal.NULL;
        };
    }

    private static JsonValue readArray(JsonParser parser, int depth) {
        List<JsonValue> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(readValue(parser, depth + 1));
        }
        return new JsonValue.Array(elements);
    }

    private static JsonValue readObject(JsonParser parser, int depth) {
        SortedMap<String, JsonValue> members = new TreeMap<>(JsonValue.KEY_ORDER);
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String key = parser.currentName();
            parser.nextToken();
            members.put(key, readValue(parser, depth + 1));
        }
        return new JsonValue.Mapping(members);
    }

    private static JsonValue readNumber(JsonParser parser) {
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT) {
            BigDecimal integer = parser.getDecimalValue();
            if (NumericRange.BIGINT.contains(integer) || NumericRange.BIGINT_UNSIGNED.contains(integer)) {
                return new JsonValue.Numeric(integer, TypeFamily.INTEGER, integer.compareTo(MAX_SIGNED_INTEGER) > 0);
            }
        }
        double number = parser.getDoubleValue();
        if (Double.isInfinite(number)) {
            throw new StreamReadException(parser, "number exceeds the range of DOUBLE");
        }
        return new JsonValue.Numeric(BigDecimal.valueOf(number), TypeFamily.DOUBLE, false);
    }
}
