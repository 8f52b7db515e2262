package io.blipdb.sql.expression;

import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A computed string or document whose size is charged to the statement, under the identity of {@code producer}. */
public record ChargedValue(Expression source, Object producer) implements Evaluator {
    /** Returns {@code source} itself if its values are small or not computed. */
    public static Expression chargeIfLarge(Expression source, Object producer) {
        SqlType type = source.type();
        if (Coercions.isLeaf(source)
                || source instanceof CaseSelection
                || source instanceof TemporalText
                || source instanceof MemberText
                || !(type.isString() || type.kind() == TypeKind.JSON)) {
            return source;
        }
        return Derivation.of(type)
                .withInheritedNullability()
                .withCoercibility(source.coercibility())
                .build(List.of(source), new ChargedValue(source, producer));
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
        Object value = source.evaluate(row, context);
        context.reserveValueMemory(producer, Values.estimateSizeBytes(value));
        return value;
    }
}
