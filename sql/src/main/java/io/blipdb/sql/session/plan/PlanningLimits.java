package io.blipdb.sql.session.plan;

import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.account.StatementLimits;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.Statement;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Moves the planning of one statement off the event loop, shares the cores with other statements, and ends it at a timeout or KILL. */
final class PlanningLimits {
    /** A few milliseconds of planning, which is all that an event loop does. */
    private static final int CHECKS_PER_TURN = 16_384 / StepCounter.STEPS_PER_CHECK;

    private final PlanRequest request;
    private final @Nullable PlanningControl control;
    private long queryTimeoutMillis;
    private long checkCount;

    /** Takes the {@link PlanningControl} of the calling thread. */
    PlanningLimits(PlanRequest request) {
        this.request = request;
        control = PlanningControl.CURRENT.isBound() ? PlanningControl.CURRENT.get() : null;
    }

    /** Returns the value of the hint MAX_EXECUTION_TIME in {@code syntax}, or 0. */
    static long getTimeoutHintMillis(Statement syntax) {
        return syntax instanceof Query query && query.getFirstBlock() instanceof QueryBody.Select select
                ? select.timeoutMillis()
                : 0;
    }

    /** Adds the timeout that only a query has. */
    void applyQueryTimeout(Statement syntax) {
        if (syntax instanceof Query) {
            long hintMillis = getTimeoutHintMillis(syntax);
            queryTimeoutMillis = hintMillis > 0
                    ? hintMillis
                    : request.state().getVariables().getStatementSettings().maxExecutionMillis();
        }
    }

    void checkLimits() {
        boolean endsTurn = ++checkCount % CHECKS_PER_TURN == 0;
        if (endsTurn && !request.canBlock()) {
            throw new WouldBlockException();
        }
        if (control != null) {
            if (endsTurn) {
                control.takeSlot();
            }
            control.checkInterruption();
        }
        StatementLimits limits = request.account().statementLimits();
        if (hasElapsed(queryTimeoutMillis) || (limits != null && hasElapsed(limits.timeoutMillis()))) {
            throw new SqlException(ErrorCode.QUERY_TIMEOUT);
        }
    }

    private boolean hasElapsed(long timeoutMillis) {
        return timeoutMillis > 0
                && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.nowNanos()) >= timeoutMillis;
    }
}
