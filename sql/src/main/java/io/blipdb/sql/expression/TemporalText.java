package io.blipdb.sql.expression;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A computed date or time whose type is a string. As a number it is still all its digits, not only the year. */
public record TemporalText(Expression text) implements Expression {
    private static final Pattern SEPARATOR = Pattern.compile("(?<=\\d)[-: ]");

    Expression removeSeparators() {
        return Derivation.of(SqlType.LONGTEXT)
                .apply(
                        Operand.asString(text, Collation.DEFAULT),
                        (value, _) -> SEPARATOR.matcher(value).replaceAll(""));
    }

    @Override
    public SqlType type() {
        return text.type();
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        return text.evaluate(row, context);
    }

    @Override
    public Variability variability() {
        return text.variability();
    }

    @Override
    public Coercibility coercibility() {
        return text.coercibility();
    }
}
