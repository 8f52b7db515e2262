package io.blipdb.sql.session;

import io.blipdb.sql.session.record.StatementTrace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replay of one request that was first executed on another node. See {@link SessionMigration#expectReplay}. */
final class RequestReplay {
    private final Session session;
    private final List<StatementTrace> traces;
    private ReplayOutcome outcome;

    RequestReplay(Session session, List<StatementTrace> traces) {
        this.session = session;
        this.traces = traces;
        outcome = traces.isEmpty() ? ReplayOutcome.MATCHED : ReplayOutcome.DIFFERED;
    }

    /** Replays the recorded statements of {@code request}, and answers it with one empty update result. */
    void start(StatementRequest request) {
        new TransactionReplay(
                        session,
                        traces.stream().map(request::toRecordedStatement).toList(),
                        0,
                        (_, failure) -> finishRequest(failure))
                .scheduleNextStatement();
    }

    ReplayOutcome getOutcome() {
        return outcome;
    }

    static ReplayOutcome toOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            return ReplayOutcome.MATCHED;
        }
        return Failures.isUnavailability(failure) ? ReplayOutcome.FAILED : ReplayOutcome.DIFFERED;
    }

    private void finishRequest(@Nullable Throwable failure) {
        outcome = toOutcome(failure);
        session.getClient().finishUpdate(UpdateResult.EMPTY, false);
    }
}
