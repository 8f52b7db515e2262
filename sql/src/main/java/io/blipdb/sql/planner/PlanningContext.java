package io.blipdb.sql.planner;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.metadata.VirtualTable;
import org.jspecify.annotations.Nullable;

/** What the planning of one statement depends on. The session provides one per planned statement. */
public interface PlanningContext extends BindingContext {
    Catalog getCatalog();

    @Nullable
    String getDefaultDatabase();

    /** Returns the source of size estimates. */
    TransactionManager getTransactionManager();

    /** Returns whether {@code sql_mode} contains the flag {@code name}. The plan is valid only while that holds. */
    boolean hasSqlMode(String name);

    /** Returns the system table with this name, or null if there is none. */
    @Nullable
    VirtualTable findVirtualTable(String databaseName, String tableName);

    /** Records a privilege that the session checks before each execution of the plan. */
    void requirePrivilege(RequiredPrivilege privilege);

    /** Records that the statement reads the table or view whose definition is stored under {@code descriptorKey}. */
    default void recordDescriptorRead(byte[] descriptorKey) {}

    /** Reports that the statement reads or writes {@code table}. */
    default void recordTableUse(QualifiedName table) {}
}
