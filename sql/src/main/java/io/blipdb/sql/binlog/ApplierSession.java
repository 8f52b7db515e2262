package io.blipdb.sql.binlog;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.rowevent.RowEvent;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** A session without a client. Its methods block, and throw a SqlException or a TransactionException. */
public interface ApplierSession extends AutoCloseable {
    /** Runs inside the transaction in which a statement changes the catalog. */
    interface DefinitionListener {
        void onDefinition(Transaction transaction, Catalog originalCatalog, Set<QualifiedName> changedTables);
    }

    /** Commits {@code events} in one transaction with the writes of {@code bookkeeping}, which precedes them and may run repeatedly. */
    void applyRows(List<RowEvent> events, BiConsumer<Transaction, Catalog> bookkeeping);

    /** Selects MariaDB's meaning for the statements whose effect there has no syntax here. */
    void setSourceMariaDb(boolean isMariaDb);

    void executeText(String sql, DefinitionListener listener);

    /** Returns the catalog after a read barrier. */
    Catalog readCatalog();

    /** Also interrupts {@link #executeText}. */
    @Override
    void close();
}
