package io.blipdb.sql.type.json;

import com.google.common.collect.Iterables;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A JSON path such as {@code $.seats[0].row}, which selects or changes parts of a document. */
public record JsonPath(List<Step> steps) {
    /** One step from a value to some of its children. */
    public sealed interface Step {}

    /** {@code .key}, or {@code .*} if {@code key} is null. */
    public record Member(@Nullable String key) implements Step {}

    /** {@code [index]}. A negative index counts from the end: {@code last} is -1. */
    public record Element(int index) implements Step {
        public int resolveIndex(int size) {
            return index < 0 ? size + index : index;
        }
    }

    /** {@code [first to last]}, or {@code [*]}, which unlike a range does not treat a scalar as an array of one. */
    record Range(Element first, Element last, boolean isWildcard) implements Step {}

    /** {@code **}: the value and all its descendants. */
    record Descendants() implements Step {}

    /** Returns whether the path can select more than one value. */
    public boolean hasWildcard() {
        return !Iterables.all(
                steps, step -> step instanceof Element || (step instanceof Member member && member.key() != null));
    }

    /** Returns whether the path selects at most one value, and uses {@code last} for that. */
    public boolean countsFromEnd() {
        return !hasWildcard() && Iterables.any(steps, step -> step instanceof Element(int index) && index < 0);
    }

    public JsonPath getParent() {
        return new JsonPath(steps.subList(0, steps.size() - 1));
    }

    /** Returns the values that the path selects. An array step treats any other value as an array of one. */
    public List<JsonValue> selectValues(JsonValue document, ConversionContext context) {
        return selectValues(document, true, context);
    }

    /** Returns the values that the path selects if its array steps apply only to arrays. */
    public List<JsonValue> selectWithoutWrapping(JsonValue document, ConversionContext context) {
        return selectValues(document, false, context);
    }

    private List<JsonValue> selectValues(JsonValue document, boolean wrapsValues, ConversionContext context) {
        List<JsonValue> current = List.of(document);
        boolean followsDescendants = false;
        for (Step step : steps) {
            List<JsonValue> next = new ArrayList<>(1);
            if (followsDescendants && wrapsValues && !(step instanceof Member)) {
                current = removeSelectedElements(current, step);
            }
            for (JsonValue value : current) {
                if (wrapsValues
                        || value instanceof JsonValue.Array
                        || !(step instanceof Element || step instanceof Range)) {
                    collectChildren(value, step, next);
                }
            }
            context.countComparisons(next.size());
            current = next;
            followsDescendants = step instanceof Descendants;
        }
        return current;
    }

    /**
     * Removes from {@code descendants} the values other than arrays that {@code step} selects as elements of their parent,
     * because it would select them again as arrays of one.
     */
    private static List<JsonValue> removeSelectedElements(List<JsonValue> descendants, Step step) {
        // Equal literals are one object, so occurrences are counted.
        IdentityHashMap<JsonValue, Integer> selectionCounts = new IdentityHashMap<>();
        List<JsonValue> remaining = new ArrayList<>();
        for (JsonValue value : descendants) {
            if (value instanceof JsonValue.Array) {
                List<JsonValue> elements = new ArrayList<>();
                collectChildren(value, step, elements);
                elements.forEach(element -> selectionCounts.merge(element, 1, Integer::sum));
            } else if (selectionCounts.getOrDefault(value, 0) > 0) {
                selectionCounts.merge(value, -1, Integer::sum);
                continue;
            }
            remaining.add(value);
        }
        return remaining;
    }

    /**
     * Returns {@code document} with the value at this wildcard-free path, if there is one, changed by {@code change}.
     */
    public JsonValue replaceValue(JsonValue document, UnaryOperator<JsonValue> change) {
        return replaceFrom(0, document, change);
    }

    private JsonValue replaceFrom(int stepIndex, JsonValue value, UnaryOperator<JsonValue> change) {
        if (stepIndex == steps.size()) {
            return change.apply(value);
        }
        if (steps.get(stepIndex) instanceof Member member && value instanceof JsonValue.Mapping object) {
            SortedMap<String, JsonValue> members = new TreeMap<>(object.members());
            members.computeIfPresent(member.key(), (_, child) -> replaceFrom(stepIndex + 1, child, change));
            return new JsonValue.Mapping(members);
        }
        List<JsonValue> elements = new ArrayList<>(value.asElements());
        int index = steps.get(stepIndex) instanceof Element element ? element.resolveIndex(elements.size()) : -1;
        if (index < 0 || index >= elements.size()) {
            return value;
        }
        elements.set(index, replaceFrom(stepIndex + 1, elements.get(index), change));
        return value instanceof JsonValue.Array ? new JsonValue.Array(elements) : elements.getFirst();
    }

    private static void collectChildren(JsonValue value, Step step, List<JsonValue> output) {
        switch (step) {
            case Member member -> {
                if (value instanceof JsonValue.Mapping object) {
                    if (member.key() == null) {
                        output.addAll(object.getChildren());
                    } else if (object.members().containsKey(member.key())) {
                        output.add(object.members().get(member.key()));
                    }
                }
            }
            case Element element -> collectChildren(value, new Range(element, element, false), output);
            case Range range -> {
                List<JsonValue> elements =
                        range.isWildcard() && !(value instanceof JsonValue.Array) ? List.of() : value.asElements();
                int last = Math.min(range.last().resolveIndex(elements.size()), elements.size() - 1);
                for (int i = Math.max(0, range.first().resolveIndex(elements.size())); i <= last; i++) {
                    output.add(elements.get(i));
                }
            }
            case Descendants _ -> {
                output.add(value);
                value.getChildren().forEach(child -> collectChildren(child, step, output));
            }
        }
    }
}
