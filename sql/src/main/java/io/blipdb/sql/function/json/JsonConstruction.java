package io.blipdb.sql.function.json;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.json.JsonReader;
import io.blipdb.sql.type.json.JsonWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions that build or merge documents, or turn them into text. */
public final class JsonConstruction {

    private JsonConstruction() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "json_array",
                0,
                FunctionRegistry.UNLIMITED,
                call -> Derivation.of(SqlType.JSON)
                        .apply(
                                Operand.ofAll(call.convertFrom(0, index -> JsonArguments.asElement(call, index))),
                                (elements, _) -> new JsonValue.Array(elements)));
        registry.define("json_object", 0, FunctionRegistry.UNLIMITED, JsonConstruction::bindObject);
        registry.define("json_merge, json_merge_preserve", 2, FunctionRegistry.UNLIMITED, JsonConstruction::bindMerge);
        registry.define("json_merge_patch", 2, FunctionRegistry.UNLIMITED, JsonConstruction::bindPatch);
        registry.define(
                "json_pretty",
                1,
                call -> JsonArguments.deriveText(SqlType.JSON_TEXT)
                        .apply(JsonArguments.asDocument(call, 0), (document, context) -> {
                            context.reserveValueMemory(call, JsonWriter.estimateIndentationBytes(document, 0));
                            return JsonWriter.formatPretty(document);
                        }));
        registry.define(
                "json_quote",
                1,
                call -> deriveText(call, call.getDisplayLength(0) * 6 + 2)
                        .apply(
                                Operand.asValue(call.get(0)).map((value, _) -> requireText(value, call)),
                                (text, context) -> quoteText(text, call, context)));
        registry.define(
                "json_unquote",
                1,
                call -> deriveText(call, call.getDisplayLength(0))
                        .apply(Operand.asValue(call.get(0)), (value, _) -> unquoteValue(value)));
    }

    private static @Nullable String quoteText(String text, Call call, EvaluationContext context) {
        if (!call.checkResultLength(text.length(), context)) {
            return null;
        }
        context.reserveValueMemory(call, JsonValue.estimateEscapedLength(text));
        return JsonWriter.formatDocument(new JsonValue.Text(text));
    }

    private static Expression bindObject(Call call) {
        Operand<List<Map.Entry<String, JsonValue>>> pairs = JsonArguments.asPairs(call, 0, call::asText);
        return Derivation.of(SqlType.JSON).build(call.arguments(), (row, context) -> {
            List<Map.Entry<String, JsonValue>> entries = pairs.evaluate(row, context);
            if (entries == null) {
                throw new SqlException(ErrorCode.JSON_DOCUMENT_NULL_KEY);
            }
            SortedMap<String, JsonValue> members = new TreeMap<>(JsonValue.KEY_ORDER);
            entries.forEach(entry -> members.put(entry.getKey(), entry.getValue()));
            return new JsonValue.Mapping(members);
        });
    }

    /** A patch that is not an object replaces its target, even one that is NULL. */
    private static Expression bindPatch(Call call) {
        List<Operand<JsonValue>> documents = call.convertFrom(0, index -> JsonArguments.asDocument(call, index));
        return Derivation.of(SqlType.JSON).build(call.arguments(), (row, context) -> {
            JsonValue result = documents.getFirst().evaluate(row, context);
            for (Operand<JsonValue> document : documents.subList(1, documents.size())) {
                JsonValue patch = document.evaluate(row, context);
                if (!(patch instanceof JsonValue.Mapping)) {
                    result = patch;
                } else if (result != null) {
                    context.countRead(result);
                    result = applyPatch(result, patch);
                }
            }
            return result;
        });
    }

    private static Expression bindMerge(Call call) {
        return Derivation.of(SqlType.JSON)
                .apply(
                        Operand.ofAll(call.convertFrom(0, index -> JsonArguments.asDocument(call, index))),
                        (documents, context) -> documents.stream()
                                .reduce((merged, next) -> {
                                    context.countRead(merged);
                                    return mergePreserving(merged, next);
                                })
                                .orElseThrow());
    }

    private static JsonValue mergePreserving(JsonValue left, JsonValue right) {
        if (left instanceof JsonValue.Mapping leftObject && right instanceof JsonValue.Mapping rightObject) {
            SortedMap<String, JsonValue> members = new TreeMap<>(leftObject.members());
            rightObject.members().forEach((key, value) -> members.merge(key, value, JsonConstruction::mergePreserving));
            return new JsonValue.Mapping(members);
        }
        return new JsonValue.Array(Stream.concat(left.asElements().stream(), right.asElements().stream())
                .toList());
    }

    /** Applies a JSON merge patch (RFC 7396). */
    private static JsonValue applyPatch(JsonValue target, JsonValue patch) {
        if (!(patch instanceof JsonValue.Mapping changes)) {
            return patch;
        }
        SortedMap<String, JsonValue> members = target instanceof JsonValue.Mapping object
                ? new TreeMap<>(object.members())
                : new TreeMap<>(JsonValue.KEY_ORDER);
        changes.members().forEach((key, change) -> {
            if (change == JsonValue.Literal.NULL) {
                members.remove(key);
            } else {
                members.put(key, applyPatch(members.getOrDefault(key, JsonValue.Literal.NULL), change));
            }
        });
        return new JsonValue.Mapping(members);
    }

    private static Derivation deriveText(Call call, long length) {
        if (call.getType(0).isNumeric() || call.getType(0).isTemporal()) {
            throw new SqlException(ErrorCode.INCORRECT_TYPE, 1, call.name());
        }
        return JsonArguments.deriveText(SqlType.ofString(length, Collation.UTF8MB4_BIN));
    }

    private static String requireText(Object value, Call call) {
        return switch (value) {
            case String text -> text;
            case byte[] _ -> throw new SqlException(ErrorCode.INVALID_JSON_CHARSET, "binary");
            default -> throw new SqlException(ErrorCode.INCORRECT_TYPE, 1, call.name());
        };
    }

    private static String unquoteValue(Object value) {
        return switch (value) {
            case JsonValue document -> JsonWriter.formatUnquoted(document);
            case String text ->
                text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"")
                        ? JsonWriter.formatUnquoted(JsonReader.parseArgument(text, 1, "json_unquote"))
                        : text;
            default -> throw new SqlException(ErrorCode.INVALID_JSON_CHARSET, "binary");
        };
    }
}
