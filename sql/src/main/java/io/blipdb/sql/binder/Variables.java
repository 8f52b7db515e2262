package io.blipdb.sql.binder;

import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.UserVariableValue;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.convert.Conversions;
import java.util.List;

/** Binds user and system variables. A variable keeps the type that it had when the statement was planned. */
final class Variables {
    private Variables() {}

    static Expression bindUserVariable(String name, BindingContext bindingContext) {
        SqlType currentType = bindingContext.getUserVariableType(name);
        if (currentType.kind() == TypeKind.NULL) {
            return new UserVariableValue(
                    name, SqlType.LONGTEXT.withCollation(bindingContext.getConnectionCollation()), true);
        }
        SqlType type = widenType(currentType);
        // As in MySQL, a DECIMAL variable shows its own digits, but results that are computed from it have the maximum.
        return new UserVariableValue(
                name,
                type.kind() == TypeKind.DECIMAL
                        ? SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, SqlType.MAX_DECIMAL_SCALE)
                                .withoutPadding()
                        : type);
    }

    /** The variables of a stored program are the parameters of its statements. Unlike a literal, one has the coercibility of a column. */
    static Expression bindLocalVariable(int slot, BindingContext bindingContext) {
        SqlType type = bindingContext.getParameterType(slot);
        return Derivation.of(type)
                .withVariability(Variability.STATEMENT)
                .withCoercibility(Coercibility.IMPLICIT.adjustTo(type))
                .build(List.of(), (_, context) -> context.getParameter(slot));
    }

    static Expression bindSystemVariable(ExpressionNode.SystemVariable variable, BindingContext bindingContext) {
        SqlType type = bindingContext.getSystemVariableType(variable.scope(), variable.name());
        return Derivation.of(type)
                .withVariability(Variability.STATEMENT)
                .withCoercibility(Coercibility.SYSTEM_CONSTANT)
                .build(List.of(), (_, context) -> {
                    TypedValue current = context.getSession().getSystemVariable(variable.scope(), variable.name());
                    return Conversions.convert(current.value(), current.type(), type, context);
                });
    }

    static Expression bindAssignment(String name, Expression source, BindingContext bindingContext) {
        SqlType type = widenType(source.type());
        bindingContext.recordAssignment(name, type);
        Expression converted = Coercions.coerceFamily(source, type);
        return Derivation.of(type.isInteger() || source.type().kind() == TypeKind.FLOAT ? type : converted.type())
                .withVariability(Variability.VOLATILE)
                .build(List.of(source), (row, context) -> {
                    Object value = converted.evaluate(row, context);
                    context.getSession()
                            .setUserVariable(
                                    name,
                                    source.type().kind() == TypeKind.NULL
                                            ? TypedValue.NULL
                                            : new TypedValue(type, value));
                    // Cached values may have been computed from the variable.
                    context.getExecutionCache().clear();
                    return value;
                });
    }

    /** A user variable holds an integer, a decimal, a double or a string. */
    private static SqlType widenType(SqlType type) {
        return switch (type.family()) {
            case INTEGER -> type.unsigned() ? SqlType.BIGINT_UNSIGNED : SqlType.BIGINT;
            case DECIMAL -> SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, type.scale());
            case DOUBLE -> SqlType.DOUBLE;
            case NULL, BINARY -> SqlType.LONGBLOB;
            case STRING -> SqlType.LONGTEXT.withCollation(type.collation());
            default -> SqlType.LONGTEXT;
        };
    }
}
