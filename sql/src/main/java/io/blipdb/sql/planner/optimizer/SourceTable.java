package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One use of a table, view, derived table or common table expression in a FROM clause. */
public final class SourceTable {

    private final Relation relation;
    private final long mask;
    private final long dependencies;
    private final Explanation.Block block;
    private final List<Integer> correlatedResultSlots = new ArrayList<>();
    private TableName name;
    private @Nullable UpdatableView view;
    private long precedingTables;
    private boolean outerJoined;

    /**
     * Creates the table with the zero-based {@code number} in its query block.
     *
     * @param name the alias, with the database name that may qualify it
     * @param dependencies the {@link Dependencies} of {@code relation}
     */
    public SourceTable(TableName name, Relation relation, int number, long dependencies, Explanation.Block block) {
        this.name = name;
        this.relation = relation;
        this.mask = 1L << number;
        this.dependencies = dependencies;
        this.block = block;
        this.precedingTables = dependencies & Dependencies.TABLES;
    }

    /** Gives this base table the name {@code alias}, and only the columns of {@code newView}. */
    public void presentAsView(UpdatableView newView, String alias) {
        view = newView;
        name = new TableName(newView.view().name().database(), alias);
    }

    /** Returns the view through which a statement writes this base table, or null. */
    public @Nullable UpdatableView getView() {
        return view;
    }

    public String getAlias() {
        return name.name();
    }

    public boolean matchesName(TableName qualifier) {
        String database = name.database();
        if (database != null && database.equals(Database.INFORMATION_SCHEMA)) {
            return name.name().equalsIgnoreCase(qualifier.name())
                    && (qualifier.database() == null || database.equalsIgnoreCase(qualifier.database()));
        }
        return name.name().equals(qualifier.name())
                && (qualifier.database() == null || qualifier.database().equals(database));
    }

    public @Nullable String getDatabaseName() {
        return name.database();
    }

    public Relation getRelation() {
        return relation;
    }

    /** Returns the table's bit in a set of {@link Dependencies}. */
    public long getMask() {
        return mask;
    }

    public long getDependencies() {
        return dependencies;
    }

    /** Returns the mutable list of the slots whose rows are valid for one row of the tables that this one reads. */
    public List<Integer> getCorrelatedResultSlots() {
        return correlatedResultSlots;
    }

    public Explanation.Block getBlock() {
        return block;
    }

    /** Returns the mask of the tables that the join order has to put before this one. */
    public long getPrecedingTables() {
        return precedingTables;
    }

    public void addPrecedingTables(long tableMask) {
        precedingTables |= tableMask;
    }

    /** Returns whether an outer join can make every column NULL. */
    public boolean isOuterJoined() {
        return outerJoined;
    }

    public void markOuterJoined() {
        outerJoined = true;
    }

    /** Returns the base table, or null for any other kind of relation. */
    public @Nullable Table getTable() {
        return relation instanceof StoredRelation stored ? stored.getTable() : null;
    }

    /** Returns the frame slot of the first column. The others follow it. */
    public int getOffset() {
        return relation.getColumns().getFirst().slot();
    }
}
