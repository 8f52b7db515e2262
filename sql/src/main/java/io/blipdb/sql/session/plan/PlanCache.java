package io.blipdb.sql.session.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.HeapBudget;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.parser.OptimizerHints;
import io.blipdb.sql.parser.ParsedStatement;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.ShapeCache;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** The plans of one node, shared by all its sessions. Thread-safe. */
public final class PlanCache {
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    /** Planning a longer text takes about a millisecond, and most plans are then built again on a worker anyway. */
    private static final int MAX_EVENT_LOOP_TEXT_LENGTH = 1024;

    private static final long MAX_LONG_KEY_COUNT = 4096;

    /** Assumed for a statement without a text, which is a part of another. */
    private static final int NESTED_TOKEN_COUNT = 1 << 14;

    /**
     * Identifies a plan, apart from its catalog version.
     *
     * @param text the text of a prepared statement, or a shape key
     * @param parameterTypes empty for a shape key, which implies them
     */
    record Key(String text, PlanningSettings settings, List<SqlType> parameterTypes) {
        /** Omits the settings that seldom differ, because every text statement computes this. */
        @Override
        public int hashCode() {
            return 31 * (31 * text.hashCode() + Objects.hashCode(settings.database()))
                    + parameterTypes.hashCode()
                    + settings.temporarySchema().hashCode();
        }
    }

    /** {@code previous} serves the transactions whose snapshot precedes a schema change. */
    private record Versions(Plan newest, Plan previous) {
        @SuppressWarnings("ReferenceEquality")
        long getSizeBytes() {
            return newest.reservation().getSizeBytes()
                    + (previous.executable() == newest.executable()
                            ? 0
                            : previous.reservation().getSizeBytes());
        }

        Versions addPlan(Plan plan) {
            plan.workHistory().inheritPrediction(newest.workHistory());
            if (plan.catalogVersion() < newest.catalogVersion()) {
                return new Versions(newest, plan);
            }
            return new Versions(plan, plan.catalogVersion() == newest.catalogVersion() ? plan : newest);
        }
    }

    private record PreparedText(String sql, ParserOptions options) {}

    private final StatementPlanner planner;
    private final ShapeCache shapes = new ShapeCache();

    /** For each key that workers are planning, the end of the last one's turn. Unlike a monitor, it is awaited interruptibly. */
    private final Map<Key, CompletableFuture<Boolean>> planningLocks = new ConcurrentHashMap<>();

    private final Cache<Key, Versions> plans = createCache(
            HeapBudget.PROCESS.getPlanCacheBytes() / 8 * 7,
            (key, versions) -> 2L * key.text().length() + versions.getSizeBytes());

    /**
     * The hash codes of the long keys that have been planned. The plan of one is cached only the second time. Otherwise a burst
     * of unique lists evicts the most frequent plans, before the cache has counted a use of them.
     */
    private final Cache<Integer, Boolean> plannedLongKeys =
            createCache(MAX_LONG_KEY_COUNT * ENTRY_OVERHEAD_BYTES, (_, _) -> 0);

    /** Many drivers prepare a statement for each execution. */
    private final Cache<PreparedText, Integer> parameterCounts = createCache(
            HeapBudget.PROCESS.getPlanCacheBytes() / 8,
            (text, _) -> 2L * text.sql().length());

    public PlanCache(StatementPlanner planner) {
        this.planner = planner;
    }

    public ShapeCache getShapes() {
        return shapes;
    }

    /** Returns the number of placeholders in {@code sql}, or throws its syntax error. */
    int countParameters(String sql, ParserOptions options) {
        var text = new PreparedText(sql, options);
        Integer parameterCount = parameterCounts.getIfPresent(text);
        if (parameterCount == null) {
            parameterCount = parsePrepared(sql, options).parameterCount();
            parameterCounts.put(text, parameterCount);
        }
        return parameterCount;
    }

    /** Plans a statement that has no text, for one execution with {@code parameters}. */
    public Plan createUncachedPlan(Statement syntax, @Nullable Object[] parameters, PlanRequest request) {
        return createUncachedPlan(
                syntax,
                ParameterTypes.inferTypes(
                        parameters,
                        _ -> SqlType.NULL,
                        request.state().getPlanningSettings().collation()),
                request);
    }

    public Plan createUncachedPlan(Statement syntax, List<SqlType> parameterTypes, PlanRequest request) {
        return createUncachedPlan(
                () -> syntax,
                NESTED_TOKEN_COUNT,
                List.of(),
                request.state().getPlanningSettings(),
                parameterTypes,
                request);
    }

    /** Returns the plan of a statement of a stored program. {@code planKey} identifies both it and {@code variableTypes}. */
    public Plan getEmbeddedPlan(String planKey, Statement syntax, List<SqlType> variableTypes, PlanRequest request) {
        PlanningSettings settings = request.state().getPlanningSettings();
        return getPlan(
                new Key(planKey, settings, List.of()),
                request,
                () -> createUncachedPlan(
                        () -> syntax,
                        SyntaxSize.estimateTokenCount(planKey),
                        List.of(),
                        settings,
                        variableTypes,
                        request));
    }

    Plan createUncachedPlan(
            Supplier<Statement> parser,
            long tokenCount,
            List<String> ignoredHints,
            PlanningSettings settings,
            List<SqlType> parameterTypes,
            PlanRequest request) {
        return planner.planStatement(parser, tokenCount, ignoredHints, settings, parameterTypes, request);
    }

    @Nullable
    Plan findPlan(Key key, PlanRequest request) {
        Versions versions = plans.getIfPresent(key);
        if (versions == null) {
            return null;
        }
        Plan plan =
                versions.newest.catalogVersion() > request.catalog().getVersion() ? versions.previous : versions.newest;
        if (plan.catalogVersion() != request.catalog().getVersion()) {
            plan = plan.transferTo(request.catalog());
            if (plan == null) {
                return null;
            }
            storePlan(key, plan, request);
        }
        if (plan.isReusable(request.catalog(), request.nowNanos())) {
            return plan;
        }
        // An expired plan is still correct, so it serves until its replacement is ready.
        if (!planner.canRefreshPlans()) {
            return plan;
        }
        if (request.canBlock() || !plan.usesTransaction()) {
            return null;
        }
        // The planner runs too seldom to be compiled, and would delay all connections of an event loop.
        if (plan.workHistory().tryClaimRefresh(request.nowNanos())) {
            throw new WouldBlockException();
        }
        return plan;
    }

    void recordUse(Key key) {
        var _ = plans.getIfPresent(key);
    }

    Plan getPreparedPlan(Key key, PlanRequest request) {
        return getPlan(
                key,
                request,
                () -> createUncachedPlan(
                        () -> parsePrepared(key.text(), key.settings().parserOptions())
                                .statement(),
                        SyntaxSize.estimateTokenCount(key.text()),
                        OptimizerHints.listIgnoredHints(
                                key.text(), 0, key.settings().parserOptions()),
                        key.settings(),
                        key.parameterTypes(),
                        request));
    }

    /**
     * After a schema change, hundreds of sessions miss the same plan at once. One plans, and the others wait for it.
     */
    Plan getPlan(Key key, PlanRequest request, Supplier<Plan> planFactory) {
        Plan plan = findPlan(key, request);
        if (plan != null) {
            return plan;
        }
        if (!request.canBlock()) {
            return planOnEventLoop(key, request, planFactory);
        }
        var turnEnd = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> previousTurnEnd = planningLocks.put(key, turnEnd);
        try {
            if (previousTurnEnd != null && PlanningControl.CURRENT.isBound()) {
                PlanningControl.CURRENT.get().awaitOtherPlanning(previousTurnEnd);
            } else if (previousTurnEnd != null) {
                previousTurnEnd.join();
            }
            plan = findPlan(key, request);
            return plan != null ? plan : storePlan(key, planFactory.get(), request);
        } finally {
            planningLocks.remove(key, turnEnd);
            turnEnd.complete(true);
        }
    }

    private Plan planOnEventLoop(Key key, PlanRequest request, Supplier<Plan> planFactory) {
        try {
            if (planningLocks.containsKey(key) || key.text().length() > MAX_EVENT_LOOP_TEXT_LENGTH) {
                throw new WouldBlockException();
            }
            return storePlan(key, planFactory.get(), request);
        } catch (WouldBlockException blocked) {
            // A statement that only waits for the planning of another needs no admission either.
            throw plans.asMap().containsKey(key) || planningLocks.containsKey(key)
                    ? blocked
                    : new UnknownPlanException();
        }
    }

    private static ParsedStatement parsePrepared(String sql, ParserOptions options) {
        MemoryAccount memory = SyntaxSize.reserveTree(SyntaxSize.estimateTokenCount(sql));
        try {
            return SqlParser.parsePrepared(sql, options);
        } finally {
            memory.reset();
        }
    }

    private static <K, V> Cache<K, V> createCache(long capacityBytes, ToLongBiFunction<K, V> sizeFunction) {
        return Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<K, V>weigher(
                        (key, value) -> Ints.saturatedCast(ENTRY_OVERHEAD_BYTES + sizeFunction.applyAsLong(key, value)))
                // Maintenance is due every few reads, and waking another thread for it costs more than doing it.
                .executor(Runnable::run)
                .build();
    }

    private boolean tryAdmitKey(Key key) {
        return key.text().length() <= MAX_EVENT_LOOP_TEXT_LENGTH
                || plans.asMap().containsKey(key)
                || plannedLongKeys.asMap().putIfAbsent(key.hashCode(), true) != null;
    }

    @CanIgnoreReturnValue
    private Plan storePlan(Key key, Plan plan, PlanRequest request) {
        if (plan.isReusable(request.catalog(), request.nowNanos()) && tryAdmitKey(key)) {
            plans.asMap().merge(key, new Versions(plan, plan), (cached, _) -> cached.addPlan(plan));
        }
        return plan;
    }
}
