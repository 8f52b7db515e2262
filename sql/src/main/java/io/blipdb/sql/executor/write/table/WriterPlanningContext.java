package io.blipdb.sql.executor.write.table;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.routine.CompiledProgram;
import org.jspecify.annotations.Nullable;

/** The part of a statement's planning context that the creation of a {@link TableWriter} depends on. */
public interface WriterPlanningContext {
    Catalog getCatalog();

    TransactionManager getTransactionManager();

    /** Records a privilege that the session checks before each execution of the plan. */
    void requirePrivilege(RequiredPrivilege privilege);

    /** Reports that the statement reads the permanent {@code table}, or if {@code exclusive} that it writes it or reads it FOR UPDATE. */
    default void recordTableUse(QualifiedName table, boolean exclusive) {}

    /** Returns the listener for writes of {@code table}, or null if no pending schema change needs one. */
    @Nullable
    RowChangeListener createRowChangeListener(Table table);

    /** Records that the statement can run {@code program}. */
    default void recordProgramUse(CompiledProgram program) {}

    /** Returns whether {@link #recordProgramUse} has been called. */
    default boolean usesPrograms() {
        return false;
    }

    /** Records a table that the statement writes through a foreign key. */
    default void recordCascade(QualifiedName table) {
        recordTableUse(table, true);
    }
}
