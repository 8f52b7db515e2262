package io.blipdb.sql.expression;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.Conversions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The current value of a user variable, converted to {@code type}.
 *
 * @param isUnset whether the variable had no type when it was bound. As in MySQL, it is then text like a placeholder
 */
public record UserVariableValue(String name, SqlType type, boolean isUnset) implements Expression {
    public UserVariableValue(String name, SqlType type) {
        this(name, type, false);
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        TypedValue current = context.getSession().getUserVariable(name);
        if (isUnset && current.value() instanceof byte[] bytes && !isValidText(bytes)) {
            throw RefusedOperands.UNSET_VARIABLE_AS_TEXT.createError();
        }
        context.reserveValueMemory(this, Values.estimateSizeBytes(current.value()));
        return current.value() instanceof BigDecimal && type.isUnpadded()
                ? current.value()
                : Conversions.convert(current.value(), current.type(), type, context);
    }

    private boolean isValidText(byte[] bytes) {
        CharacterSet characterSet = type.collation().getCharacterSet();
        return Arrays.equals(bytes, characterSet.encode(characterSet.decode(bytes)));
    }

    @Override
    public Variability variability() {
        return Variability.STATEMENT;
    }

    @Override
    public Coercibility coercibility() {
        return (isUnset ? Coercibility.LITERAL : Coercibility.IMPLICIT).adjustTo(type);
    }

    /** Returns {@code value} as a variable holds it: a number, or a string without any other meaning. */
    public static TypedValue toStoredValue(TypedValue value, ConversionContext context) {
        SqlType type = value.type();
        if (type.collation().findBinaryFormat() != null) {
            return new TypedValue(type.withCollation(Collation.LATIN1_SWEDISH_CI), value.value());
        }
        if (!type.isTemporal() && !type.hasMembers() && !type.isBinaryLiteral() && type.kind() != TypeKind.JSON) {
            return value;
        }
        SqlType textType = SqlType.LONGTEXT.withCollation(
                Objects.requireNonNullElse(CommonTypes.findCollation(type), Collation.DEFAULT));
        return new TypedValue(textType, Conversions.convert(value.value(), type, textType, context));
    }
}
