package io.blipdb.sql.catalog;

import com.google.common.collect.Iterables;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A base table. Its rows are arrays in which a column's index is its position in {@link #getColumns()}. Immutable. */
public final class Table {
    private final TableDefinition definition;
    private final TableLayout layout;
    private final byte[] descriptorKey;
    private final byte[] autoIncrementKey;

    public Table(TableDefinition definition) {
        this.definition = definition;
        this.layout = new TableLayout(definition.columns(), definition.indexes());
        this.descriptorKey = CatalogKeys.encodeTableKey(definition.name());
        this.autoIncrementKey = CatalogKeys.encodeAutoIncrementKey(definition.autoIncrementId());
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    public QualifiedName getQualifiedName() {
        return definition.name();
    }

    public String getDatabaseName() {
        return definition.name().database();
    }

    public String getName() {
        return definition.name().name();
    }

    /** Returns all columns. Hidden ones follow the declared ones, and a row id is the last. */
    public List<Column> getColumns() {
        return definition.columns();
    }

    /** Returns the columns that are not hidden. */
    public List<Column> getDeclaredColumns() {
        int hiddenPosition = Iterables.indexOf(getColumns(), Column::isHidden);
        return hiddenPosition < 0 ? getColumns() : getColumns().subList(0, hiddenPosition);
    }

    /** Returns the position of the column with the case-insensitive {@code name}, or -1. */
    public int findColumnPosition(String name) {
        StepCounter.countSearch(getColumns().size());
        return Iterables.indexOf(getDeclaredColumns(), column -> column.name().equalsIgnoreCase(name));
    }

    /** Returns the positions of the declared columns of type UUID. */
    public int[] findUuidPositions() {
        return IntStream.range(0, getDeclaredColumns().size())
                .filter(position -> getColumns().get(position).type().collation() == Collation.UUID)
                .toArray();
    }

    /** Returns the position of the AUTO_INCREMENT column, or -1. */
    public int findAutoIncrementPosition() {
        return Iterables.indexOf(getColumns(), Column::isAutoIncrement);
    }

    /** Returns all indexes: the primary one, then the unique ones, then the others. */
    public List<Index> getIndexes() {
        return definition.indexes();
    }

    /** Returns the indexes without a hidden primary key. */
    public List<Index> getDeclaredIndexes() {
        return hasHiddenPrimaryKey() ? getIndexes().subList(1, getIndexes().size()) : getIndexes();
    }

    public List<Integer> listKeyspaceIds() {
        return getIndexes().stream().map(Index::keyspaceId).toList();
    }

    public Index getPrimaryIndex() {
        return getIndexes().getFirst();
    }

    public boolean isTemporary() {
        return getPrimaryIndex().keyspaceId() >= CatalogKeys.FIRST_TEMPORARY_KEYSPACE_ID;
    }

    public boolean hasHiddenPrimaryKey() {
        return getColumns().getLast().isRowId();
    }

    public List<ForeignKey> getForeignKeys() {
        return definition.foreignKeys();
    }

    public List<CheckConstraint> getChecks() {
        return definition.checks();
    }

    /** Returns the checks without the one that stands for partition definitions. */
    public List<CheckConstraint> getDeclaredChecks() {
        return getChecks().stream().filter(CheckConstraint::isDeclared).toList();
    }

    public @Nullable SchemaChange getPendingChange() {
        return definition.pendingChange();
    }

    /** Returns whether the pending change is a migration that only reads this table's own rows. */
    public boolean isBeingVerified() {
        SchemaChange change = getPendingChange();
        return change != null
                && change.verifiesRules()
                && change.validatedForeignKeys().isEmpty()
                && change.target().indexes().equals(getIndexes());
    }

    /** Returns whether a pending change, other than a verification, will replace this table. */
    public boolean isBeingReplaced() {
        return getPendingChange() != null && !isBeingVerified();
    }

    public TableLayout getLayout() {
        return layout;
    }

    /**
     * Returns the key that every writer of the table passes to {@code Transaction.requireUnchanged}. It is written by
     * each schema change of this table, or of a table that shares a foreign key with it.
     */
    public byte[] getDescriptorKey() {
        return descriptorKey;
    }

    /** Returns the key of the next unreserved AUTO_INCREMENT value: 8 big-endian bytes, or absent for 1. */
    public byte[] getAutoIncrementKey() {
        return autoIncrementKey;
    }

    public @Nullable Trigger findTrigger(String name) {
        return getDefinition().triggers().stream()
                .filter(trigger -> trigger.name().equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }
}
