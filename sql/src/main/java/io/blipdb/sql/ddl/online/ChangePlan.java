package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.BudgetedContext;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.RowChangeListener;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.expression.EvaluationContext;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The work that a table's pending change requires for each row, derived from the old and new definitions. */
final class ChangePlan implements RowChangeListener {
    private final Table source;
    private final Table target;
    private final TargetWriter writer;
    private final RowValidator validator;

    ChangePlan(Table source, Catalog catalog) {
        SchemaChange change = requireNonNull(source.getPendingChange());
        // A migration must accept what a non-strict session has stored.
        EvaluationContext context = change.isMigration()
                ? new ValueComparison.LenientContext(change, ValueComparison.ZERO_DATE_MODES)
                : new BudgetedContext(
                        ZoneId.of(change.timeZoneId()),
                        Instant.ofEpochMilli(change.startEpochMillis()),
                        mode -> mode.equals(RowConverter.KEEP_ZERO_MODE) && Boolean.TRUE.equals(change.keepsZeroIds()));
        this.source = source;
        this.target = new Table(change.target());
        List<ResolvedForeignKey> keptKeys =
                change.isMigration() || change.generatedValues() == SchemaChange.GeneratedValues.REPAIR
                        ? Stream.concat(
                                        catalog.getOutgoingForeignKeys(source).stream(),
                                        catalog.getIncomingForeignKeys(source).stream())
                                .toList()
                        : List.of();
        RowConverter converter = new RowConverter(source, target, keptKeys, context);
        boolean rebuilds = converter.isRebuild();
        TargetEntries entries = new TargetEntries(target, context);
        this.writer = rebuilds
                ? new TableCopier(source, entries, converter, change.id())
                : new IndexBuilder(
                        source,
                        entries,
                        converter,
                        !change.validatedForeignKeys().isEmpty());
        List<PendingForeignKey> foreignKeys = target.getForeignKeys().stream()
                .filter(key -> change.validatedForeignKeys().contains(key.name()))
                .map(key -> new PendingForeignKey(
                        ResolvedForeignKey.resolve(key, target, catalog.findTable(key.parentName()))))
                .toList();
        this.validator = new RowValidator(source, target, rebuilds, foreignKeys, context);
    }

    Table getSource() {
        return source;
    }

    Table getTarget() {
        return target;
    }

    TargetWriter getWriter() {
        return writer;
    }

    RowValidator getValidator() {
        return validator;
    }

    /** Returns the first phase from {@code phase} on that has work to do. */
    Progress.Phase skipEmptyPhases(Progress.Phase phase) {
        return switch (phase) {
            case BACKFILL -> writer.getColumnMask() != 0 ? phase : skipEmptyPhases(Progress.Phase.VALIDATE);
            case VALIDATE -> validator.getColumnMask() != 0 ? phase : Progress.Phase.PUBLISH;
            case PUBLISH -> phase;
        };
    }

    @Override
    public void onRowChange(
            StatementContext context, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        BudgetedContext.runForStatement(context, () -> applyRowChange(context, oldRow, newRow));
    }

    private void applyRowChange(
            StatementContext context, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
        try {
            @Nullable Object[] targetRow = writer.applyWrite(context.getTransaction(), oldRow, newRow);
            // Clients write by the current rules, so a migration has nothing to verify in their rows.
            if (targetRow != null && !isMigration()) {
                validator.validateRow(context.getTransaction(), targetRow, WriteContext.checksForeignKeys(context));
            }
        } catch (SqlException violation) {
            if (!Progress.hasFailed(
                    context.getTransaction(),
                    requireNonNull(source.getPendingChange()).id())) {
                throw violation;
            }
        }
    }

    private boolean isMigration() {
        return requireNonNull(source.getPendingChange()).isMigration();
    }

    @Override
    public boolean observesColumn(int columnPosition) {
        long columnMask = writer.getColumnMask() | (isMigration() ? 0 : validator.getColumnMask());
        return (source.getColumns().get(columnPosition).getMask() & columnMask) != 0;
    }
}
