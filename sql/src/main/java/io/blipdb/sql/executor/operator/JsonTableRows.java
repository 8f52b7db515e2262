package io.blipdb.sql.executor.operator;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.parser.tree.TableReference.JsonColumnKind;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.ColumnAssigner;
import io.blipdb.sql.type.json.JsonPath;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * JSON_TABLE: one row for each value that {@code rowPath} selects in {@code document}. The value goes to {@code
 * rowSlot}.
 */
public record JsonTableRows(Operand<JsonValue> document, JsonPath rowPath, int rowSlot, List<Field> fields)
        implements RowSource {
    /** A column, whose value goes to the frame at {@code slot}. A null default stands for ERROR. */
    public record Field(
            int slot,
            JsonColumnKind kind,
            ColumnAssigner assigner,
            JsonPath path,
            @Nullable JsonValue onEmpty,
            @Nullable JsonValue onError) {
        private @Nullable Object computeValue(JsonValue row, long rowNumber, ConversionContext context) {
            List<JsonValue> matches = path.selectValues(row, context);
            return switch (kind) {
                case ORDINALITY -> rowNumber;
                case EXISTS -> assigner.assign(matches.isEmpty() ? 0L : 1L, SqlType.BIGINT, rowNumber, context);
                case VALUE ->
                    matches.isEmpty()
                            ? assignDefault(onEmpty, ErrorCode.MISSING_JSON_TABLE_VALUE, context)
                            : convertMatch(
                                    matches.size() == 1 ? matches.getFirst() : new JsonValue.Array(matches), context);
            };
        }

        private @Nullable Object convertMatch(JsonValue match, ConversionContext context) {
            boolean isStorable = assigner.type().kind() == TypeKind.JSON
                    || !(match instanceof JsonValue.Array || match instanceof JsonValue.Mapping);
            if (!isStorable) {
                return assignDefault(onError, ErrorCode.WRONG_JSON_TABLE_VALUE, context);
            }
            context.countRead(match);
            try {
                if (match instanceof JsonValue.Text(String encoded, String typeName)
                        && typeName.equals("BLOB")
                        && assigner.type().isString()) {
                    byte[] bytes = Base64.getDecoder().decode(encoded.substring(encoded.lastIndexOf(':') + 1));
                    return assigner.assign(bytes, SqlType.LONGBLOB, 1, context);
                }
                return assigner.assignJsonScalar(removeZoneDesignator(match), context);
            } catch (SqlException error) {
                if (error.isTransient()
                        || (onError == null && error.getCode() == ErrorCode.INVALID_JSON_VALUE_FOR_CAST)) {
                    throw error;
                }
                return assignDefault(onError, ErrorCode.JT_VALUE_OUT_OF_RANGE, context);
            }
        }

        /** A temporal column ignores the Z of an ISO 8601 timestamp. */
        private JsonValue removeZoneDesignator(JsonValue match) {
            return match instanceof JsonValue.Text text
                            && assigner.type().isTemporal()
                            && text.value().endsWith("Z")
                    ? new JsonValue.Text(text.value().substring(0, text.value().length() - 1))
                    : match;
        }

        private @Nullable Object assignDefault(@Nullable JsonValue value, ErrorCode error, ConversionContext context) {
            if (value == null) {
                throw new SqlException(error, assigner.columnName());
            }
            return assigner.assignJsonScalar(value, context);
        }
    }

    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        JsonValue root = document.evaluate(frame, context);
        var strictContext = new StrictEvaluationContext(context);
        long rowNumber = 0;
        for (JsonValue row : root == null ? List.<JsonValue>of() : rowPath.selectValues(root, context)) {
            context.countKeyedRow();
            rowNumber++;
            frame[rowSlot] = row;
            long heldBytes = 0;
            for (Field field : fields) {
                frame[field.slot] = field.computeValue(row, rowNumber, strictContext);
                heldBytes = context.reserveElementMemory(this, heldBytes, frame[field.slot]);
            }
            if (!consumer.acceptRow()) {
                return false;
            }
        }
        return true;
    }
}
