package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.json.JsonReader;

/** The two ways in which a SQL value becomes JSON. */
public final class JsonOperands {
    private JsonOperands() {}

    /** Takes a JSON value, or a string to parse; {@code argumentNumber} and {@code functionName} appear in errors. */
    public static Operand<JsonValue> asDocument(Expression expression, int argumentNumber, String functionName) {
        return Operand.asValue(expression).mapCached((value, context) -> switch (value) {
            case JsonValue document -> document;
            case String text
            when !expression.type().hasMembers() -> {
                context.reserveValueMemory(expression, JsonReader.estimateDocumentBytes(text));
                yield JsonReader.parseArgument(text, argumentNumber, functionName);
            }
            case byte[] _ -> throw new SqlException(ErrorCode.INVALID_JSON_CHARSET, "binary");
            default -> throw new SqlException(ErrorCode.INVALID_TYPE_FOR_JSON, argumentNumber, functionName);
        });
    }

    /** Takes any value as it is: a string becomes a JSON string, and a predicate a JSON boolean. */
    public static Operand<JsonValue> asScalar(Expression expression) {
        if (expression.type().equals(SqlType.PREDICATE) && !(expression instanceof RowValue)) {
            return Operand.asBits(expression)
                    .map((value, _) -> value == 0 ? JsonValue.Literal.FALSE : JsonValue.Literal.TRUE);
        }
        return Operand.asValue(Coercions.coerceFamily(expression, SqlType.JSON)).map((value, _) -> (JsonValue) value);
    }
}
