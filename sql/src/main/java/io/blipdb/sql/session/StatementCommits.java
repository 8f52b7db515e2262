package io.blipdb.sql.session;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.state.SessionTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one statement: that of the open transaction, which precedes COMMIT, BEGIN and DDL, and that of autocommit,
 * which follows the execution. It knows what an error may still deny.
 */
final class StatementCommits {
    private final Session session;
    private final SessionTransaction transaction;
    private final StatementRequest request;
    private final StatementAttempt attempt;

    private boolean isPending;
    private boolean commitsPreviousWrites;
    private boolean hasCommittedPrevious;

    StatementCommits(Session session, StatementRequest request, StatementAttempt attempt) {
        this.session = session;
        this.transaction = session.getState().getTransaction();
        this.request = request;
        this.attempt = attempt;
    }

    /** Returns whether a commit has started, and either waits for its outcome or has ended the statement with a failure. */
    boolean isPending() {
        return isPending;
    }

    /** Returns whether the writes of the transaction that was open at the start of the statement have committed. */
    boolean hasCommittedPrevious() {
        return hasCommittedPrevious;
    }

    /** Returns whether the statement has nothing left to do that could fail, so that an error would deny its commit. */
    boolean hasEndedTransaction() {
        return hasCommittedPrevious && request.onlyEndsTransaction();
    }

    /** Returns null unless the statement ends the open transaction with a commit. */
    @Nullable
    CompletableFuture<?> commitBeforePlan(Plan plan) {
        boolean isBegin = plan.syntax() instanceof SessionStatement.Begin;
        if (plan.commitsFirst() && !transaction.isOpen()) {
            transaction.commitUnstarted(isBegin);
            return null;
        }
        if (isBegin) {
            transaction.keepCharacteristics();
        }
        if (needsRollbackOutcome()) {
            isPending = true;
            return transaction.rollbackWithTag(attempt::preparePrecedingCommit);
        }
        return plan.commitsFirst() ? commitPrevious() : null;
    }

    /** Like {@link #commitBeforePlan}, for a planning error that MySQL reports after the implicit commit. */
    @Nullable
    CompletableFuture<?> commitBeforeError() {
        if (transaction.isAborted()) {
            throw ConflictErrors.createMismatchError();
        }
        return transaction.isOpen() ? commitPrevious() : null;
    }

    /** Returns null unless the transaction ends with the statement. */
    @Nullable
    CompletableFuture<?> commitStatement() {
        return transaction.commitsWithStatement() ? startCommit(attempt::prepareAutocommit) : null;
    }

    /** Follows the success of a commit, and a failure after which the statement continues. */
    void endCommit() {
        hasCommittedPrevious |= isPending && commitsPreviousWrites;
        isPending = false;
    }

    private CompletableFuture<?> commitPrevious() {
        Transaction open = transaction.findTransaction();
        commitsPreviousWrites = open != null && open.hasWrites();
        return startCommit(attempt::preparePrecedingCommit);
    }

    private CompletableFuture<?> startCommit(Supplier<@Nullable CompletableFuture<@Nullable CommitTag>> tagSupplier) {
        if (request.isReplay()) {
            throw ConflictErrors.createMismatchError();
        }
        session.checkCommit();
        isPending = true;
        return transaction.commit(tagSupplier);
    }

    /**
     * Another node could repeat the statements before a ROLLBACK only with the row locks that it releases. So an empty
     * writeset releases them, and its outcome lets the router continue the request at the ROLLBACK.
     */
    private boolean needsRollbackOutcome() {
        return request.getOffset() > 0
                && request.isRollback()
                && session.getMigration().hasReportedRowLocks()
                && session.getMigration().isResumable();
    }
}
