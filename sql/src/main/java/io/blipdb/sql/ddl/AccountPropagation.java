package io.blipdb.sql.ddl;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.error.ErrorCode;
import java.time.Duration;

/** A node that is cut off verifies logins against the accounts that it has, so an account statement waits for all nodes. */
final class AccountPropagation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private AccountPropagation() {}

    /** Returns once every member of the view has applied the committed statement of {@code context}, or has been evicted. */
    static void awaitMembers(DefinitionContext context) {
        TransactionManager manager = context.transactions().manager();
        long seqno = manager.getLocalCatalogVersion();
        while (!manager.isAppliedByView(seqno)) {
            if (!context.session().getSession().sleep(POLL_INTERVAL)) {
                // An error would tell the client that the statement had no effect.
                context.session()
                        .addWarning(
                                ErrorCode.QUERY_INTERRUPTED,
                                "The statement has committed, but was interrupted before every node had applied it");
                return;
            }
        }
    }
}
