package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.StoredValues;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the values that a change keeps with their expressions. The SQL mode of a row's writer is unknown, so the row
 * passes if a non-strict session could have written it, with or without the modes that forbid zero dates.
 */
final class ValueComparison {
    /** A condition that rows must satisfy. */
    @FunctionalInterface
    private interface RowTest {
        boolean accepts(@Nullable Object[] row, EvaluationContext context);
    }

    private record Rule(String expression, RowTest test, Supplier<SqlException> errorFactory) {
        boolean accepts(@Nullable Object[] row, EvaluationContext context) {
            try {
                return test.accepts(row, context);
            } catch (SqlException error) {
                throw SqlException.withMessage(
                        error.getCode(),
                        "The expression %s fails for a row: %s".formatted(expression, error.getMessage()));
            }
        }
    }

    /** Stores what a session without strict mode would. */
    static final class LenientContext extends BudgetedContext {
        LenientContext(SchemaChange change, Set<String> sqlModes) {
            super(ZoneId.of(change.timeZoneId()), Instant.ofEpochMilli(change.startEpochMillis()), sqlModes::contains);
        }

        @Override
        public boolean isStrict() {
            return false;
        }

        @Override
        public boolean canStorePartialDates() {
            return true;
        }
    }

    static final Set<String> ZERO_DATE_MODES = Set.of("NO_ZERO_DATE", "NO_ZERO_IN_DATE");

    private final Table target;
    private final List<EvaluationContext> contexts;
    private final List<Rule> rules = new ArrayList<>();

    ValueComparison(Table source, Table target, SchemaChange change) {
        this.target = target;
        this.contexts = List.of(new LenientContext(change, ZERO_DATE_MODES), new LenientContext(change, Set.of()));
        if (change.verifiesRules()) {
            addMigrationRules(source);
        } else if (change.generatedValues() == SchemaChange.GeneratedValues.COMPARE) {
            for (Column column : SessionDependencies.listStoredColumns(target)) {
                addColumn(
                        column,
                        () -> SqlException.unsupported(
                                ("keeping values of column '%s' that a table copy in this session's time zone would change;"
                                                + " set time_zone to that of their writers, or drop the column and add it again")
                                        .formatted(column.name())));
            }
        }
    }

    private void addMigrationRules(Table source) {
        for (Column column : target.getColumns()) {
            if (OutdatedValues.isUnverified(column, source)) {
                addColumn(column, () -> createMismatchError(column));
            }
        }
        for (CheckConstraint check : target.getChecks()) {
            if (check.enforced() && !SessionDependencies.dependsOnSession(check.expression(), target)) {
                Expression violation = TableExpressions.bindOrDeferError("NOT (" + check.expression() + "\n)", target);
                rules.add(new Rule(
                        check.expression(), (row, context) -> !violation.isTrue(row, context), check::createViolation));
            }
        }
    }

    private static SqlException createMismatchError(Column column) {
        return new SqlException(
                column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL
                        ? ErrorCode.INDEX_CORRUPT
                        : ErrorCode.TABLE_NEEDS_REBUILD,
                column.name());
    }

    private void addColumn(Column column, Supplier<SqlException> errorFactory) {
        int position = target.getColumns().indexOf(column);
        Expression expression = TableExpressions.bindOrDeferError(column, target);
        var assigner = new ColumnAssigner(column.name(), column.type());
        RowTest test = (row, context) -> {
            Object value = assigner.assign(expression.evaluate(row, context), expression.type(), 1, context);
            if (value == null && !column.nullable()) {
                value = Values.getImplicitDefault(column.type());
            }
            return Arrays.equals(
                    StoredValues.encodeValue(column.type(), value),
                    StoredValues.encodeValue(column.type(), row[position]));
        };
        rules.add(new Rule(requireNonNull(column.source().expression()), test, errorFactory));
    }

    boolean isEmpty() {
        return rules.isEmpty();
    }

    void verifyRow(@Nullable Object[] row) {
        for (Rule rule : rules) {
            if (contexts.stream().noneMatch(context -> rule.accepts(row, context))) {
                throw rule.errorFactory().get();
            }
        }
    }
}
