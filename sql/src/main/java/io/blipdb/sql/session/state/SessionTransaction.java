package io.blipdb.sql.session.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.temporary.TemporaryTables;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's SQL transaction. BEGIN only records its characteristics: the replicated {@link Transaction} starts with
 * the first statement that touches data, so BEGIN costs no read barrier.
 */
public final class SessionTransaction {
    private static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(true);

    private final TransactionManager transactionManager;
    private final Executor eventLoop;
    private final SystemVariables variables;
    private final TemporaryTables temporaryTables;
    private final NamedSavepoints savepoints = new NamedSavepoints();
    private final RoutedLockOwner lockOwner = new RoutedLockOwner();

    private @Nullable Transaction transaction;

    /** The transaction whose commit has started, until the statement ends. */
    private @Nullable Transaction committed;

    /** The transaction whose commit waits for its tag. */
    private @Nullable Transaction awaitingTag;

    /** Holds the locks of a transaction that is being replayed, until its first statement. */
    private @Nullable Transaction retry;

    private boolean hasSnapshot;

    /** Whether {@code transaction} began with the row locks of an execution that had a conflict. */
    private boolean hasInheritedLocks;

    private boolean isInFirstStatement;
    private CompletableFuture<?> lockRelease = COMPLETED;
    private boolean isExplicit;
    private boolean isAborted;

    /** Whether {@link #characteristics} are those of {@link #beginLockSnapshot}, which the client has not chosen. */
    private boolean isLockSnapshot;

    private boolean isCommitRequested;
    private boolean isAutocommitForced;
    private boolean keepsNextCharacteristics;
    private int number;

    private @Nullable TransactionCharacteristics characteristics;
    private @Nullable TransactionCharacteristics nextCharacteristics;

    private @Nullable TransactionCharacteristics endedCharacteristics;

    SessionTransaction(
            TransactionManager transactionManager,
            Executor eventLoop,
            SystemVariables variables,
            TemporaryTables temporaryTables) {
        this.temporaryTables = temporaryTables;
        this.transactionManager = transactionManager;
        this.eventLoop = eventLoop;
        this.variables = variables;
    }

    public boolean isOpen() {
        return isExplicit || transaction != null;
    }

    /** Unlike {@link #isOpen}, this counts the savepoints that precede the first statement that touches data. */
    public boolean hasState() {
        return isOpen() || (!savepoints.isEmpty() && !isAutocommitted());
    }

    /** Returns a number that changes whenever a transaction ends. */
    public int getNumber() {
        return number;
    }

    /** Returns whether BEGIN has started the transaction. */
    public boolean isExplicit() {
        return isExplicit;
    }

    public boolean isAborted() {
        return isAborted;
    }

    /** Rolls back between statements. The transaction appears open until the client has been told. */
    public void abort() {
        TransactionCharacteristics abortedCharacteristics = getCharacteristics();
        rollback();
        begin(abortedCharacteristics);
        isAborted = true;
    }

    /** Like {@link #rollback}, but a transaction that outlasts its statements becomes aborted. */
    public void abortIfOpen() {
        if (hasState() && !isAutocommitted()) {
            abort();
        } else {
            rollback();
        }
    }

    /** Throws error 1213 if the transaction is aborted. It stays so until its rollback. */
    public void checkNotAborted() {
        if (isAborted) {
            throw SqlException.withMessage(
                    ErrorCode.LOCK_DEADLOCK,
                    ErrorCode.LOCK_DEADLOCK.formatMessage()
                            + " (the transaction could not continue after a fault of its node)");
        }
    }

    public RoutedLockOwner getLockOwner() {
        return lockOwner;
    }

    /** A copy runs beside the session that it may replace. It takes no lock, which would take over that one's locks. */
    public void setCopy(boolean isCopy) {
        if (lockOwner.isCopy() && !isCopy && transaction != null) {
            transaction.getLockOwnership().setCopy(false);
        }
        lockOwner.setCopy(isCopy);
    }

    /** Takes over the locks of the original of a former copy. With {@code isRequired}, their loss is LOCK_LOST. */
    public CompletableFuture<?> takeOverLocks(boolean isRequired) {
        if (transaction == null) {
            lockOwner.setTakeoverPending(isRequired);
            return COMPLETED;
        }
        CompletableFuture<?> takeover = isRequired
                ? transaction.getLockOwnership().takeOverLocks()
                : transaction.getLockOwnership().adoptLocks();
        return takeover == null ? COMPLETED : takeover;
    }

    /** Returns whether the client has been granted row locks, which must last until the transaction ends. */
    public boolean holdsRowLocks() {
        return transaction != null && transaction.getLockOwnership().holdsAcknowledgedLocks();
    }

    /** Like {@link #holdsRowLocks}, but includes the weak locks that are still to be granted. */
    public boolean reliesOnRowLocks() {
        // In this order, since a grant may arrive in between.
        return (transaction != null && transaction.getLockOwnership().awaitsWeakLocks()) || holdsRowLocks();
    }

    NamedSavepoints getSavepoints() {
        return savepoints;
    }

    @Nullable
    TransactionCharacteristics findBegunCharacteristics() {
        return isExplicit ? characteristics : null;
    }

    @Nullable
    TransactionCharacteristics findNextCharacteristics() {
        return nextCharacteristics;
    }

    @Nullable
    TransactionCharacteristics findEndedCharacteristics() {
        return endedCharacteristics;
    }

    void restoreStatus(SessionStatus status) {
        rollback();
        characteristics = status.begunCharacteristics();
        isExplicit = characteristics != null;
        isAborted = status.aborted();
        lockOwner.setOwnerId(status.lockOwnerId());
        nextCharacteristics = status.nextCharacteristics();
        endedCharacteristics = status.endedCharacteristics();
    }

    public boolean hasSnapshot() {
        return hasSnapshot;
    }

    /** Returns whether the current statement is the one that has taken the snapshot. */
    public boolean isInFirstStatement() {
        return isInFirstStatement;
    }

    /** Returns whether the transaction ends with the current statement. */
    public boolean isAutocommitted() {
        return !isExplicit && (variables.isAutocommitEnabled() || isAutocommitForced);
    }

    /** Makes statements commit although {@code autocommit} is off, for a part of a CALL that contains its whole transactions. */
    public void setAutocommitForced(boolean isForced) {
        isAutocommitForced = isForced;
    }

    public TransactionCharacteristics getCharacteristics() {
        TransactionCharacteristics chosen = isOpen() ? characteristics : nextCharacteristics;
        return chosen != null ? chosen : variables.getStatementSettings().characteristics();
    }

    /** Like {@link #getCharacteristics}, but ignores those of {@link #beginLockSnapshot}. */
    public TransactionCharacteristics getClientCharacteristics() {
        return isLockSnapshot ? variables.getStatementSettings().characteristics() : getCharacteristics();
    }

    /** Throws error 1568 if a transaction is open. */
    public void checkCharacteristicsAssignable() {
        if (isOpen()) {
            throw new SqlException(ErrorCode.CANT_CHANGE_TX_CHARACTERISTICS);
        }
    }

    public void setNextCharacteristics(TransactionCharacteristics nextCharacteristics) {
        checkCharacteristicsAssignable();
        this.nextCharacteristics = nextCharacteristics;
    }

    /** Passes the characteristics of the open transaction to the next one, if the current statement ends it. */
    public void keepCharacteristics() {
        if (isOpen()) {
            TransactionCharacteristics current = getClientCharacteristics();
            nextCharacteristics =
                    current.equals(variables.getStatementSettings().characteristics()) ? null : current;
            keepsNextCharacteristics = true;
        }
    }

    /** Applies {@code update} to the characteristics of SET TRANSACTION, if there are any. */
    public void updateNextCharacteristics(UnaryOperator<TransactionCharacteristics> update) {
        if (nextCharacteristics != null) {
            nextCharacteristics = update.apply(nextCharacteristics);
        }
    }

    /**
     * Commits while no transaction is open. That discards savepoints and, unless {@code isBegin},
     * leaves the characteristics of SET TRANSACTION only to AND CHAIN.
     */
    public void commitUnstarted(boolean isBegin) {
        savepoints.clear();
        if (nextCharacteristics != null && !isBegin) {
            endedCharacteristics = nextCharacteristics;
            nextCharacteristics = null;
        }
    }

    /** Only the statement that has ended a transaction can chain or retry it. */
    public void finishStatement() {
        endedCharacteristics = null;
        keepsNextCharacteristics = false;
        isCommitRequested = false;
    }

    /** Starts a transaction like the one that has just ended, for AND CHAIN. */
    public void beginChained() {
        begin(requireNonNullElse(endedCharacteristics, getCharacteristics()));
    }

    public void begin(TransactionCharacteristics newCharacteristics) {
        characteristics = newCharacteristics;
        isExplicit = true;
        if (transaction != null) {
            // WITH CONSISTENT SNAPSHOT has taken the snapshot, which no statement may move.
            transaction.getStatementControl().pinSnapshot();
            setLockIdentity(transaction);
        }
    }

    /** Starts the read-only transaction that replaces the locks of LOCK TABLES ... READ LOCAL. */
    public void beginLockSnapshot() {
        begin(new TransactionCharacteristics(IsolationLevel.REPEATABLE_READ, true));
        isLockSnapshot = true;
    }

    /** Returns whether a transaction is open that commits if the current statement succeeds. */
    public boolean commitsWithStatement() {
        return isOpen() && (isCommitRequested || isAutocommitted());
    }

    /** Makes the transaction commit with the current statement, as enabling autocommit does. */
    public void endWithStatement() {
        checkNotAborted();
        keepCharacteristics();
        isCommitRequested = true;
        if (isExplicit && transaction == null) {
            clearState();
        } else if (transaction == null) {
            savepoints.clear();
        }
        isExplicit = false;
    }

    /** Starts a statement that touches data. Once the future completes, the caller calls {@link #confirmSnapshot}. */
    public CompletableFuture<?> beginStatement(boolean isQuery) {
        Transaction prepared = prepareTransaction(isQuery);
        CompletableFuture<?> takeover = lockOwner.startTakeover(prepared.getLockOwnership());
        return takeover == null
                ? prepared.getStatementControl().beginStatement()
                : takeover.thenCompose(_ -> prepared.getStatementControl().beginStatement());
    }

    /** Like {@link #beginStatement}. SKIP LOCKED and NOWAIT must not meet the locks of the statement's earlier attempt. */
    public CompletableFuture<?> beginLockingRead(boolean isQuery) {
        Transaction prepared = prepareTransaction(isQuery);
        if (isAutocommitted()) {
            setLockIdentity(prepared);
        }
        CompletableFuture<?> wait = lockOwner.adoptsLocks() && isAutocommitted()
                ? prepared.getLockOwnership().awaitSingleStatements()
                : null;
        return wait == null
                ? beginStatement(isQuery)
                : wait.thenCompose(_ -> prepared.getStatementControl().beginStatement());
    }

    /** Like {@link #beginStatement}, for one that locks no row and may end in {@link #undoFirstStatement}. */
    public CompletableFuture<?> beginStatementWithoutTakeover(boolean isQuery) {
        return prepareTransaction(isQuery).getStatementControl().beginStatement();
    }

    /** See {@link StatementControl#beginQueryAfter}. */
    public CompletableFuture<?> beginQueryAfter(CompletableFuture<@Nullable Void> barrier) {
        return prepareTransaction(true).getStatementControl().beginQueryAfter(barrier);
    }

    /** See {@link StatementControl#tryBeginLockingStatement}. */
    public boolean tryBeginLockingStatement() {
        return !isAutocommitted()
                && !lockOwner.dependsOnEarlierAttempt()
                && prepareTransaction(false).getStatementControl().tryBeginLockingStatement();
    }

    /** See {@link StatementControl#tryBeginSpeculativeStatement}. */
    public boolean tryBeginSpeculativeStatement() {
        return prepareTransaction(false).getStatementControl().tryBeginSpeculativeStatement();
    }

    private Transaction prepareTransaction(boolean isQuery) {
        isInFirstStatement = !hasSnapshot;
        if (transaction == null) {
            characteristics = getCharacteristics();
            hasInheritedLocks = retry != null;
            transaction = retry == null ? transactionManager.begin(characteristics.isolationLevel(), eventLoop) : retry;
            if (retry == null && !(isQuery && isAutocommitted())) {
                setLockIdentity(transaction);
            }
            retry = null;
            if (isQuery && isAutocommitted()) {
                transaction.getStatementControl().declareSingleQuery();
            } else {
                transaction
                        .getStatementControl()
                        .setUpdateLocksAllowed(!characteristics.readOnly() && !lockOwner.isCopy());
            }
        }
        return transaction;
    }

    private void setLockIdentity(Transaction target) {
        lockOwner.nameTransaction(target.getLockOwnership(), isAutocommitted());
    }

    public void confirmSnapshot() {
        hasSnapshot = true;
    }

    public @Nullable Transaction findTransaction() {
        return transaction;
    }

    public Transaction getTransaction() {
        return temporaryTables.attachTo(
                requireNonNull(transaction, "the statement was not declared to read or write data"));
    }

    /** Ends the transaction, whatever the outcome of the future. */
    public CompletableFuture<?> commit() {
        return commit(() -> null);
    }

    /**
     * Like {@link #commit()}, with a tag.
     *
     * @param tagSupplier is called if there are writes, or row locks that a repetition on another node would miss, when
     *     the transaction no longer appears open. It returns the tag of the writeset, or null for none.
     */
    public CompletableFuture<?> commit(Supplier<@Nullable CompletableFuture<@Nullable CommitTag>> tagSupplier) {
        checkNotAborted();
        Transaction replicated = transaction;
        Transaction committing = replicated == null ? null : getTransaction();
        clearState();
        releaseKeptLocks();
        if (replicated == null || committing == null) {
            return COMPLETED;
        }
        committing.setKeepsLocksAfterFailedCommit(true);
        CompletableFuture<@Nullable CommitTag> tag;
        try {
            boolean needsOutcome = committing.hasWrites()
                    || (lockOwner.isRouted() && committing.getLockOwnership().holdsAcknowledgedLocks());
            tag = needsOutcome ? tagSupplier.get() : null;
        } catch (RuntimeException failure) {
            tag = CompletableFuture.failedFuture(failure);
        }
        return submitCommit(committing, replicated, tag);
    }

    /**
     * Undoes the writes of a transaction that holds row locks, and commits only their release and the tag. The
     * characteristics remain for the {@link #rollback} that must follow, which may chain a transaction.
     */
    public CompletableFuture<?> rollbackWithTag(
            Supplier<@Nullable CompletableFuture<@Nullable CommitTag>> tagSupplier) {
        TransactionCharacteristics ended = getClientCharacteristics();
        getTransaction().rollbackTo(new Savepoint(0));
        checkState(!getTransaction().hasWrites(), "The transaction has writes after a rollback to its start");
        return commit(() -> {
            nextCharacteristics = ended;
            return tagSupplier.get();
        });
    }

    /** {@code committing} is {@code replicated} with the temporary tables, which a later close must leave alone. */
    private CompletableFuture<?> submitCommit(
            Transaction committing, Transaction replicated, @Nullable CompletableFuture<@Nullable CommitTag> tag) {
        awaitingTag = null;
        if (tag != null && !tag.isDone()) {
            awaitingTag = replicated;
            return tag.handleAsync((_, _) -> submitCommit(committing, replicated, tag), eventLoop)
                    .thenCompose(commit -> commit);
        }
        try {
            CompletableFuture<?> outcome = committing.commit(tag == null ? null : tag.join());
            committed = replicated;
            return outcome;
        } catch (RuntimeException failure) {
            committing.close();
            throw failure;
        }
    }

    /** Releases the locks that a failed commit has kept for a replay. */
    public void releaseFailedCommit() {
        if (committed != null) {
            recordRelease(committed.rollback());
            committed = null;
        }
    }

    /** Runs {@code rewind}, which rolls back after a conflict. The replay then starts with the same row locks. */
    public void keepLocksDuring(Runnable rewind) {
        Transaction failed = transaction == null ? committed : getTransaction();
        Transaction successor = failed == null ? null : failed.beginRetry();
        transaction = null;
        committed = null;
        rewind.run();
        retry = successor;
    }

    private void recordRelease(CompletableFuture<?> release) {
        if (!release.isDone()) {
            lockRelease = release;
        }
    }

    private void releaseKeptLocks() {
        releaseFailedCommit();
        if (retry != null) {
            recordRelease(retry.rollback());
            retry = null;
        }
    }

    /** Makes the current transaction keep its row locks for another node to take over, however it fails from now on. */
    public void prepareMove() {
        Stream.of(transaction, retry, committed, awaitingTag)
                .filter(Objects::nonNull)
                .forEach(open -> open.getLockOwnership().prepareMove());
    }

    /** An aborted transaction also releases the locks that it has left on a failed node, under its previous id. */
    public void rollback() {
        if (isAborted) {
            releaseEarlierAttempt(LockOwnerIds.addToCounter(lockOwner.getOwnerId(), -1));
        }
        rollbackForMove();
    }

    /** Releases the locks that the transaction has got on an earlier node for a response that was lost. */
    public void releaseEarlierAttempt() {
        releaseEarlierAttempt(lockOwner.getOwnerId());
    }

    /** See {@link RoutedLockOwner#releaseAbandonedLocks}. An open transaction takes its own locks over. */
    public void releaseAbandonedLocks() {
        lockOwner.releaseAbandonedLocks(hasState() && !isAborted, transactionManager, eventLoop);
    }

    /** Follows the first request after a move, which may have ended before it took over the locks of its earlier attempt. */
    public void releaseUnadoptedLocks() {
        if (lockOwner.getEndedOwnerId() != 0) {
            releaseEarlierAttempt(lockOwner.getEndedOwnerId());
        }
        if (!lockOwner.isTakeoverPending()) {
            releaseEarlierAttempt();
        }
    }

    private void releaseEarlierAttempt(long ownerId) {
        CompletableFuture<?> release = lockOwner.releaseEarlierAttempt(ownerId, transactionManager, eventLoop);
        if (release != null) {
            recordRelease(release);
        }
    }

    /** Like {@link #rollback}, but leaves the locks on other nodes to the session's next node. */
    public void rollbackForMove() {
        releaseKeptLocks();
        discardSnapshot();
        clearState();
    }

    /** Rolls back an autocommit statement, whose next execution keeps the characteristics of SET TRANSACTION. */
    public void rollbackForRetry() {
        releaseFailedCommit();
        if (isOpen()) {
            rollback();
        }
        nextCharacteristics = endedCharacteristics;
    }

    /** Drops the replicated transaction but stays in the SQL transaction, whose next statement starts another. */
    public void discardSnapshot() {
        if (transaction != null) {
            recordRelease(getTransaction().rollback());
            transaction = null;
            hasSnapshot = false;
        }
    }

    /** Like {@link #discardSnapshot}, but a replay after a conflict keeps its row locks for its next statement. */
    public void undoFirstStatement() {
        if (!hasInheritedLocks) {
            discardSnapshot();
        } else if (!isExplicit) {
            retry = transaction;
            transaction = null;
            hasSnapshot = false;
        }
    }

    /** Returns a future that completes once every node would find the locks of the last rollback free. */
    public CompletableFuture<?> getLockRelease() {
        return lockRelease;
    }

    public void createSavepoint(String name) {
        if (!isAutocommitted()) {
            savepoints.addSavepoint(
                    name,
                    transaction == null ? new Savepoint(0) : getTransaction().createSavepoint());
        }
    }

    public void rollbackToSavepoint(String name) {
        if (isAborted) {
            return;
        }
        Savepoint savepoint = savepoints.removeSavepointsAfter(name);
        if (transaction != null) {
            getTransaction().rollbackTo(savepoint);
            getTransaction().releaseUndoneWrites();
        }
    }

    public void releaseSavepoint(String name) {
        if (!isAborted) {
            savepoints.releaseSavepoint(name);
        }
    }

    private void clearState() {
        number++;
        lockOwner.endTransaction();
        isAborted = false;
        transaction = null;
        hasSnapshot = false;
        isExplicit = false;
        endedCharacteristics = isLockSnapshot ? null : characteristics;
        isLockSnapshot = false;
        if (!keepsNextCharacteristics) {
            nextCharacteristics = null;
        }
        keepsNextCharacteristics = false;
        characteristics = null;
        savepoints.clear();
    }
}
