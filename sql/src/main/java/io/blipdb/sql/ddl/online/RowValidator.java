package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.ColumnChanges;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Checks a row of the target definition against the constraints that the old definition did not guarantee. */
final class RowValidator {
    private final BitSet notNullPositions = new BitSet();
    private final Map<CheckConstraint, Expression> violationsByCheck = new LinkedHashMap<>();
    private final List<PendingForeignKey> foreignKeys;
    private final ValueComparison comparison;
    private final EvaluationContext context;
    private final long columnMask;
    private final Table source;
    private final Table target;

    RowValidator(
            Table source,
            Table target,
            boolean rebuilds,
            List<PendingForeignKey> foreignKeys,
            EvaluationContext context) {
        SchemaChange change = requireNonNull(source.getPendingChange());
        boolean isMigration = change.isMigration();
        this.comparison = new ValueComparison(source, target, change);
        this.source = source;
        this.target = target;
        this.foreignKeys = foreignKeys;
        this.context = context;
        List<Integer> nullableSlots = source.getColumns().stream()
                .filter(Column::nullable)
                .map(Column::slot)
                .toList();
        for (int position = 0; position < target.getColumns().size(); position++) {
            Column column = target.getColumns().get(position);
            notNullPositions.set(
                    position,
                    !column.nullable()
                            && ((rebuilds && (!isMigration || column.isGenerated()))
                                    || nullableSlots.contains(column.slot())));
        }
        BitSet readPositions = (BitSet) notNullPositions.clone();
        ColumnChanges changes = new ColumnChanges(source, target.getColumns());
        for (CheckConstraint check : target.getChecks()) {
            boolean canFail = !isMigration
                    && (rebuilds || !source.getChecks().contains(check) || !changes.keepsResult(check.expression()));
            if (check.enforced() && canFail) {
                violationsByCheck.put(
                        check, TableExpressions.bindOrDeferError("NOT (" + check.expression() + "\n)", target));
                TableExpressions.findColumnNames(check.expression())
                        .forEach(name -> readPositions.set(target.findColumnPosition(name)));
            }
        }
        foreignKeys.forEach(key -> key.getChildPositions().forEach(readPositions::set));
        this.columnMask = (comparison.isEmpty() ? 0 : ColumnMask.ALL)
                | target.getLayout().getColumnMask(readPositions)
                | (violationsByCheck.isEmpty() ? 0 : ColumnMask.EXISTENCE);
    }

    /** Returns the {@link ColumnMask} that validation depends on, or 0 if there is nothing to validate. */
    long getColumnMask() {
        return columnMask;
    }

    List<PendingForeignKey> getForeignKeys() {
        return foreignKeys;
    }

    /** Validates a row that the change's own scan has found. */
    void validateStoredRow(Transaction transaction, @Nullable Object[] row) {
        findNullPosition(row).ifPresent(position -> {
            throw NullValues.createError(source, target, target.getColumns().get(position));
        });
        validateRow(transaction, row, true);
    }

    void validateRow(Transaction transaction, @Nullable Object[] row, boolean checksForeignKeys) {
        if (findNullPosition(row).isPresent()) {
            throw new SqlException(ErrorCode.INVALID_USE_OF_NULL);
        }
        violationsByCheck.forEach((check, violation) -> {
            if (violation.isTrue(row, context)) {
                throw check.createViolation();
            }
        });
        if (checksForeignKeys) {
            foreignKeys.forEach(key -> key.checkParentExists(transaction, row));
        }
        comparison.verifyRow(row);
    }

    private OptionalInt findNullPosition(@Nullable Object[] row) {
        return notNullPositions.stream()
                .filter(position -> row[position] == null)
                .findFirst();
    }
}
