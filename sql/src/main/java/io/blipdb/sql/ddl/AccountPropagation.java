package io.blipdb.sql.ddl;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.error.ErrorCode;
import java.time.Duration;
import java.util.function.Predicate;

/** A node that is cut off verifies logins against the accounts that it has, so an account statement waits for all nodes. */
final class AccountPropagation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private AccountPropagation() {}

    /** Returns once every member of the view has applied the committed statement of {@code context}, or has been evicted. */
    static void awaitMembers(DefinitionContext context) {
        if (!tryAwaitMembers(context.transactions().manager(), context.session().getSession()::sleep)) {
            // An error would tell the client that the statement had no effect.
            context.session()
                    .addWarning(
                            ErrorCode.QUERY_INTERRUPTED,
                            "The statement has committed, but was interrupted before every node had applied it");
        }
    }

    /** Waits for the members to apply the local catalog. Returns false as soon as {@code sleeper} does. */
    static boolean tryAwaitMembers(TransactionManager manager, Predicate<Duration> sleeper) {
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
