package io.blipdb.sql.function.json;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.LikePattern;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonOrder;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.json.JsonPath;
import io.blipdb.sql.type.json.JsonPathParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Functions that look for values or paths in a document. */
public final class JsonSearch {
    private JsonSearch() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "json_contains",
                2,
                3,
                call -> createPredicate(
                        JsonArguments.asSelection(call, 2, JsonPath::selectValues),
                        JsonArguments.asDocument(call, 1),
                        JsonSearch::containsValue));
        registry.define(
                "json_overlaps",
                2,
                call -> createPredicate(
                        JsonArguments.asDocument(call, 0), JsonArguments.asDocument(call, 1), JsonSearch::haveOverlap));
        registry.define(
                "member of",
                2,
                call -> createPredicate(
                        JsonArguments.asDocument(call, 1), JsonOperands.asScalar(call.get(0)), JsonSearch::hasElement));
        registry.define("json_contains_path", 3, FunctionRegistry.UNLIMITED, JsonSearch::bindContainsPath);
        registry.define(
                "json_search",
                3,
                FunctionRegistry.UNLIMITED,
                call -> bindSearch(call.withDefault(3, "\\").withDefault(4, "$")));
    }

    private static Expression createPredicate(
            Operand<JsonValue> first, Operand<JsonValue> second, BiPredicate<JsonValue, JsonValue> predicate) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(first, second, (left, right, _) -> Logic.toValue(predicate.test(left, right)));
    }

    private static Expression bindContainsPath(Call call) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        JsonArguments.asDocument(call, 0),
                        JsonArguments.asAllFlag(call, 1),
                        asPaths(call, 2),
                        (document, needsAll, paths, _) -> {
                            long foundCount = paths.stream()
                                    .filter(path -> !path.selectValues(document).isEmpty())
                                    .count();
                            return Logic.toValue(foundCount >= (needsAll ? paths.size() : 1));
                        });
    }

    private static Expression bindSearch(Call call) {
        Operand<LikePattern> pattern = call.asText(2)
                .combineWith(
                        call.asText(3).orElse(""),
                        (text, escape) -> LikePattern.compile(
                                text, escape.isEmpty() ? LikePattern.DEFAULT_ESCAPE : escape.codePointAt(0)));
        Operand<Map<String, String>> candidates = JsonArguments.asDocument(call, 0)
                .combineWith(asPaths(call, 4), (document, paths) -> {
                    Map<String, String> stringsByPath = new LinkedHashMap<>();
                    Set<JsonValue> roots = Sets.newIdentityHashSet();
                    paths.stream()
                            .filter(path -> !path.countsFromEnd())
                            .forEach(path -> roots.addAll(path.selectWithoutWrapping(document)));
                    collectStrings(document, "$", roots::contains, stringsByPath);
                    // MySQL repeats such a path as it is written.
                    for (JsonPath path : Iterables.filter(paths, JsonPath::countsFromEnd)) {
                        path.selectWithoutWrapping(document)
                                .forEach(root -> collectStrings(root, formatPath(path), _ -> true, stringsByPath));
                    }
                    return stringsByPath;
                });
        Collation collation = call.get(2).coercibility() == Coercibility.EXPLICIT
                ? call.getType(2).collation()
                : Collation.UTF8MB4_BIN;
        return Derivation.of(SqlType.JSON)
                .apply(
                        candidates,
                        JsonArguments.asAllFlag(call, 1),
                        pattern,
                        (stringsByPath, findsAll, matcher, context) -> {
                            List<JsonValue> paths = stringsByPath.entrySet().stream()
                                    .filter(entry -> matcher.matches(entry.getValue(), collation, context))
                                    .<JsonValue>map(entry -> new JsonValue.Text(entry.getKey()))
                                    .toList();
                            if (paths.isEmpty()) {
                                return null;
                            }
                            return findsAll && paths.size() > 1 ? new JsonValue.Array(paths) : paths.getFirst();
                        });
    }

    private static String formatPath(JsonPath path) {
        StringBuilder text = new StringBuilder("$");
        for (JsonPath.Step step : path.steps()) {
            if (step instanceof JsonPath.Element(int index)) {
                text.append(index >= 0 ? "[" + index + "]" : index == -1 ? "[last]" : "[last" + (index + 1) + "]");
            } else if (step instanceof JsonPath.Member(String key) && key != null) {
                text.append('.').append(JsonPathParser.formatKey(key));
            }
        }
        return text.toString();
    }

    /** Collects the strings at or below the values that {@code isSelected} accepts. */
    private static void collectStrings(
            JsonValue value, String path, Predicate<JsonValue> isSelected, Map<String, String> output) {
        Predicate<JsonValue> isChildSelected = isSelected.test(value) ? _ -> true : isSelected;
        if (value instanceof JsonValue.Text text && isSelected.test(value)) {
            output.put(path, text.value());
        } else if (value instanceof JsonValue.Mapping object) {
            object.members()
                    .forEach((key, child) ->
                            collectStrings(child, path + "." + JsonPathParser.formatKey(key), isChildSelected, output));
        } else if (value instanceof JsonValue.Array array) {
            for (int i = 0; i < array.elements().size(); i++) {
                collectStrings(array.elements().get(i), path + "[" + i + "]", isChildSelected, output);
            }
        }
    }

    private static Operand<List<JsonPath>> asPaths(Call call, int firstIndex) {
        return Operand.ofAll(call.convertFrom(firstIndex, index -> JsonArguments.asPath(call, index)));
    }

    private static boolean containsValue(JsonValue target, JsonValue candidate) {
        if (target instanceof JsonValue.Array array) {
            return candidate.asElements().stream()
                    .allMatch(expected ->
                            array.elements().stream().anyMatch(element -> containsValue(element, expected)));
        }
        if (target instanceof JsonValue.Mapping object && candidate instanceof JsonValue.Mapping expected) {
            return expected.members().entrySet().stream()
                    .allMatch(member -> hasMember(object, member, JsonSearch::containsValue));
        }
        return areEqual(target, candidate);
    }

    private static boolean haveOverlap(JsonValue left, JsonValue right) {
        if (left instanceof JsonValue.Mapping leftObject && right instanceof JsonValue.Mapping rightObject) {
            return leftObject.members().entrySet().stream()
                    .anyMatch(member -> hasMember(rightObject, member, JsonSearch::areEqual));
        }
        return right.asElements().stream().anyMatch(element -> hasElement(left, element));
    }

    private static boolean hasElement(JsonValue container, JsonValue expected) {
        return container.asElements().stream().anyMatch(element -> areEqual(element, expected));
    }

    private static boolean hasMember(
            JsonValue.Mapping object, Map.Entry<String, JsonValue> member, BiPredicate<JsonValue, JsonValue> matcher) {
        JsonValue actual = object.members().get(member.getKey());
        return actual != null && matcher.test(actual, member.getValue());
    }

    private static boolean areEqual(JsonValue left, JsonValue right) {
        return JsonOrder.compare(left, right) == 0;
    }
}
