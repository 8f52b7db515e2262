package io.blipdb.sql.function.aggregate;

import io.blipdb.sql.type.SqlType;
import java.util.function.Supplier;

/** A bound aggregate call, with its arguments, DISTINCT and ORDER BY. Immutable. */
public record Aggregate(SqlType type, boolean nullable, Supplier<Accumulator> accumulatorFactory) {
    public Accumulator createAccumulator() {
        return accumulatorFactory.get();
    }
}
