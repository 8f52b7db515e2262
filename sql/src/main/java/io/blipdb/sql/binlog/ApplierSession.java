package io.blipdb.sql.binlog;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import java.util.Set;

/** A session without a client. Its methods block, and throw a SqlException or a TransactionException. */
public interface ApplierSession extends AutoCloseable {
    /** Runs inside the transaction in which a statement changes the catalog. */
    interface DefinitionListener {
        void onDefinition(Transaction transaction, Catalog originalCatalog, Set<QualifiedName> changedTables);
    }

    void applyRows(SourceRows rows);

    /**
     * Executes the CREATE TABLE in {@code sql}, which commits together with {@code rows}. They are not applied if IF NOT
     * EXISTS skips it.
     */
    void createTable(String sql, SourceRows rows, DefinitionListener listener);

    /** Selects MariaDB's meaning for the statements whose effect there has no syntax here. */
    void setSourceMariaDb(boolean isMariaDb);

    void executeText(String sql, DefinitionListener listener);

    /** Returns the catalog after a read barrier. */
    Catalog readCatalog();

    /** Also interrupts {@link #executeText}. */
    @Override
    void close();
}
