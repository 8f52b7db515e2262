package io.blipdb.sql.function.json;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.json.JsonPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Functions that return a changed copy of a document. */
public final class JsonModification {
    private interface Change {
        JsonValue apply(JsonValue document, JsonPath path, JsonValue value, EvaluationContext context);
    }

    private JsonModification() {}

    public static void registerAll(FunctionRegistry registry) {
        defineChange(
                registry,
                "json_set",
                (document, path, value, context) ->
                        path.selectValues(document, context).isEmpty()
                                ? addValue(document, path, value)
                                : path.replaceValue(document, _ -> value));
        defineChange(
                registry,
                "json_insert",
                (document, path, value, context) ->
                        path.selectValues(document, context).isEmpty() ? addValue(document, path, value) : document);
        defineChange(registry, "json_replace", (document, path, value, _) -> path.replaceValue(document, _ -> value));
        defineChange(
                registry,
                "json_array_append",
                (document, path, value, _) -> path.replaceValue(
                        document, target -> insertElement(target, new JsonPath.Element(Integer.MAX_VALUE), value)));
        defineChange(registry, "json_array_insert", JsonModification::insertIntoArray);
        registry.define(
                "json_remove",
                2,
                FunctionRegistry.UNLIMITED,
                call -> Derivation.of(SqlType.JSON)
                        .apply(
                                JsonArguments.asDocument(call, 0),
                                Operand.ofAll(call.convertFrom(1, index -> JsonArguments.asSinglePath(call, index))),
                                (document, paths, context) -> {
                                    JsonValue result = document;
                                    for (JsonPath path : paths) {
                                        context.countRead(result);
                                        result = removeValue(result, path, context);
                                    }
                                    return result;
                                }));
    }

    private static void defineChange(FunctionRegistry registry, String name, Change change) {
        registry.define(
                name,
                3,
                FunctionRegistry.UNLIMITED,
                call -> Derivation.of(SqlType.JSON)
                        .apply(
                                JsonArguments.asDocument(call, 0),
                                JsonArguments.asPairs(call, 1, index -> JsonArguments.asSinglePath(call, index)),
                                (document, pairs, context) -> {
                                    JsonValue result = document;
                                    for (Map.Entry<JsonPath, JsonValue> pair : pairs) {
                                        context.countRead(result);
                                        result = change.apply(result, pair.getKey(), pair.getValue(), context);
                                    }
                                    return result;
                                }));
    }

    /** Adds {@code value} at a {@code path} that selects nothing. Only the last step may be missing. */
    private static JsonValue addValue(JsonValue document, JsonPath path, JsonValue value) {
        return path.getParent().replaceValue(document, parent -> switch (path.steps()
                .getLast()) {
            case JsonPath.Element element -> insertElement(parent, element, value);
            case JsonPath.Member member ->
                changeMembers(parent, members -> members.put(requireNonNull(member.key()), value));
            default -> parent;
        });
    }

    private static JsonValue insertIntoArray(
            JsonValue document, JsonPath path, JsonValue value, EvaluationContext context) {
        if (path.steps().isEmpty() || !(path.steps().getLast() instanceof JsonPath.Element element)) {
            throw new SqlException(ErrorCode.INVALID_JSON_PATH_ARRAY_CELL);
        }
        if (path.getParent().selectWithoutWrapping(document, context).isEmpty()) {
            return document;
        }
        return path.getParent()
                .replaceValue(
                        document,
                        parent -> parent instanceof JsonValue.Array ? insertElement(parent, element, value) : parent);
    }

    private static JsonValue removeValue(JsonValue document, JsonPath path, EvaluationContext context) {
        if (path.steps().isEmpty()) {
            throw new SqlException(ErrorCode.JSON_VACUOUS_PATH);
        }
        if (path.steps().getLast() instanceof JsonPath.Element
                && !path.selectValues(document, context).isEmpty()
                && !(path.getParent().selectValues(document, context).getFirst() instanceof JsonValue.Array)) {
            // The only element of a value that is no array is the value itself.
            return path.steps().size() == 1 ? document : removeValue(document, path.getParent(), context);
        }
        return path.getParent().replaceValue(document, parent -> switch (path.steps()
                .getLast()) {
            case JsonPath.Element element
            when parent instanceof JsonValue.Array(List<JsonValue> elements, long _) ->
                new JsonValue.Array(IntStream.range(0, elements.size())
                        .filter(index -> index != element.resolveIndex(elements.size()))
                        .mapToObj(elements::get)
                        .toList());
            case JsonPath.Member member -> changeMembers(parent, members -> members.remove(member.key()));
            default -> parent;
        });
    }

    private static JsonValue insertElement(JsonValue target, JsonPath.Element position, JsonValue value) {
        List<JsonValue> elements = new ArrayList<>(target.asElements());
        elements.add(Math.clamp(position.resolveIndex(elements.size()), 0, elements.size()), value);
        return new JsonValue.Array(elements);
    }

    private static JsonValue changeMembers(JsonValue target, Consumer<SortedMap<String, JsonValue>> change) {
        if (!(target instanceof JsonValue.Mapping object)) {
            return target;
        }
        SortedMap<String, JsonValue> members = new TreeMap<>(object.members());
        change.accept(members);
        return new JsonValue.Mapping(members);
    }
}
