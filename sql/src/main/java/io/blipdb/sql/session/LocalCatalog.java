package io.blipdb.sql.session;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.ddl.edit.FormerKeyspaceLocks;
import io.blipdb.sql.session.variable.GlobalVariables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The catalog as this node has applied it. Reading it costs no barrier, so it may miss the latest schema changes. */
final class LocalCatalog {
    private final TransactionManager transactionManager;
    private final CatalogCache cache;
    private final GlobalVariables globalVariables;
    private final FormerKeyspaceLocks formerKeyspaceLocks;
    private volatile @Nullable Catalog latestCatalog;

    LocalCatalog(TransactionManager transactionManager, CatalogCache cache, GlobalVariables globalVariables) {
        this.globalVariables = globalVariables;
        this.transactionManager = transactionManager;
        this.cache = cache;
        this.formerKeyspaceLocks = new FormerKeyspaceLocks(transactionManager);
    }

    /** Returns what a statement has to await before all locks are in the keyspaces of the catalog's indexes, or null. */
    @Nullable
    CompletableFuture<?> moveFormerLocks() {
        // Without a quorum a statement locks and changes nothing, and must not wait.
        return transactionManager.isPrimary() ? formerKeyspaceLocks.moveLocks() : null;
    }

    /** Without {@code canBlock}, throws {@link WouldBlockException} if a new version has to be loaded. */
    Catalog getLatest(boolean canBlock) {
        Catalog catalog = latestCatalog;
        if (catalog == null || catalog.getVersion() != transactionManager.getLocalCatalogVersion()) {
            if (!canBlock) {
                throw new WouldBlockException();
            }
            catalog = loadLatest();
        }
        return catalog;
    }

    /** Returns the last result of {@link #getLatest}, which may be outdated, without blocking. */
    @Nullable
    Catalog findLastLoaded() {
        return latestCatalog;
    }

    Catalog getAtSnapshot(Transaction transaction) {
        return cache.getCatalog(transaction);
    }

    /** Returns a future that completes on {@code executor} once the catalog has every change committed before now. */
    CompletableFuture<?> refresh(Executor executor) {
        Transaction barrier = transactionManager.begin(IsolationLevel.READ_COMMITTED, executor);
        return barrier.getStatementControl().beginStatement().whenComplete((_, _) -> barrier.close());
    }

    /** Every session needs a new version at the same time. The monitor makes one of them load it. */
    private synchronized Catalog loadLatest() {
        Catalog catalog = cache.getLocalCatalog();
        globalVariables.applyCatalog(catalog);
        latestCatalog = catalog;
        return catalog;
    }
}
