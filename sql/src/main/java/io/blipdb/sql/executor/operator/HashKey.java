package io.blipdb.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.codec.TaggedValues;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes objects that are equal exactly when the values of a list of expressions are equal in SQL. */
public final class HashKey {
    private final Expression[] parts;
    private final SqlType[] types;

    public HashKey(List<? extends Expression> parts) {
        this.parts = parts.toArray(Expression[]::new);
        this.types = parts.stream().map(Expression::type).toArray(SqlType[]::new);
    }

    /** Returns the key under which NULL equals NULL, as in GROUP BY and DISTINCT. */
    public Object computeGroupKey(@Nullable Object[] frame, EvaluationContext context) {
        return requireNonNull(computeKey(frame, context, true));
    }

    /** Returns the key for an equality comparison, or null if a part is NULL and so equals nothing. */
    public @Nullable Object computeJoinKey(@Nullable Object[] frame, EvaluationContext context) {
        return computeKey(frame, context, false);
    }

    /** Returns bytes that are equal exactly if the keys are. They start with a hash, by which they sort quickly. */
    public static byte[] encodeKey(Object key) {
        return Bytes.concat(
                Ints.toByteArray(key.hashCode()),
                TaggedValues.encodeValues(
                        key instanceof CompositeKey composite ? composite.parts : new Object[] {key}));
    }

    private @Nullable Object computeKey(@Nullable Object[] frame, EvaluationContext context, boolean allowsNull) {
        if (parts.length == 1) {
            return computePart(0, frame, context, allowsNull);
        }
        Object[] key = new Object[parts.length];
        long heldBytes = 0;
        for (int index = 0; index < parts.length; index++) {
            Object part = computePart(index, frame, context, allowsNull);
            if (part == null) {
                return null;
            }
            key[index] = part;
            heldBytes = context.reserveElementMemory(this, heldBytes, part);
        }
        return new CompositeKey(key);
    }

    private @Nullable Object computePart(
            int index, @Nullable Object[] frame, EvaluationContext context, boolean allowsNull) {
        Object value = parts[index].evaluate(frame, context);
        return value == null && !allowsNull ? null : Values.toHashKey(types[index], value);
    }

    /** A {@code List} would do, but its multiplier of 31 makes pairs of small integers collide. */
    record CompositeKey(Object[] parts) {
        private static final int GOLDEN_RATIO = 0x9E3779B1;

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof CompositeKey key && Arrays.equals(parts, key.parts);
        }

        @Override
        public int hashCode() {
            int hash = 0;
            for (Object part : parts) {
                hash = hash * GOLDEN_RATIO + part.hashCode();
            }
            return hash;
        }
    }
}
