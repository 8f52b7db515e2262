package io.blipdb.sql.executor.write.delta;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.delta.RowDelta.Step;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.ExpressionNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The delta form of an UPDATE of one row. */
public final class DeltaTemplate {
    private final List<StepTemplate> steps;
    private final ExpressionNode rowCondition;
    private final List<Expression> guardConditions;
    private final long changedMask;

    DeltaTemplate(
            List<StepTemplate> steps, ExpressionNode rowCondition, List<Expression> guardConditions, long changedMask) {
        this.steps = steps;
        this.rowCondition = rowCondition;
        this.guardConditions = guardConditions;
        this.changedMask = changedMask;
    }

    /** Returns the part of WHERE that finds the row. It reads no column that the delta changes. */
    public ExpressionNode getRowCondition() {
        return rowCondition;
    }

    /** Returns whether {@code row} satisfies the rest of WHERE. */
    public boolean satisfiesGuards(@Nullable Object[] row, EvaluationContext context) {
        return guardConditions.stream().allMatch(condition -> condition.isTrue(row, context));
    }

    /** Adds the delta to the row with {@code key}. Returns false, and writes nothing, if it does not apply. */
    public boolean addDelta(byte[] key, WriteContext context) {
        List<Step> boundSteps = new ArrayList<>(steps.size());
        try {
            for (StepTemplate template : steps) {
                Step step = template.createStep(context);
                if (step == null) {
                    return false;
                }
                boundSteps.add(step);
            }
        } catch (SqlException invalidValue) {
            if (invalidValue.isTransient()) {
                throw invalidValue;
            }
            // It is an error only if the guards hold, in which case the ordinary path raises it again.
            return false;
        }
        return context.getTransaction().addDelta(key, new RowDelta(boundSteps).encode(), changedMask);
    }
}
