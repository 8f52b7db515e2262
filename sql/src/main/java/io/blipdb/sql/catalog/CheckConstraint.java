package io.blipdb.sql.catalog;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition, as SQL text, that must not be false for any row while it is {@code enforced}.
 *
 * @param partitionKey the key of PARTITION BY if the condition stands for the partition definitions, and otherwise null
 */
public record CheckConstraint(
        String name,
        String expression,
        boolean enforced,
        @Nullable List<String> partitionKey) {
    /** Returns whether a CHECK clause created this constraint. No statement can see or name any other. */
    public boolean isDeclared() {
        return partitionKey == null;
    }

    public CheckConstraint withName(String newName) {
        return new CheckConstraint(newName, expression, enforced, partitionKey);
    }

    public SqlException createViolation() {
        return partitionKey == null
                ? new SqlException(ErrorCode.CHECK_CONSTRAINT_VIOLATED, name)
                : new SqlException(ErrorCode.NO_PARTITION_FOR_GIVEN_VALUE, String.join(", ", partitionKey));
    }
}
