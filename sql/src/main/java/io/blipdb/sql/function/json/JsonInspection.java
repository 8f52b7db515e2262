package io.blipdb.sql.function.json;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.ColumnAssigner;
import io.blipdb.sql.type.json.JsonPath;
import io.blipdb.sql.type.json.JsonReader;
import java.util.ArrayList;
import java.util.List;

/** Functions that extract from a document or describe it. */
public final class JsonInspection {
    private JsonInspection() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("json_extract", 2, FunctionRegistry.UNLIMITED, JsonInspection::bindExtract);
        registry.define("json_value", 7, JsonInspection::bindValue);
        registry.define(
                "json_keys",
                1,
                2,
                call -> Derivation.of(SqlType.JSON)
                        .apply(
                                JsonArguments.asSelection(call, 1, JsonPath::selectWithoutWrapping),
                                (value, _) -> value instanceof JsonValue.Mapping object
                                        ? new JsonValue.Array(object.members().keySet().stream()
                                                .<JsonValue>map(JsonValue.Text::new)
                                                .toList())
                                        : null));
        registry.define(
                "json_length",
                1,
                2,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(
                                JsonOperands.asScalar(bindExtract(call.withDefault(1, "$"))), (value, _) -> (long)
                                        (value instanceof JsonValue.Mapping ? value.getChildren() : value.asElements())
                                                .size()));
        registry.define(
                "json_depth",
                1,
                call -> Derivation.of(SqlType.BIGINT)
                        .apply(JsonArguments.asDocument(call, 0), (document, _) -> (long) document.getDepth()));
        registry.define(
                "json_type",
                1,
                call -> JsonArguments.deriveText(SqlType.ofVarchar(17, Collation.UTF8MB4_BIN))
                        .apply(JsonArguments.asDocument(call, 0), (document, _) -> getTypeName(document)));
        registry.define("json_valid", 1, JsonInspection::bindValidity);
    }

    private static Expression bindValidity(Call call) {
        SqlType type = call.getType(0);
        if (type.isNumeric() || type.isTemporal() || type.hasMembers()) {
            return new Constant(Logic.FALSE, SqlType.PREDICATE);
        }
        return Derivation.of(SqlType.PREDICATE)
                .apply(
                        Operand.asValue(call.get(0)),
                        (value, context) -> Logic.toValue(
                                value instanceof String text
                                        ? isValidText(text, call, context)
                                        : value instanceof JsonValue));
    }

    private static Expression bindExtract(Call call) {
        return Derivation.of(SqlType.JSON)
                .apply(
                        JsonArguments.asDocument(call, 0),
                        Operand.ofAll(call.convertFrom(1, index -> JsonArguments.asPath(call, index))),
                        (document, paths, context) -> {
                            List<JsonValue> matches = new ArrayList<>();
                            for (JsonPath path : paths) {
                                matches.addAll(path.selectValues(document, context));
                                context.reserveValueMemory(call, matches.size() * JsonValue.NODE_BYTES);
                            }
                            if (matches.isEmpty()) {
                                return null;
                            }
                            return paths.size() > 1 || paths.getFirst().hasWildcard()
                                    ? new JsonValue.Array(matches)
                                    : matches.getFirst();
                        });
    }

    /**
     * The arguments are the document, the path, a NULL of the result type, and for ON EMPTY and ON ERROR the defaults
     * and then whether they are ERROR.
     */
    private static Expression bindValue(Call call) {
        SqlType declared = call.getType(2);
        SqlType type = declared.isString() && declared.length() == 0
                ? SqlType.LONGTEXT.withCollation(declared.collation())
                : declared;
        ColumnAssigner assigner = new ColumnAssigner(call.name(), type);
        Operand<List<JsonValue>> selection = JsonArguments.asDocument(call, 0)
                .combineWith(
                        JsonArguments.asPath(call, 1),
                        (document, path, context) -> path.selectValues(document, context));
        Expression onEmpty = Coercions.coerceTo(call.get(3), type);
        Expression onError = Coercions.coerceTo(call.get(4), type);
        boolean failsOnEmpty = call.getConstantOr(5, 0) != 0;
        boolean failsOnError = call.getConstantOr(6, 0) != 0;
        return Derivation.of(type).withCoercibility(Coercibility.LITERAL).build(call.arguments(), (row, context) -> {
            List<JsonValue> matches = selection.evaluate(row, context);
            if (matches == null) {
                return null;
            }
            if (matches.size() != 1) {
                if (matches.isEmpty() ? failsOnEmpty : failsOnError) {
                    throw new SqlException(
                            matches.isEmpty() ? ErrorCode.MISSING_JSON_VALUE : ErrorCode.MULTIPLE_JSON_VALUES,
                            call.name());
                }
                return (matches.isEmpty() ? onEmpty : onError).evaluate(row, context);
            }
            try {
                if (type.hasDate() && !isDateText(matches.getFirst(), type)) {
                    throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, type.kind(), call.name());
                }
                return assigner.assignJsonScalar(matches.getFirst(), new StrictEvaluationContext(context));
            } catch (SqlException error) {
                if (error.isTransient()) {
                    throw error;
                }
                if (failsOnError) {
                    throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, type.kind(), call.name());
                }
                return onError.evaluate(row, context);
            }
        });
    }

    /** JSON_VALUE reads no number as a date, and an ISO 8601 timestamp with delimiters only as a DATE. */
    private static boolean isDateText(JsonValue value, SqlType type) {
        return value == JsonValue.Literal.NULL
                || (value instanceof JsonValue.Text text
                        && (type.kind() == TypeKind.DATE
                                || !(text.value().contains("T") && text.value().contains("-"))));
    }

    private static boolean isValidText(String text, Call call, EvaluationContext context) {
        context.reserveValueMemory(call, JsonReader.estimateDocumentBytes(text));
        try {
            JsonReader.parseArgument(text, 1, "json_valid");
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private static String getTypeName(JsonValue value) {
        return switch (value) {
            case JsonValue.Literal literal -> literal == JsonValue.Literal.NULL ? "NULL" : "BOOLEAN";
            case JsonValue.Numeric number ->
                number.unsigned()
                                || (number.family() == TypeFamily.INTEGER
                                        && !NumericRange.BIGINT.contains(number.value()))
                        ? "UNSIGNED INTEGER"
                        : number.family().name();
            case JsonValue.Text text -> text.typeName();
            case JsonValue.Array _ -> "ARRAY";
            case JsonValue.Mapping _ -> "OBJECT";
        };
    }
}
