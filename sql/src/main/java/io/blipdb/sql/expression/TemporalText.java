package io.blipdb.sql.expression;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A computed date or time whose type is a string. Where a number is needed, it is that of {@code number}, not only its first field. */
public record TemporalText(Expression text, Expression number) implements Expression {
    private static final Pattern SEPARATOR = Pattern.compile("(?<=\\d)[-: ]");

    /** Creates a value whose number is all the digits of {@code text}. */
    public TemporalText(Expression text) {
        this(
                text,
                Derivation.of(SqlType.LONGTEXT)
                        .apply(
                                Operand.asString(text, Collation.DEFAULT),
                                (value, _) -> SEPARATOR.matcher(value).replaceAll("")));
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
