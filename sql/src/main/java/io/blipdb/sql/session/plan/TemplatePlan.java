package io.blipdb.sql.session.plan;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.parser.ShapeTemplate;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.state.PlanningSettings;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * The plan that is attached to a {@link ShapeTemplate}. A frequent statement finds it without the {@link PlanCache}, each
 * of whose lookups writes memory that all event loops share. The reference is weak, because the cache bounds the memory
 * of plans.
 */
public final class TemplatePlan extends WeakReference<Plan> {
    private final PlanningSettings settings;
    private final boolean isSnapshotQuery;

    private TemplatePlan(Plan plan, PlanningSettings settings) {
        super(plan);
        this.settings = settings;
        isSnapshotQuery = plan.isSnapshotQuery();
    }

    /** Returns whether {@code template} has had a plan that {@link Plan#isSnapshotQuery}, for any settings and catalog. */
    public static boolean hasSnapshotQuery(@Nullable ShapeTemplate template) {
        return template != null
                && template.getAttachment() instanceof TemplatePlan attached
                && attached.isSnapshotQuery;
    }

    /** Returns null unless the template of {@code shape} has a current plan for these arguments. */
    @SuppressWarnings("ReferenceEquality") // Settings are interned.
    public static @Nullable Plan findPlan(
            StatementShape shape, PlanningSettings settings, Catalog catalog, long nowNanos) {
        ShapeTemplate template = shape.findTemplate();
        return template != null
                        && template.getAttachment() instanceof TemplatePlan attached
                        && attached.settings == settings
                ? attached.findReusablePlan(catalog, nowNanos)
                : null;
    }

    /** Keeps a current plan of other settings, or sessions with different databases would replace it in turn. */
    static void attachPlan(ShapeTemplate template, Plan plan, PlanningSettings settings, PlanRequest request) {
        Plan previous = template.getAttachment() instanceof TemplatePlan attached ? attached.get() : null;
        if (plan.isReusable(request.catalog(), request.nowNanos())
                && (previous == null
                        || previous.catalogVersion() < plan.catalogVersion()
                        || request.nowNanos() - previous.expiryNanos() >= 0)) {
            template.setAttachment(new TemplatePlan(plan, settings));
        }
    }

    private @Nullable Plan findReusablePlan(Catalog catalog, long nowNanos) {
        Plan plan = get();
        return plan != null && plan.isReusable(catalog, nowNanos) ? plan : null;
    }
}
