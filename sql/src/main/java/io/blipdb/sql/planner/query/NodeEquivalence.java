package io.blipdb.sql.planner.query;

import com.google.common.collect.Iterables;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether two expressions of a query block are the same, however they spell and qualify their columns. */
record NodeEquivalence(BlockScope scope, boolean ignoresIntroducers) {
    NodeEquivalence(BlockScope scope) {
        this(scope, false);
    }

    /** Returns the index of the first of {@code candidates} that is equivalent to {@code node}, or -1. */
    int findIndex(List<? extends ExpressionNode> candidates, ExpressionNode node) {
        return Iterables.indexOf(candidates, candidate -> areEquivalent(candidate, node));
    }

    /** Compares two parts of a syntax tree. All its nodes are records, so reflection covers every kind of node. */
    boolean areEquivalent(@Nullable Object left, @Nullable Object right) {
        StepCounter.countStep();
        if (left instanceof ExpressionNode.ColumnReference first
                && right instanceof ExpressionNode.ColumnReference second) {
            if (!first.name().equalsIgnoreCase(second.name())) {
                return false;
            }
            List<TableColumn> columns = scope.findMatches(first);
            return columns.isEmpty() ? first.equals(second) : columns.equals(scope.findMatches(second));
        }
        if (ignoresIntroducers && left instanceof ExpressionNode.IntroducedLiteral introduced) {
            return areEquivalent(introduced.literal(), right);
        }
        if (ignoresIntroducers && right instanceof ExpressionNode.IntroducedLiteral introduced) {
            return areEquivalent(left, introduced.literal());
        }
        if (left instanceof List<?> first && right instanceof List<?> second) {
            return first.size() == second.size()
                    && IntStream.range(0, first.size())
                            .allMatch(index -> areEquivalent(first.get(index), second.get(index)));
        }
        if (left instanceof Record
                && !(left instanceof Query)
                && right != null
                && left.getClass() == right.getClass()) {
            for (RecordComponent component : left.getClass().getRecordComponents()) {
                if (!areEquivalent(readComponent(component, left), readComponent(component, right))) {
                    return false;
                }
            }
            return true;
        }
        return Objects.equals(left, right);
    }

    private static @Nullable Object readComponent(RecordComponent component, Object node) {
        try {
            return component.getAccessor().invoke(node);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("Cannot read the syntax tree component " + component, error);
        }
    }
}
