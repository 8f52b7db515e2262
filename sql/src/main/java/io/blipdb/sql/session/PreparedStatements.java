package io.blipdb.sql.session;

import com.google.common.collect.Maps;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.plan.PlanningControl;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares the statements of one session, and keeps those that SQL's PREPARE names. */
final class PreparedStatements {
    /** These bound the memory that one client holds if it never closes its statements. */
    private static final int MAX_SESSION_STATEMENT_COUNT = 16_382;

    private static final int MAX_SESSION_TEXT_LENGTH = 4 << 20;

    private static final int STATEMENT_OVERHEAD_BYTES = 512;

    /** The text, and the types of its placeholders. */
    private static final int BYTES_PER_CHARACTER = 4;

    private final SqlEngine engine;
    private final Executor eventLoop;
    private final Function<Catalog, Account> accountLookup;
    private final Map<String, PreparedStatement> namedStatements = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private final AtomicInteger openCount = new AtomicInteger();
    private final AtomicLong openTextLength = new AtomicLong();
    private final SessionMemory memory = new SessionMemory();
    private final SessionMemory overflowMemory = SessionMemory.createOverflow();
    private final Runnable changeListener;
    private volatile @Nullable ExecutionControl latestControl;

    /** {@code changeListener} runs whenever the named statements change. */
    PreparedStatements(
            SqlEngine engine, Executor eventLoop, Function<Catalog, Account> accountLookup, Runnable changeListener) {
        this.changeListener = changeListener;
        this.engine = engine;
        this.eventLoop = eventLoop;
        this.accountLookup = accountLookup;
    }

    CompletableFuture<PreparedStatement> prepareStatement(String sql, SessionState state) {
        long maxCount = state.getVariables().getInteger(SystemVariable.MAX_PREPARED_STMT_COUNT);
        if (!hasCapacityFor(sql, memory)) {
            return CompletableFuture.failedFuture(createCapacityError());
        }
        if (engine.getCounter(StatusCounter.PREPARED_STATEMENTS).sum() >= maxCount) {
            return CompletableFuture.failedFuture(
                    new SqlException(ErrorCode.MAX_PREPARED_STMT_COUNT_REACHED, maxCount));
        }
        var control = new ExecutionControl(engine.getWorkers());
        latestControl = control;
        return new CatalogTask<>(engine, eventLoop, (catalog, canBlock) -> {
                    if (!canBlock && sql.length() > StatementRequest.MAX_EVENT_LOOP_TEXT_LENGTH) {
                        throw new WouldBlockException();
                    }
                    PlanRequest request =
                            new PlanRequest(catalog, state, accountLookup.apply(catalog), canBlock, System.nanoTime());
                    Supplier<PreparedStatement> preparation = () -> new PreparedStatement(
                            sql, engine.getPlanCache(), request, () -> addOpenStatements(-1, sql, memory));
                    PreparedStatement statement = canBlock ? prepareOnWorker(preparation, control) : preparation.get();
                    addOpenStatements(1, sql, memory);
                    return statement;
                })
                .start();
    }

    private static PreparedStatement prepareOnWorker(
            Supplier<PreparedStatement> preparation, ExecutionControl control) {
        control.startPhase(true);
        try {
            return ScopedValue.where(PlanningControl.CURRENT, control).call(preparation::get);
        } finally {
            control.endPhase();
        }
    }

    /** Ends the planning of {@link #prepareStatement}, if that is running. Any thread may call it. */
    void interruptPreparation() {
        ExecutionControl control = latestControl;
        if (control != null) {
            control.interrupt(ErrorCode.QUERY_INTERRUPTED);
        }
    }

    /** The client holds the statement already, so the node's {@code max_prepared_stmt_count} does not apply. */
    PreparedStatement restoreStatement(PreparedStatement.Definition definition, boolean ignoresLimits) {
        SessionMemory chargedMemory = hasCapacityFor(definition.sql(), memory) ? memory : overflowMemory;
        if (!ignoresLimits && !hasCapacityFor(definition.sql(), chargedMemory)) {
            throw createCapacityError();
        }
        return openStatement(definition, chargedMemory);
    }

    long getNamedTextLength() {
        return namedStatements.isEmpty()
                ? 0
                : namedStatements.values().stream()
                        .mapToLong(statement -> statement.getSql().length())
                        .sum();
    }

    Map<String, PreparedStatement.Definition> copyNamedStatements() {
        return Map.copyOf(Maps.transformValues(namedStatements, PreparedStatement::getDefinition));
    }

    void restoreNamedStatements(Map<String, PreparedStatement.Definition> definitions) {
        closeNamedStatements();
        definitions.forEach((name, definition) -> addNamedStatement(name, openStatement(definition, memory)));
    }

    void addNamedStatement(String name, PreparedStatement statement) {
        statement.releaseInitialPlan();
        changeListener.run();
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
        changeListener.run();
    }

    void closeNamedStatements() {
        namedStatements.values().forEach(PreparedStatement::close);
        namedStatements.clear();
        changeListener.run();
    }

    private PreparedStatement openStatement(PreparedStatement.Definition definition, SessionMemory chargedMemory) {
        String sql = definition.sql();
        PreparedStatement statement =
                new PreparedStatement(definition, () -> addOpenStatements(-1, sql, chargedMemory));
        addOpenStatements(1, sql, chargedMemory);
        return statement;
    }

    private synchronized boolean hasCapacityFor(String sql, SessionMemory chargedMemory) {
        return openCount.get() < MAX_SESSION_STATEMENT_COUNT
                && openTextLength.get() + sql.length() <= MAX_SESSION_TEXT_LENGTH
                && chargedMemory.canHold(estimateSizeBytes(sql));
    }

    private static SqlException createCapacityError() {
        return SqlException.withMessage(
                ErrorCode.MAX_PREPARED_STMT_COUNT_REACHED,
                "A connection can hold at most %d prepared statements with %d characters in total, within the %d MiB that all sessions share"
                        .formatted(
                                MAX_SESSION_STATEMENT_COUNT,
                                MAX_SESSION_TEXT_LENGTH,
                                SessionMemory.PROCESS_LIMIT_BYTES >> 20));
    }

    private static long estimateSizeBytes(String sql) {
        return STATEMENT_OVERHEAD_BYTES + (long) BYTES_PER_CHARACTER * sql.length();
    }

    private synchronized void addOpenStatements(int count, String sql, SessionMemory chargedMemory) {
        chargedMemory.addUsage(count * estimateSizeBytes(sql));
        engine.getCounter(StatusCounter.PREPARED_STATEMENTS).add(count);
        openCount.addAndGet(count);
        openTextLength.addAndGet((long) count * sql.length());
    }
}
