package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Values;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes on only the first row with each combination of argument values. */
final class DistinctAccumulator implements Accumulator {
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    private final List<Expression> arguments;
    private final Accumulator delegate;
    private final Set<Object> seenKeys = new HashSet<>();

    DistinctAccumulator(List<Expression> arguments, Accumulator delegate) {
        this.arguments = arguments;
        this.delegate = delegate;
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        Object[] keys = new Object[arguments.size()];
        long sizeBytes = ENTRY_OVERHEAD_BYTES;
        for (int i = 0; i < keys.length; i++) {
            keys[i] = Values.toHashKey(arguments.get(i).type(), arguments.get(i).evaluate(row, context));
            var _ = context.reserveElementMemory(arguments, sizeBytes, keys[i]);
            sizeBytes += Values.estimateSizeBytes(keys[i]);
        }
        return seenKeys.add(keys.length == 1 ? keys[0] : Arrays.asList(keys))
                ? sizeBytes + delegate.addRow(row, context)
                : 0;
    }

    @Override
    public @Nullable Object getResult(EvaluationContext context) {
        return delegate.getResult(context);
    }
}
