package io.blipdb.sql.function.json;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.json.JsonPath;
import io.blipdb.sql.type.json.JsonPathParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Conversions of the arguments of JSON functions. */
final class JsonArguments {
    private JsonArguments() {}

    static Operand<JsonValue> asDocument(Call call, int index) {
        return JsonOperands.asDocument(call.get(index), index + 1, call.name());
    }

    /** Converts a value that is placed in a document; SQL NULL becomes JSON null. */
    static Operand<JsonValue> asElement(Call call, int index) {
        return JsonOperands.asScalar(call.get(index)).orElse(JsonValue.Literal.NULL);
    }

    static Operand<JsonPath> asPath(Call call, int index) {
        return call.asText(index).mapCached((text, context) -> {
            context.reserveCopyMemory(call.get(index), text.length());
            return JsonPathParser.parsePath(text);
        });
    }

    /** Converts a path that must select at most one value. */
    static Operand<JsonPath> asSinglePath(Call call, int index) {
        return asPath(call, index).map((path, _) -> {
            if (path.hasWildcard()) {
                throw new SqlException(ErrorCode.INVALID_JSON_PATH_WILDCARD);
            }
            return path;
        });
    }

    /** Converts the first argument to the part of it that the optional path at {@code pathIndex} selects. */
    static Operand<JsonValue> asSelection(
            Call call, int pathIndex, Operand.Combiner<JsonPath, JsonValue, List<JsonValue>> selector) {
        return asDocument(call, 0)
                .combineWith(
                        asSinglePath(call.withDefault(pathIndex, "$"), pathIndex),
                        (document, path, context) -> selector.combine(path, document, context))
                .map((matches, _) -> matches.isEmpty() ? null : matches.getFirst());
    }

    /** Converts {@code 'all'} to true and {@code 'one'} to false. */
    static Operand<Boolean> asAllFlag(Call call, int index) {
        return call.asText(index).map((text, _) -> switch (Ascii.toLowerCase(text)) {
            case "all" -> true;
            case "one" -> false;
            default -> throw new SqlException(ErrorCode.JSON_BAD_ONE_OR_ALL_ARG, call.name());
        });
    }

    /** Combines the arguments from {@code firstIndex} on into pairs of a key and an element. */
    static <K> Operand<List<Map.Entry<K, JsonValue>>> asPairs(
            Call call, int firstIndex, IntFunction<Operand<K>> keyConverter) {
        call.checkArgumentCount((call.size() - firstIndex) % 2 == 0);
        List<Operand<Map.Entry<K, JsonValue>>> pairs = new ArrayList<>();
        for (int index = firstIndex; index < call.size(); index += 2) {
            Object producer = new Object();
            pairs.add(keyConverter.apply(index).combineWith(asElement(call, index + 1), (key, element, context) -> {
                context.reserveCopyMemory(
                        producer, Values.estimateLargeSizeBytes(key) + Values.estimateLargeSizeBytes(element));
                return Map.entry(key, element);
            }));
        }
        return Operand.ofAll(pairs);
    }

    /** Derives text of {@code type} that a JSON function returns. It yields to the collation of a column. */
    static Derivation deriveText(SqlType type) {
        return Derivation.of(type).withCoercibility(Coercibility.LITERAL);
    }
}
