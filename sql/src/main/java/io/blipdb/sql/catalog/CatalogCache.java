package io.blipdb.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Credential;
import org.jspecify.annotations.Nullable;

/** One node's decoded catalogs, by version. The usual lookup is one volatile read. Thread-safe. */
public final class CatalogCache {
    /** Older versions serve transactions whose snapshot precedes a schema change. */
    private static final int MAX_VERSION_COUNT = 16;

    private final TransactionManager transactionManager;
    private final CatalogLoader loader;
    private final Cache<Long, Catalog> catalogsByVersion =
            Caffeine.newBuilder().maximumSize(MAX_VERSION_COUNT).build();
    private volatile @Nullable Catalog newestCatalog;

    /**
     * Creates an empty cache.
     *
     * @param initialRootCredential the credential of {@code root@%} until the first account statement stores that
     *     account, so that a new cluster needs no write before its first login
     */
    public CatalogCache(TransactionManager transactionManager, Credential initialRootCredential) {
        this.transactionManager = transactionManager;
        this.loader = new CatalogLoader(transactionManager, Account.createRoot(initialRootCredential));
    }

    /**
     * Returns the catalog at the snapshot of {@code transaction}. Only a version that is not cached reads the store.
     */
    public Catalog getCatalog(Transaction transaction) {
        long version = transaction.getCatalogVersion();
        Catalog newest = newestCatalog;
        if (newest != null && newest.getVersion() == version) {
            return newest;
        }
        // Loading takes no lock: an event loop must not wait for a worker that is reading a stalled disk.
        Catalog catalog = catalogsByVersion.getIfPresent(version);
        if (catalog == null) {
            catalog = loader.loadCatalog(transaction);
            catalogsByVersion.put(version, catalog);
        }
        if (newest == null || newest.getVersion() < version) {
            newestCatalog = catalog;
        }
        return catalog;
    }

    /** Returns the catalog of the latest local snapshot, without a barrier. It may be stale. */
    public Catalog getLocalCatalog() {
        Catalog newest = newestCatalog;
        if (newest != null && newest.getVersion() == transactionManager.getLocalCatalogVersion()) {
            return newest;
        }
        try (Transaction snapshot = transactionManager.beginLocalRead()) {
            return getCatalog(snapshot);
        }
    }
}
