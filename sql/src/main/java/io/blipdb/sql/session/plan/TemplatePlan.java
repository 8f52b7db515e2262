package io.blipdb.sql.session.plan;

import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.parser.ShapeTemplate;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.session.state.PlanningSettings;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The plan that is attached to a {@link ShapeTemplate}. A frequent statement finds it without the {@link PlanCache}, each
 * of whose lookups writes memory that all event loops share. The reference is weak, because the cache bounds the memory
 * of plans.
 */
public final class TemplatePlan extends WeakReference<Plan> {
    private static final long USE_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final PlanningSettings settings;
    private final boolean isSnapshotQuery;

    /** Tells the cache of a use, or it would evict the most frequent plans as unused. */
    private final Runnable useReporter;

    private volatile long lastReportNanos = System.nanoTime();

    private TemplatePlan(Plan plan, PlanningSettings settings, Runnable useReporter) {
        super(plan);
        this.useReporter = useReporter;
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
    static void attachPlan(
            ShapeTemplate template, Plan plan, PlanningSettings settings, PlanRequest request, Runnable useReporter) {
        Plan previous = template.getAttachment() instanceof TemplatePlan attached ? attached.get() : null;
        if (plan.isReusable(request.catalog(), request.nowNanos())
                && (previous == null
                        || previous.catalogVersion() < plan.catalogVersion()
                        || request.nowNanos() - previous.expiryNanos() >= 0)) {
            template.setAttachment(new TemplatePlan(plan, settings, useReporter));
        }
    }

    private @Nullable Plan findReusablePlan(Catalog catalog, long nowNanos) {
        if (nowNanos - lastReportNanos > USE_REPORT_INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            useReporter.run();
        }
        Plan plan = get();
        return plan != null && plan.isReusable(catalog, nowNanos) ? plan : null;
    }
}
