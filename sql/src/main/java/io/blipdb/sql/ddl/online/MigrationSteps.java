package io.blipdb.sql.ddl.online;

import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.table.FunctionalKeyParts;
import io.blipdb.sql.error.SqlException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next schema change of the migration of {@code table}. The first rebuilds the keys of release 0.1.0. The
 * second verifies generated values, checks and foreign keys, and only reads unless a virtual value has been found to differ.
 */
record MigrationSteps(Table table, Catalog catalog) {
    /** Returns whether a foreign key cannot be verified before the keys of its parent are rebuilt. */
    boolean awaitsParent() {
        return !OutdatedValues.hasOutdatedKeys(table)
                && listUnverifiedKeys().stream()
                        .anyMatch(key -> key.parent() != null
                                && OutdatedValues.hasOutdatedKeys(key.parent().table()));
    }

    /** Returns the indexes that the next change fills again. */
    List<Index> listRebuiltIndexes() {
        if (OutdatedValues.hasOutdatedKeys(table)) {
            return table.getIndexes().stream()
                    .filter(index -> OutdatedValues.hasOutdatedKeys(table, index))
                    .toList();
        }
        MigrationFailure failure = table.getDefinition().migrationFailure();
        return (failure != null && failure.hasOutdatedVirtualValue())
                        || !deriveColumns().equals(table.getColumns())
                ? table.getIndexes()
                : List.of();
    }

    /** Throws the error of the first expression that this release refuses. Rebuilding keys needs none of them. */
    void checkExpressions() {
        if (OutdatedValues.hasOutdatedKeys(table)) {
            return;
        }
        for (Column column : table.getColumns()) {
            checkExpression(column.source().expression());
        }
        table.getChecks().stream().map(CheckConstraint::expression).forEach(this::checkExpression);
    }

    private void checkExpression(@Nullable String text) {
        SqlException refusal = text == null ? null : OutdatedValues.findBindingError(text, table);
        if (text != null && refusal != null) {
            throw TableExpressions.createRefusal(text, refusal);
        }
    }

    SchemaChange createChange(IntSupplier idAllocator, long epochMillis) {
        List<Index> rebuiltIndexes = listRebuiltIndexes();
        TableDefinition target = table.getDefinition()
                .withCurrentKeys(table.getIndexes().stream()
                        .map(index ->
                                rebuiltIndexes.contains(index) ? index.withKeyspaceId(idAllocator.getAsInt()) : index)
                        .toList());
        boolean verifiesRules = !OutdatedValues.hasOutdatedKeys(table);
        List<String> validatedKeys = listUnverifiedKeys().stream()
                .filter(key -> verifiesRules && key.parent() != null)
                .map(key -> key.definition().name())
                .toList();
        int changeId = idAllocator.getAsInt();
        return new SchemaChange(
                changeId,
                verifiesRules ? target.withColumns(deriveColumns()).withRulesVersion(RulesVersion.CURRENT) : target,
                table.getQualifiedName(),
                ZoneOffset.UTC.getId(),
                epochMillis,
                validatedKeys,
                false,
                changeId,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private List<ResolvedForeignKey> listUnverifiedKeys() {
        return catalog.getOutgoingForeignKeys(table).stream()
                .filter(key -> OutdatedValues.mayHaveOrphans(table, key.definition()))
                .toList();
    }

    private List<Column> deriveColumns() {
        return table.getColumns().stream()
                .map(column -> column.isHidden() && OutdatedValues.isUnverified(column, table)
                        ? FunctionalKeyParts.widenColumn(column, table.getColumns())
                        : column)
                .toList();
    }
}
