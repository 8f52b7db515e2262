package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.session.record.RecordedStatement;
import io.blipdb.sql.session.record.SessionSettings;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.record.TransactionRecord;
import io.blipdb.sql.session.state.SessionStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Executes recorded statements again with their recorded inputs and without output. If each response has its recorded
 * digest, the client cannot tell that the transaction now has a later snapshot, so it continues.
 *
 * <p>The latest statements of a running CALL may have shown the client nothing. If one of those differs, the replay ends before it,
 * and the call continues from there.
 */
final class TransactionReplay {
    interface CompletionHandler {
        /**
         * Is called once, on the event loop, unless the session closes first.
         *
         * @param failure null if all responses matched. Otherwise the transaction is rolled back, and the session has
         *     the settings and status that it had before the replay.
         */
        void handleCompletion(int replayCount, @Nullable Throwable failure);
    }

    private final Session session;
    private final Deque<RecordedStatement> remainingStatements;
    private final CompletionHandler completionHandler;
    private final SessionSettings initialSettings;
    private final SessionStatus initialStatus;
    private int replayCount;

    /** The first of the {@link #omittedCount} statements at the end of the record that the running CALL executes anew. */
    private @Nullable RecordedStatement firstOmitted;

    private int omittedCount;

    /** Whether the omitted statements include the stepwise repetition of a segment that has had a conflict. */
    private boolean omitsRepetition;

    /**
     * @param statements those that follow the session's current record
     * @param replayCount how often the transaction has been replayed for the client's current statement
     */
    TransactionReplay(
            Session session, List<RecordedStatement> statements, int replayCount, CompletionHandler completionHandler) {
        this.session = session;
        this.remainingStatements = new ArrayDeque<>(statements);
        this.replayCount = replayCount;
        this.completionHandler = completionHandler;
        initialSettings = session.copySettings();
        initialStatus = session.getState().copyStatus();
    }

    int getReplayCount() {
        return replayCount;
    }

    /** Rolls back, and starts from the first statement of the session's record. */
    void restart() {
        restart(0);
    }

    /** Like {@link #restart()}, but omits the statements that a running CALL can execute as one segment afterwards. */
    void startAfterConflict() {
        ProcedureCall call = session.findCall();
        OptionalInt stepCount = call == null
                ? OptionalInt.empty()
                : call.findRepeatedStepCount(
                        requireNonNull(session.getRecorder().findRecord()).getStatementCount());
        omitsRepetition = stepCount.isPresent();
        omittedCount = stepCount.orElse(0);
        restart(omittedCount);
    }

    /** Returns false unless the replay has ended within a CALL, which then continues in place of the suspended statement. */
    boolean tryResumeCall() {
        if (firstOmitted != null) {
            requireNonNull(session.findCall()).resumeAt(firstOmitted, omittedCount);
        } else if (omitsRepetition) {
            requireNonNull(session.findCall()).resumeMerged();
        }
        return firstOmitted != null || omitsRepetition;
    }

    /** The last {@code droppedCount} statements of the record are not replayed. */
    private void restart(int droppedCount) {
        TransactionRecord record = requireNonNull(session.getRecorder().findRecord());
        record.getStatements()
                .subList(0, record.getStatementCount() - droppedCount)
                .reversed()
                .forEach(remainingStatements::addFirst);
        replayCount++;
        session.getEngine().getCounter(StatusCounter.TRANSACTION_REPLAYS).increment();
        session.getState()
                .getTransaction()
                .keepLocksDuring(() -> session.getRecorder().rewind(record));
        scheduleNextStatement();
    }

    /** Each statement is a task of its own, so that a long record delays no other connection. */
    void scheduleNextStatement() {
        session.getClient().submitTask(() -> {
            if (remainingStatements.isEmpty()) {
                completionHandler.handleCompletion(replayCount, null);
            } else {
                session.startStatement(StatementRequest.ofReplay(remainingStatements.getFirst(), this));
            }
        });
    }

    /**
     * Ends the current statement.
     *
     * @param trace null if the statement has ended the transaction or its record
     */
    void compareResponse(StatementRequest request, @Nullable StatementTrace trace, @Nullable Throwable failure) {
        if (trace != null
                && trace.hasSameResponse(remainingStatements.getFirst().trace())) {
            remainingStatements.removeFirst();
            scheduleNextStatement();
            return;
        }
        ProcedureCall call = session.findCall();
        if (trace != null
                && trace.transientError() == null
                && call != null
                && call.canDiscardSteps(omittedCount + remainingStatements.size())) {
            firstOmitted = remainingStatements.getFirst();
            omittedCount += remainingStatements.size();
            remainingStatements.clear();
            restart(1);
            return;
        }
        session.getEngine().getCounter(StatusCounter.REPLAY_MISMATCHES).increment();
        if (trace != null) {
            session.getDigest(request).getConflictHistory().recordMismatch();
        }
        // A rollback keeps the assignments of all statements that the client has executed.
        session.restoreSettings(initialSettings);
        session.getState().restoreStatus(initialStatus);
        session.getState().getTransaction().rollback();
        session.getRecorder().clear();
        completionHandler.handleCompletion(
                replayCount, failure == null ? ConflictErrors.createMismatchError() : failure);
    }
}
