package io.blipdb.sql.session.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.List;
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
    record Key(String text, PlanningSettings settings, List<SqlType> parameterTypes) {}

    private final StatementPlanner planner;
    private final Cache<Key, Plan> plans = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<Key, Plan>weigher((key, _) -> ESTIMATED_BASE_BYTES
                    + ESTIMATED_BYTES_PER_CHARACTER * key.text().length())
            // Maintenance is due every few reads, and waking another thread for it costs more than doing it.
            .executor(Runnable::run)
            .build();

    public PlanCache(StatementPlanner planner) {
        this.planner = planner;
    }

    /** Plans a statement that has no text and no parameters. */
    public Plan createUncachedPlan(Statement syntax, PlanRequest request) {
        return createPlan(null, syntax, request.state().getPlanningSettings(), List.of(), request);
    }

    @Nullable
    Plan findPlan(Key key, PlanRequest request) {
        Plan plan = plans.getIfPresent(key);
        return plan != null && plan.isReusable(request.catalog(), request.nowNanos()) ? plan : null;
    }

    Plan getPlan(Key key, Statement syntax, PlanRequest request) {
        Plan plan = findPlan(key, request);
        return plan != null ? plan : createPlan(key, syntax, key.settings(), key.parameterTypes(), request);
    }

    Plan createPlan(
            @Nullable Key key,
            Statement syntax,
            PlanningSettings settings,
            List<SqlType> parameterTypes,
            PlanRequest request) {
        Plan plan = planner.planStatement(syntax, settings, parameterTypes, request);
        if (key != null
                && key.text().length() <= MAX_CACHED_TEXT_LENGTH
                && plan.isReusable(request.catalog(), request.nowNanos())) {
            // A transaction with an old snapshot must not displace the plan that all others need.
            plans.asMap()
                    .merge(
                            key,
                            plan,
                            (cached, created) -> cached.catalogVersion() > created.catalogVersion() ? cached : created);
        }
        return plan;
    }
}
