package io.blipdb.sql.function.json;

import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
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
import java.util.List;
import java.util.Map;

/** Functions that look for values or paths in a document. */
public final class JsonSearch {
    private interface ValueTest {
        boolean test(JsonValue actual, JsonValue expected, EvaluationContext context);
    }

    private record SearchScope(JsonValue document, List<JsonPath> paths) {}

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
            Operand<JsonValue> first, Operand<JsonValue> second, ValueTest predicate) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(first, second, (left, right, context) -> Logic.toValue(predicate.test(left, right, context)));
    }

    private static Expression bindContainsPath(Call call) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        JsonArguments.asDocument(call, 0),
                        JsonArguments.asAllFlag(call, 1),
                        asPaths(call, 2),
                        (document, needsAll, paths, context) -> {
                            long foundCount = paths.stream()
                                    .filter(path -> !path.selectValues(document, context)
                                            .isEmpty())
                                    .count();
                            return Logic.toValue(foundCount >= (needsAll ? paths.size() : 1));
                        });
    }

    private static Expression bindSearch(Call call) {
        Operand<LikePattern> pattern = call.asText(2)
                .combineWith(call.asText(3).orElse(""), (text, escape, context) -> {
                    context.reserveValueMemory(call, (long) Integer.BYTES * text.length());
                    return LikePattern.compile(
                            text, escape.isEmpty() ? LikePattern.DEFAULT_ESCAPE : escape.codePointAt(0));
                });
        Operand<SearchScope> searchScope =
                JsonArguments.asDocument(call, 0).combineWith(asPaths(call, 4), SearchScope::new);
        Collation collation = call.get(2).coercibility() == Coercibility.EXPLICIT
                ? call.getType(2).collation()
                : Collation.UTF8MB4_BIN;
        return Derivation.of(SqlType.JSON)
                .apply(searchScope, JsonArguments.asAllFlag(call, 1), pattern, (scope, findsAll, matcher, context) -> {
                    List<JsonValue> paths = new StringPathSearch(
                                    text -> matcher.matches(text, collation, context), findsAll, call, context)
                            .findPaths(scope.document(), scope.paths());
                    if (paths.isEmpty()) {
                        return null;
                    }
                    return findsAll && paths.size() > 1 ? new JsonValue.Array(paths) : paths.getFirst();
                });
    }

    private static Operand<List<JsonPath>> asPaths(Call call, int firstIndex) {
        return Operand.ofAll(call.convertFrom(firstIndex, index -> JsonArguments.asPath(call, index)));
    }

    private static boolean containsValue(JsonValue target, JsonValue candidate, EvaluationContext context) {
        context.countComparisons(1);
        if (target instanceof JsonValue.Array array) {
            return candidate.asElements().stream()
                    .allMatch(expected ->
                            array.elements().stream().anyMatch(element -> containsValue(element, expected, context)));
        }
        if (target instanceof JsonValue.Mapping object && candidate instanceof JsonValue.Mapping expected) {
            return expected.members().entrySet().stream()
                    .allMatch(member -> hasMember(object, member, JsonSearch::containsValue, context));
        }
        return areEqual(target, candidate, context);
    }

    private static boolean haveOverlap(JsonValue left, JsonValue right, EvaluationContext context) {
        if (left instanceof JsonValue.Mapping leftObject && right instanceof JsonValue.Mapping rightObject) {
            return leftObject.members().entrySet().stream()
                    .anyMatch(member -> hasMember(rightObject, member, JsonSearch::areEqual, context));
        }
        return right.asElements().stream().anyMatch(element -> hasElement(left, element, context));
    }

    private static boolean hasElement(JsonValue container, JsonValue expected, EvaluationContext context) {
        return container.asElements().stream().anyMatch(element -> areEqual(element, expected, context));
    }

    private static boolean hasMember(
            JsonValue.Mapping object,
            Map.Entry<String, JsonValue> member,
            ValueTest matcher,
            EvaluationContext context) {
        context.countComparisons(1L + member.getKey().length());
        JsonValue actual = object.members().get(member.getKey());
        return actual != null && matcher.test(actual, member.getValue(), context);
    }

    private static boolean areEqual(JsonValue left, JsonValue right, EvaluationContext context) {
        context.countComparisons(1);
        context.countRead(right);
        return JsonOrder.compare(left, right) == 0;
    }
}
