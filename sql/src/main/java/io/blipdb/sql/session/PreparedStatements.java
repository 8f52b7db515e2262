package io.blipdb.sql.session;

import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** Prepares the statements of one session, and keeps those that SQL's PREPARE names. */
final class PreparedStatements {
    private final SqlEngine engine;
    private final Executor eventLoop;
    private final Map<String, PreparedStatement> namedStatements = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    PreparedStatements(SqlEngine engine, Executor eventLoop) {
        this.engine = engine;
        this.eventLoop = eventLoop;
    }

    CompletableFuture<PreparedStatement> prepareStatement(String sql, SessionState state) {
        LongAdder statementCount = engine.getCounter(StatusCounter.PREPARED_STATEMENTS);
        long maxCount = state.getVariables().getInteger(SystemVariable.MAX_PREPARED_STMT_COUNT);
        if (statementCount.sum() >= maxCount) {
            return CompletableFuture.failedFuture(
                    new SqlException(ErrorCode.MAX_PREPARED_STMT_COUNT_REACHED, maxCount));
        }
        return new CatalogTask<>(engine, eventLoop, (catalog, canBlock) -> {
                    if (!canBlock && sql.length() > StatementRequest.MAX_EVENT_LOOP_TEXT_LENGTH) {
                        throw new WouldBlockException();
                    }
                    PlanRequest request = new PlanRequest(catalog, state, canBlock, System.nanoTime());
                    PreparedStatement statement =
                            new PreparedStatement(sql, engine.getPlanCache(), request, statementCount::decrement);
                    statementCount.increment();
                    return statement;
                })
                .start();
    }

    void addNamedStatement(String name, PreparedStatement statement) {
        PreparedStatement replaced = namedStatements.put(name, statement);
        if (replaced != null) {
            replaced.close();
        }
    }

    /** Returns the statement called {@code name}, or throws error 1243 naming {@code commandName}. */
    PreparedStatement getNamedStatement(String name, String commandName) {
        PreparedStatement statement = namedStatements.get(name);
        if (statement == null) {
            throw new SqlException(ErrorCode.UNKNOWN_STMT_HANDLER, name, commandName);
        }
        return statement;
    }

    void closeNamedStatement(String name) {
        getNamedStatement(name, "DEALLOCATE PREPARE").close();
        namedStatements.remove(name);
    }

    void closeNamedStatements() {
        namedStatements.values().forEach(PreparedStatement::close);
        namedStatements.clear();
    }
}
