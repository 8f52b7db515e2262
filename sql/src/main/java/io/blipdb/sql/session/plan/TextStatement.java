package io.blipdb.sql.session.plan;

import io.blipdb.sql.binder.Literals;
import io.blipdb.sql.parser.ShapeTemplate;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that arrived as text. Its literals are the parameters of a plan that is cached by shape. */
public final class TextStatement implements StatementSource {
    /** The tokens that a shape can have scanned before it proves too large for a key. */
    private static final int MAX_KEY_TOKEN_COUNT = 1 << 14;

    private final StatementShape shape;
    private final PlanningSettings settings;
    private final @Nullable Object[] parameters;
    private @Nullable Statement syntax;

    public TextStatement(StatementShape shape, PlanningSettings settings) {
        this.shape = shape;
        this.settings = settings;
        parameters = shape.getParameterValues();
    }

    /** Returns the syntax tree, which may require parsing. */
    public Statement getSyntax() {
        if (syntax == null) {
            syntax = shape.parse();
        }
        return syntax;
    }

    @Override
    public @Nullable Object[] getParameters() {
        return parameters;
    }

    public @Nullable Plan findCachedPlan(PlanCache cache, PlanRequest request) {
        String shapeKey = shape.getKey();
        if (shapeKey == null) {
            return null;
        }
        var key = new PlanCache.Key(shapeKey, settings, List.of());
        Plan plan = cache.findPlan(key, request);
        ShapeTemplate template = shape.findTemplate();
        if (plan != null && template != null) {
            TemplatePlan.attachPlan(template, plan, settings, request, () -> cache.recordUse(key));
        }
        return plan;
    }

    @Override
    public Plan getPlan(PlanCache cache, PlanRequest request) {
        String shapeKey = shape.getKey();
        return shapeKey == null
                ? createPlan(cache, request)
                : cache.getPlan(
                        new PlanCache.Key(shapeKey, settings, List.of()), request, () -> createPlan(cache, request));
    }

    private Plan createPlan(PlanCache cache, PlanRequest request) {
        List<SqlType> types = shape.getLiterals().stream()
                .map(literal -> Literals.getParameterType(literal, settings.collation()))
                .toList();
        String shapeKey = shape.getKey();
        long tokenCount = shapeKey == null
                ? shape.getSkippedTokenCount() + MAX_KEY_TOKEN_COUNT
                : SyntaxSize.estimateTokenCount(shapeKey);
        return cache.createUncachedPlan(
                this::getSyntax, tokenCount, shape.listIgnoredHints(), settings, types, request);
    }
}
