package io.blipdb.replication.transaction;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.lock.LockOwner;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The identity of a transaction and how it locks. A retry takes them over, and with them the locks. */
final class TransactionSettings {
    private static final Duration DEFAULT_LOCK_WAIT_TIMEOUT = Duration.ofSeconds(50);

    private final TransactionServices services;
    private final Executor executor;
    private @Nullable LockOwner lockOwner;
    private Duration lockWaitTimeout = DEFAULT_LOCK_WAIT_TIMEOUT;
    private boolean skipsUnheldRows;
    private boolean ignoresOpenInserts;
    private boolean excludesReferences;
    private ChildKeyspaces childKeyspaces = ChildKeyspaces.ALL;
    private StatementKind statementKind = StatementKind.QUERY;

    TransactionSettings(TransactionServices services, Executor executor) {
        this.services = services;
        this.executor = executor;
    }

    long getLockId() {
        LockOwner owner = lockOwner;
        return owner == null ? 0 : owner.getId();
    }

    boolean hasLockOwner() {
        return lockOwner != null;
    }

    /** Created on demand, since a plain query needs no id. */
    LockOwner getLockOwner() {
        if (lockOwner == null) {
            lockOwner = new LockOwner(services.transactionIds().getAsLong(), executor);
            lockOwner.setSingleStatement(statementKind.isSingleStatement());
        }
        return lockOwner;
    }

    @Nullable
    TransactionException findLockLoss() {
        return lockOwner == null ? null : lockOwner.findLockLoss();
    }

    long getLockWaitTimeoutNanos() {
        return TimeUnit.NANOSECONDS.convert(lockWaitTimeout);
    }

    void setLockWaitTimeout(Duration timeout) {
        lockWaitTimeout = timeout;
    }

    boolean skipsUnheldRows() {
        return skipsUnheldRows;
    }

    void setSkipsUnheldRows(boolean skipsUnheldRows) {
        this.skipsUnheldRows = skipsUnheldRows;
    }

    boolean ignoresOpenInserts() {
        return ignoresOpenInserts;
    }

    void setIgnoresOpenInserts(boolean ignoresOpenInserts) {
        this.ignoresOpenInserts = ignoresOpenInserts;
    }

    boolean excludesReferences() {
        return excludesReferences;
    }

    void setExcludesReferences(boolean excludesReferences) {
        this.excludesReferences = excludesReferences;
    }

    ChildKeyspaces getChildKeyspaces() {
        return childKeyspaces;
    }

    void setChildKeyspaces(ChildKeyspaces childKeyspaces) {
        this.childKeyspaces = childKeyspaces;
    }

    StatementKind getStatementKind() {
        return statementKind;
    }

    void setStatementKind(StatementKind kind) {
        statementKind = kind;
        if (lockOwner != null) {
            lockOwner.setSingleStatement(kind.isSingleStatement());
        }
    }
}
