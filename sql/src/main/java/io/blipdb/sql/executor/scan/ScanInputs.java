package io.blipdb.sql.executor.scan;

import io.blipdb.sql.expression.EvaluationContext;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes a SKIP LOCKED query whose candidate rows depend only on its plan, the rows of {@code keyspaceId}, the parameters at
 * {@code parameterIndexes}, the time zone, and the statement's time in whole seconds. Its executions can share a scan.
 */
public record ScanInputs(int keyspaceId, List<Integer> parameterIndexes) {
    private record Key(Object planToken, List<@Nullable Object> parameters, ZoneId timeZone, long epochSecond) {}

    /** Returns equal keys for executions that find equal candidates. {@code planToken} identifies the plan. */
    Object createKey(Object planToken, EvaluationContext context) {
        List<@Nullable Object> parameters = new ArrayList<>(parameterIndexes.size());
        for (int index : parameterIndexes) {
            Object value = context.getParameter(index);
            parameters.add(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
        }
        return new Key(
                planToken,
                parameters,
                context.getTimeZone(),
                context.getStatementTime().getEpochSecond());
    }
}
