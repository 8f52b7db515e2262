package io.blipdb.sql.ddl.edit;

import io.blipdb.replication.TransactionException;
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

    /**
     * Follows a statement that has committed. If {@code sleeper} ends the wait, the client's connection closes: an error would
     * deny the commit, and success would promise that the change is in force.
     */
    public static void awaitMembers(TransactionManager manager, Predicate<Duration> sleeper) {
        if (!tryAwaitMembers(manager, sleeper)) {
            throw new TransactionException(
                    TransactionException.Reason.OUTCOME_UNKNOWN,
                    "The statement has committed, but was interrupted before every node had applied it");
        }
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
