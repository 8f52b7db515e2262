package io.blipdb.sql.ddl.edit;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogKeys;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Makes a change of privileges or of table locks wait for all nodes, because they check logins, and the later statements of a
 * transaction, against their local catalogs.
 */
public final class CatalogPropagation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private CatalogPropagation() {}

    /** Returns false only if the local catalog has the privileges that it had at {@code catalogVersion}. */
    public static boolean mayHaveChangedPrivileges(TransactionManager manager, long catalogVersion) {
        List<byte[]> keys = manager.findChangedCatalogKeys(catalogVersion, manager.getLocalCatalogVersion());
        return keys == null || keys.stream().anyMatch(CatalogKeys::affectsPrivileges);
    }

    /** Waits for the members to apply the local catalog. Returns false as soon as {@code sleeper} does. */
    public static boolean tryAwaitMembers(TransactionManager manager, Predicate<Duration> sleeper) {
        long seqno = manager.getLocalCatalogVersion();
        manager.requestApplyConfirmations(seqno);
        while (!manager.isAppliedByView(seqno)) {
            if (!sleeper.test(POLL_INTERVAL)) {
                return false;
            }
        }
        return true;
    }
}
