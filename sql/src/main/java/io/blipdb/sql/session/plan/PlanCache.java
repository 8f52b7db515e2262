package io.blipdb.sql.session.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.parser.ParsedStatement;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.ShapeCache;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plans of one node, shared by all its sessions. Thread-safe. */
public final class PlanCache {
    private static final int MAX_CACHED_TEXT_LENGTH = 64 * 1024;
    private static final int ESTIMATED_BASE_BYTES = 2048;
    private static final int ESTIMATED_BYTES_PER_CHARACTER = 48;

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
        Versions addPlan(Plan plan) {
            if (plan.catalogVersion() < newest.catalogVersion()) {
                return new Versions(newest, plan);
            }
            return new Versions(plan, plan.catalogVersion() == newest.catalogVersion() ? plan : newest);
        }
    }

    private record PreparedText(String sql, ParserOptions options) {}

    private final StatementPlanner planner;
    private final ShapeCache shapes = new ShapeCache();

    /** One monitor for each key that a worker is planning. */
    private final Map<Key, Object> planningLocks = new ConcurrentHashMap<>();

    private final Cache<Key, Versions> plans = createCache(Key::text);

    /** Many drivers prepare a statement for each execution. */
    private final Cache<PreparedText, ParsedStatement> parsedStatements = createCache(PreparedText::sql);

    public PlanCache(StatementPlanner planner) {
        this.planner = planner;
    }

    public ShapeCache getShapes() {
        return shapes;
    }

    ParsedStatement parsePrepared(String sql, ParserOptions options) {
        var text = new PreparedText(sql, options);
        ParsedStatement parsed = parsedStatements.getIfPresent(text);
        if (parsed == null) {
            parsed = SqlParser.parsePrepared(sql, options);
            boolean isDataStatement =
                    parsed.statement() instanceof Query || parsed.statement() instanceof WriteStatement;
            if (isDataStatement && sql.length() <= MAX_CACHED_TEXT_LENGTH) {
                parsedStatements.put(text, parsed);
            }
        }
        return parsed;
    }

    /** Plans a statement that has no text, for one execution with {@code parameters}. */
    public Plan createUncachedPlan(Statement syntax, @Nullable Object[] parameters, PlanRequest request) {
        PlanningSettings settings = request.state().getPlanningSettings();
        List<SqlType> types = ParameterTypes.inferTypes(
                parameters, Collections.nCopies(parameters.length, SqlType.NULL), settings.collation());
        return createUncachedPlan(syntax, settings, types, request);
    }

    Plan createUncachedPlan(
            Statement syntax, PlanningSettings settings, List<SqlType> parameterTypes, PlanRequest request) {
        return planner.planStatement(syntax, settings, parameterTypes, request);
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
        boolean isRefreshDeferred =
                !planner.canRefreshPlans() || (!request.canBlock() && planningLocks.containsKey(key));
        return isRefreshDeferred ? plan : null;
    }

    Plan getPlan(Key key, Statement syntax, PlanRequest request) {
        return getPlan(key, request, () -> createUncachedPlan(syntax, key.settings(), key.parameterTypes(), request));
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
            if (planningLocks.containsKey(key)) {
                throw new WouldBlockException();
            }
            return storePlan(key, planFactory.get(), request);
        }
        Object lock = planningLocks.computeIfAbsent(key, _ -> new Object());
        try {
            synchronized (lock) {
                plan = findPlan(key, request);
                return plan != null ? plan : storePlan(key, planFactory.get(), request);
            }
        } finally {
            planningLocks.remove(key, lock);
        }
    }

    private static <K, V> Cache<K, V> createCache(Function<K, String> textFunction) {
        return Caffeine.newBuilder()
                .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
                .<K, V>weigher((key, _) -> ESTIMATED_BASE_BYTES
                        + ESTIMATED_BYTES_PER_CHARACTER
                                * textFunction.apply(key).length())
                // Maintenance is due every few reads, and waking another thread for it costs more than doing it.
                .executor(Runnable::run)
                .build();
    }

    @CanIgnoreReturnValue
    private Plan storePlan(Key key, Plan plan, PlanRequest request) {
        if (key.text().length() <= MAX_CACHED_TEXT_LENGTH && plan.isReusable(request.catalog(), request.nowNanos())) {
            plans.asMap().merge(key, new Versions(plan, plan), (cached, _) -> cached.addPlan(plan));
        }
        return plan;
    }
}
