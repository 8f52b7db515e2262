package io.blipdb.sql.ddl.edit;

import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogCache;
import java.util.function.Function;

/** Executes changes of the catalog. Thread-safe. */
public record CatalogTransactions(TransactionManager manager, CatalogCache cache) {
    /** Every member holds the whole catalog in its heap, both encoded and decoded. */
    private static final int HEAP_BYTES_PER_CATALOG_BYTE = 3;

    /**
     * Executes {@code body} on the current catalog and commits its changes. It is repeated after a conflict.
     *
     * @throws PendingChangeException if it affects a table that has a pending change
     */
    public <T> T executeEdit(Function<CatalogEditor, T> body) {
        return manager.executeBlocking(transaction -> {
            CatalogEditor editor =
                    new CatalogEditor(transaction, cache.getCatalog(transaction), manager.hasReachedVersion3());
            T result = body.apply(editor);
            editor.writeChanges();
            editor.checkGrowth(
                    new HeapBudget(manager.getSmallestHeapBytes()).getCatalogBytes() / HEAP_BYTES_PER_CATALOG_BYTE);
            return result;
        });
    }
}
