package io.blipdb.sql.function.json;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.json.JsonPath;
import io.blipdb.sql.type.json.JsonPathParser;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** One evaluation of JSON_SEARCH. The paths of a document can be far larger than it, so only those of matches are kept. */
final class StringPathSearch {
    private final Predicate<String> matcher;
    private final boolean findsAll;
    private final Object producer;
    private final EvaluationContext context;
    private final StringBuilder currentPath = new StringBuilder("$");
    private final Set<String> foundPaths = new LinkedHashSet<>();
    private long foundBytes;

    /** The result is charged to {@code context} under the identity of {@code producer}. */
    StringPathSearch(Predicate<String> matcher, boolean findsAll, Object producer, EvaluationContext context) {
        this.matcher = matcher;
        this.findsAll = findsAll;
        this.producer = producer;
        this.context = context;
    }

    /** Returns the paths of the matching strings at or below the values that {@code rootPaths} select in {@code document}. */
    List<JsonValue> findPaths(JsonValue document, List<JsonPath> rootPaths) {
        Set<JsonValue> roots = Sets.newIdentityHashSet();
        rootPaths.stream()
                .filter(path -> !path.countsFromEnd())
                .forEach(path -> roots.addAll(path.selectWithoutWrapping(document, context)));
        searchValue(document, roots::contains);
        // MySQL repeats such a path as it is written.
        for (JsonPath path : Iterables.filter(rootPaths, JsonPath::countsFromEnd)) {
            setCurrentPath(path);
            path.selectWithoutWrapping(document, context).forEach(root -> searchValue(root, _ -> true));
        }
        return foundPaths.stream().<JsonValue>map(JsonValue.Text::new).toList();
    }

    private void setCurrentPath(JsonPath path) {
        currentPath.setLength(1);
        for (JsonPath.Step step : path.steps()) {
            if (step instanceof JsonPath.Element(int index)) {
                currentPath.append(
                        index >= 0 ? "[" + index + "]" : index == -1 ? "[last]" : "[last" + (index + 1) + "]");
            } else if (step instanceof JsonPath.Member(String key) && key != null) {
                currentPath.append('.').append(JsonPathParser.formatKey(key));
            }
        }
    }

    /** Searches the strings at or below the values that {@code isSelected} accepts. */
    private void searchValue(JsonValue value, Predicate<JsonValue> isSelected) {
        if (!findsAll && !foundPaths.isEmpty()) {
            return;
        }
        context.countComparisons(1);
        Predicate<JsonValue> isChildSelected = isSelected.test(value) ? _ -> true : isSelected;
        int pathLength = currentPath.length();
        if (value instanceof JsonValue.Text text && isSelected.test(value) && matcher.test(text.value())) {
            recordMatch();
        } else if (value instanceof JsonValue.Mapping object) {
            for (Map.Entry<String, JsonValue> member : object.members().entrySet()) {
                context.countComparisons(member.getKey().length());
                currentPath.append('.').append(JsonPathParser.formatKey(member.getKey()));
                searchValue(member.getValue(), isChildSelected);
                currentPath.setLength(pathLength);
            }
        } else if (value instanceof JsonValue.Array array) {
            for (int index = 0; index < array.elements().size(); index++) {
                currentPath.append('[').append(index).append(']');
                searchValue(array.elements().get(index), isChildSelected);
                currentPath.setLength(pathLength);
            }
        }
    }

    private void recordMatch() {
        long sizeBytes = JsonValue.NODE_BYTES + currentPath.length();
        context.reserveValueMemory(producer, foundBytes + sizeBytes);
        foundBytes += foundPaths.add(currentPath.toString()) ? sizeBytes : 0;
    }
}
