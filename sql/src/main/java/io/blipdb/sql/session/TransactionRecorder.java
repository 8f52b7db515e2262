package io.blipdb.sql.session;

import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.record.EncodedAdditions;
import io.blipdb.sql.session.record.SessionSettings;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.record.TransactionRecord;
import io.blipdb.sql.session.state.SessionTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the record of a session's open transaction. A record starts after BEGIN, or with the statement that starts a
 * transaction implicitly, so it never contains a commit. An autocommit statement is not recorded.
 */
final class TransactionRecorder {
    private static final RecordAdditions NO_ADDITIONS = new RecordAdditions(false, null, new byte[0]);

    private final Session session;

    /** Whether a statement of the transaction has begun. Without a {@link #record}, it is then not replayable. */
    private boolean isActive;

    private @Nullable TransactionRecord record;
    private int transactionNumber;
    private boolean hasOnlyRead = true;
    private boolean hasRequestedNamedLock;

    /** Whether the record has a part of a CALL, which only this node can replay. */
    private boolean isLocal;

    private int exportedStatementCount;
    private long exportedSettingsVersion;

    TransactionRecorder(Session session) {
        this.session = session;
    }

    /** Precedes each statement. Returns whether it is recorded. */
    boolean beginStatement() {
        clearIfEnded();
        SessionTransaction transaction = session.getState().getTransaction();
        if (!isActive && !transaction.isAutocommitted()) {
            isActive = true;
            transactionNumber = transaction.getNumber();
            // A snapshot precedes the record only if the client has asked for one at that moment.
            if (!transaction.hasSnapshot() && session.estimateSettingsBytes() <= SessionSettings.MAX_SIZE_BYTES) {
                record = new TransactionRecord(
                        session.copySettings(), session.getState().copyStatus());
            }
        }
        isLocal |= isActive && session.findCall() != null;
        return record != null;
    }

    /** Follows each statement, and drops the record of a transaction that has ended. */
    void clearIfEnded() {
        if (isActive && !isCurrent()) {
            clear();
        }
    }

    /** Returns whether this describes the open transaction, and not one that has ended or is committing. */
    private boolean isCurrent() {
        SessionTransaction transaction = session.getState().getTransaction();
        return isActive && transaction.getNumber() == transactionNumber && transaction.hasState();
    }

    void clear() {
        discardRecord();
        isActive = false;
        hasOnlyRead = true;
        hasRequestedNamedLock = false;
        isLocal = false;
        exportedStatementCount = 0;
    }

    /** Makes the rest of the transaction unreplayable. */
    void discardRecord() {
        if (record != null) {
            record.releaseMemory();
            record = null;
        }
    }

    /** Returns the record, which outlasts a failed commit until {@link #clearIfEnded}, or null if there is none. */
    @Nullable
    TransactionRecord findRecord() {
        return record;
    }

    void noteExecution(Plan plan) {
        if (isActive && ((plan.changesData() && !plan.isCall()) || plan.hasLockingRead())) {
            hasOnlyRead = false;
        }
    }

    /** Keeps the open transaction from moving to another node. */
    void preventExport() {
        isLocal |= isActive;
    }

    /** Undoes {@link #preventExport}, after a replay has omitted all statements of the CALL that caused it. */
    void allowExport() {
        isLocal = false;
    }

    void noteNamedLock() {
        hasRequestedNamedLock |= isActive;
    }

    /** Returns whether the transaction has called GET_LOCK. It is then replayed for a move, but not after a conflict. */
    boolean hasRequestedNamedLock() {
        return hasRequestedNamedLock;
    }

    void addStatement(StatementRequest request, StatementTrace trace, long inputBytes) {
        if (record != null
                && !record.tryAddStatement(
                        request.toRecordedStatement(trace),
                        inputBytes + request.estimateSizeBytes(record.getStatementCount() == 0))) {
            discardRecord();
        }
    }

    boolean hasOnlyRead() {
        return hasOnlyRead || !isCurrent();
    }

    /** Returns whether the open transaction, if there is one, can be executed again. */
    boolean isReplayable() {
        return isCurrent()
                ? record != null && !isLocal
                : !session.getState().getTransaction().hasSnapshot();
    }

    /** See {@link SessionMigration#takeRecordAdditions}. */
    @Nullable
    RecordAdditions takeAdditions() {
        long previousSettingsVersion = exportedSettingsVersion;
        markSettingsExported();
        if (record == null || isLocal || !isCurrent()) {
            return isReplayable() ? null : NO_ADDITIONS;
        }
        boolean isFirst = exportedStatementCount == 0;
        List<StatementTrace> traces = record.listTraces(exportedStatementCount);
        exportedStatementCount = record.getStatementCount();
        SessionSettings settings = record.getStartSettings();
        return new RecordAdditions(
                isFirst,
                isFirst && settings.version() != previousSettingsVersion ? settings.encode() : null,
                new EncodedAdditions(isFirst ? record.getStartStatus() : null, traces).encode());
    }

    void markSettingsExported() {
        exportedSettingsVersion = session.getSettingsVersion();
    }

    /**
     * Rolls back and returns the session to the start of {@code replayed}, whose statements are then recorded again.
     * The additions that were taken are not offered a second time.
     */
    void rewind(TransactionRecord replayed) {
        int statementCount = exportedStatementCount;
        boolean wasLocal = isLocal;
        clear();
        isLocal = wasLocal;
        session.restoreSettings(replayed.getStartSettings());
        session.getState().restoreStatus(replayed.getStartStatus());
        exportedStatementCount = statementCount;
    }
}
