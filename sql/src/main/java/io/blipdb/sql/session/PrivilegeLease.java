package io.blipdb.sql.session;

import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.ddl.edit.CatalogPropagation;
import io.blipdb.sql.session.plan.Plan;

/**
 * Lets the later statements of a session's transactions check privileges and table locks in the local catalog, without a read
 * barrier. That is correct while the node is in the view, because {@link CatalogPropagation} waits for it. Reads rely on the
 * {@link ViewLease} for that, and so on a clock. Writes do not: their commit detects a departure from the view.
 */
final class PrivilegeLease {
    private static final int NO_TRANSACTION = -1;

    private final Session session;
    private final TransactionManager transactionManager;

    /** The latest transaction that has written in a later statement. The other fields date from its first such write. */
    private int transactionNumber = NO_TRANSACTION;

    private long primaryLossCount;
    private long catalogVersion;

    PrivilegeLease(Session session, TransactionManager transactionManager) {
        this.session = session;
        this.transactionManager = transactionManager;
    }

    /**
     * A node without a quorum must not answer, even from an old snapshot. The holder of a named lock or a table lock must not read
     * once the other nodes may have released that lock.
     */
    boolean coversStatement(Plan plan) {
        return !plan.needsLatestCommits()
                && transactionManager.hasQuorumLease()
                && session.getEngine().getViewLease().coversStatement()
                && !session.holdsSessionLocks();
    }

    /** Accompanies the first statement of a transaction, whose lock request may replace the barrier that would renew the lease. */
    void startRenewals() {
        var _ = transactionManager.hasQuorumLease();
    }

    /** Precedes the check of the privileges of a write that has had no read barrier. */
    void recordWrite() {
        int number = session.getState().getTransaction().getNumber();
        if (transactionNumber != number) {
            transactionNumber = number;
            primaryLossCount = transactionManager.getPrimaryLossCount();
            catalogVersion = transactionManager.getLocalCatalogVersion();
        }
    }

    /**
     * Throws CONFLICT, after which a replay checks the privileges again, if a change may have returned without this node. A
     * departure that the node has not noticed yet fails the commit itself.
     */
    void checkCommit() {
        if (transactionNumber == session.getState().getTransaction().getNumber()
                && primaryLossCount != transactionManager.getPrimaryLossCount()
                && CatalogPropagation.mayHaveChangedPrivileges(transactionManager, catalogVersion)) {
            throw new TransactionException(
                    TransactionException.Reason.CONFLICT,
                    "Privileges have changed while the node was outside the view",
                    Keys.CATALOG_KEYSPACE_ID);
        }
    }
}
