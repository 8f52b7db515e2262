package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds the client's statement after a conflict while the earlier ones of its transaction are replayed, and then repeats it. */
final class ConflictReplay {
    /** How long a killed statement waits for the replay of its transaction, before it rolls that back. */
    private static final long KILLED_REPLAY_TIMEOUT_MILLIS = 2000;

    /** An interruption is repeated, because it has no effect between two statements of a replay. */
    private static final long INTERRUPTION_INTERVAL_MILLIS = 10;

    private final Session session;
    private final ExecutionControl control;
    private final FailureReply failureReply;
    private final Throwable conflict;
    private @Nullable TransactionReplay replay;
    private boolean isFinished;

    ConflictReplay(Session session, ExecutionControl control, FailureReply failureReply, Throwable conflict) {
        this.session = session;
        this.control = control;
        this.failureReply = failureReply;
        this.conflict = conflict;
    }

    /** If {@code execution} is itself part of a replay, that one starts again. */
    void start(StatementExecution execution) {
        StatementRequest request = execution.getRequest();
        replay = request.findReplay();
        isFinished = replay != null;
        if (replay == null) {
            session.setSuspendedExecution(execution);
            replay = new TransactionReplay(
                    session,
                    List.of(),
                    request.getReplayCount(),
                    (replayCount, failure) -> finishReplay(request, replayCount, failure));
            replay.startAfterConflict();
        } else {
            replay.restart();
        }
    }

    /** Follows the interruption of the client's statement. */
    void limitDuration() {
        scheduleInterruption(KILLED_REPLAY_TIMEOUT_MILLIS);
    }

    private void finishReplay(StatementRequest request, int replayCount, @Nullable Throwable failure) {
        isFinished = true;
        session.setSuspendedExecution(null);
        if (failure != null) {
            failureReply.sendError(Failures.preventsReplay(failure) ? failure : conflict);
        } else if (!requireNonNull(replay).tryResumeCall()) {
            session.startStatement(
                    request.createRepetition(replayCount), control.isInterrupted() && !request.onlyEndsTransaction());
        }
    }

    private void scheduleInterruption(long delayMillis) {
        Runnable task = () -> {
            if (!isFinished && !session.isClosed()) {
                session.interruptReplay();
                scheduleInterruption(INTERRUPTION_INTERVAL_MILLIS);
            }
        };
        session.getClient()
                .getEventLoop()
                .schedule(session.getClient().guardTask(task), delayMillis, TimeUnit.MILLISECONDS);
    }
}
