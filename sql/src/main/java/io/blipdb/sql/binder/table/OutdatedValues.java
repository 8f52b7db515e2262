package io.blipdb.sql.binder.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.CollationVersion;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the keys and values that an earlier release has stored, and on which nothing may rely before their migration. */
public final class OutdatedValues {
    /** The collations whose keys differ at {@link CollationVersion#VERSION_1}. */
    private static final Set<Collation> CHANGED_COLLATIONS = EnumSet.of(
            Collation.UTF8MB3_GENERAL_CI,
            Collation.UTF8MB4_GENERAL_CI,
            Collation.UTF8MB3_UNICODE_CI,
            Collation.UTF8MB3_UNICODE_520_CI,
            Collation.UTF8MB4_UNICODE_CI,
            Collation.UTF8MB4_UNICODE_520_CI,
            Collation.UTF8MB4_0900_AI_CI,
            Collation.UTF8MB4_0900_AS_CS,
            Collation.UTF8MB4_0900_AS_CI);

    private OutdatedValues() {}

    public static boolean awaitsMigration(Table table) {
        RulesVersion version = table.getDefinition().rulesVersion();
        return version == RulesVersion.RELEASE_0_1
                || (version != RulesVersion.CURRENT
                        && (table.getChecks().stream().anyMatch(CheckConstraint::enforced)
                                || table.getColumns().stream()
                                        .anyMatch(column -> column.source().expression() != null
                                                && !column.source().isCurrentTimestamp(column.type()))));
    }

    /** Returns whether ALTER TABLE ... FORCE computes the generated columns of {@code table} again. */
    public static boolean needsRepair(Table table) {
        return table.getDefinition().rulesVersion().isBefore(RulesVersion.RELEASE_0_2)
                && table.getColumns().stream().anyMatch(Column::isGenerated);
    }

    /** Returns the failure of the migration of {@code table}, if that needs the operator. */
    public static @Nullable MigrationFailure findFailure(Table table) {
        MigrationFailure failure = table.getDefinition().migrationFailure();
        return failure == null || failure.isTransient() ? null : failure;
    }

    /** Returns whether the keys of {@code index} cannot be computed. A secondary entry contains the primary key. */
    public static boolean hasOutdatedKeys(Table table, Index index) {
        return table.getDefinition().collationVersion() == CollationVersion.VERSION_1
                && (index.getColumnPositions().stream()
                                .anyMatch(position -> hasChangedKeys(
                                        table.getColumns().get(position).type()))
                        || (!index.isPrimary() && hasOutdatedKeys(table, table.getPrimaryIndex())));
    }

    public static boolean hasOutdatedKeys(Table table) {
        return table.getIndexes().stream().anyMatch(index -> hasOutdatedKeys(table, index));
    }

    /** Returns whether the current rules may equate two rows in the columns of the unique {@code index}. */
    public static boolean mayHaveDuplicates(Table table, Index index) {
        return hasOutdatedKeys(table, index) || hasOutdatedColumn(table, index.getColumnPositions());
    }

    public static boolean hasOutdatedColumn(Table table, List<Integer> columnPositions) {
        return table.getDefinition().rulesVersion() != RulesVersion.CURRENT
                && columnPositions.stream()
                        .anyMatch(position -> mayBeOutdated(table.getColumns().get(position), table));
    }

    /** Returns whether a row of {@code child} may match its parent only by the collations of release 0.1.0. */
    public static boolean mayHaveOrphans(Table child, ForeignKey foreignKey) {
        return child.getDefinition().rulesVersion() == RulesVersion.RELEASE_0_1
                && foreignKey.columnNames().stream()
                        .anyMatch(name -> hasChangedKeys(child.getColumns()
                                .get(child.findColumnPosition(name))
                                .type()));
    }

    /** Returns whether the stored values of {@code column} must be presumed to differ from its expression. */
    public static boolean mayBeOutdated(Column column, Table table) {
        return isUnverified(column, table) && !StableExpressions.isStable(column, table);
    }

    /** Returns whether the migration has yet to compare {@code column}. It cannot compute a value that needs a session. */
    public static boolean isUnverified(Column column, Table table) {
        return column.isGenerated()
                && table.getDefinition().rulesVersion() != RulesVersion.CURRENT
                && !SessionDependencies.dependsOnSession(column, table);
    }

    /** Returns the error with which this release refuses the expression of {@code column}, or null. */
    public static @Nullable SqlException findBindingError(Column column, Table table) {
        return findBindingError(requireNonNull(column.source().expression()), table);
    }

    public static @Nullable SqlException findBindingError(String expression, Table table) {
        try {
            TableExpressions.bindDefinition(expression, table);
            return null;
        } catch (SqlException refusal) {
            return refusal;
        }
    }

    /** The key of an ENUM or SET value is its number. */
    static boolean hasChangedKeys(SqlType type) {
        return type.isString() && !type.hasMembers() && CHANGED_COLLATIONS.contains(type.collation());
    }
}
