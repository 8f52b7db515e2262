package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** JSON_ARRAYAGG, or JSON_OBJECTAGG if there is a key operand. */
final class JsonAccumulator implements Accumulator {
    private final @Nullable Operand<String> keyOperand;
    private final Operand<JsonValue> valueOperand;
    private final List<JsonValue> elements = new ArrayList<>();
    private final SortedMap<String, JsonValue> members = new TreeMap<>(JsonValue.KEY_ORDER);

    private JsonAccumulator(@Nullable Operand<String> keyOperand, Operand<JsonValue> valueOperand) {
        this.keyOperand = keyOperand;
        this.valueOperand = valueOperand;
    }

    static Aggregate createAggregate(Call call) {
        boolean isObject = call.name().equals("json_objectagg");
        call.checkArgumentCount(call.size() == (isObject ? 2 : 1));
        Operand<String> key = isObject ? call.asText(0) : null;
        Operand<JsonValue> value = JsonOperands.asScalar(call.arguments().getLast());
        return new Aggregate(SqlType.JSON, true, () -> new JsonAccumulator(key, value));
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        JsonValue value = Objects.requireNonNullElse(valueOperand.evaluate(row, context), JsonValue.Literal.NULL);
        if (keyOperand == null) {
            elements.add(value);
            return value.estimateSizeBytes();
        }
        String key = keyOperand.evaluate(row, context);
        if (key == null) {
            throw new SqlException(ErrorCode.JSON_DOCUMENT_NULL_KEY);
        }
        members.put(key, value);
        return value.estimateSizeBytes() + Values.estimateSizeBytes(key);
    }

    @Override
    public @Nullable Object getResult(EvaluationContext context) {
        if (!elements.isEmpty()) {
            return new JsonValue.Array(List.copyOf(elements));
        }
        return members.isEmpty() ? null : new JsonValue.Mapping(new TreeMap<>(members));
    }
}
