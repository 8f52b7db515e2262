package io.blipdb.sql.planner.query;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.ColumnPredicate;
import io.blipdb.sql.planner.optimizer.Conjunct;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fails an UPDATE or DELETE that has neither a LIMIT nor a condition on a key if {@code sql_safe_updates} is on. */
record SafeUpdateCheck(RowSource input) implements RowSource {
    /**
     * Returns whether one of {@code conjuncts} restricts the first column of an index of the base table {@code target}.
     */
    static boolean restrictsKey(List<Conjunct> conjuncts, SourceTable target) {
        return restrictsKey(conjuncts, target, requireNonNull(target.getTable()).getIndexes());
    }

    /** Like {@link #restrictsKey(List, SourceTable)}, for one of {@code indexes}. */
    static boolean restrictsKey(List<Conjunct> conjuncts, SourceTable target, List<Index> indexes) {
        List<Integer> keySlots = indexes.stream()
                .map(index -> target.getOffset() + index.parts().getFirst().columnPosition())
                .toList();
        return conjuncts.stream()
                .anyMatch(conjunct -> conjunct.restriction().alternatives().stream()
                        .allMatch(predicates -> predicates.stream()
                                .anyMatch(predicate -> keySlots.contains(predicate.slot())
                                        && !predicate.isGuard()
                                        && (predicate.dependencies() & target.getMask()) == 0
                                        && !isAlwaysTrue(predicate, target))));
    }

    private static boolean isAlwaysTrue(ColumnPredicate predicate, SourceTable target) {
        return predicate.condition() instanceof IntervalCondition interval
                && interval.rejectsOnlyNull()
                && !new TableColumn(target, predicate.slot() - target.getOffset())
                        .getDescription()
                        .nullable();
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        if (Long.valueOf(1)
                .equals(context.getSession()
                        .getSystemVariable(VariableScope.SESSION, "sql_safe_updates")
                        .value())) {
            throw new SqlException(ErrorCode.UPDATE_WITHOUT_KEY_IN_SAFE_MODE);
        }
        return input.produceRows(frame, context, consumer);
    }
}
