package io.blipdb.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * A condition, as SQL text, that must not be false for any row while it is {@code enforced}.
 *
 * @param partitionScheme the partitions whose bounds the condition stands for, or null
 * @param explicitlyNamed whether the CHECK clause had a name; null for a check that an earlier release has stored
 */
public record CheckConstraint(
        String name,
        String expression,
        boolean enforced,
        @Nullable PartitionScheme partitionScheme,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean explicitlyNamed) {
    /** Returns whether a CHECK clause created this constraint. No statement can see or name any other. */
    public boolean isDeclared() {
        return partitionScheme == null;
    }

    public CheckConstraint withName(String newName) {
        return new CheckConstraint(newName, expression, enforced, partitionScheme, explicitlyNamed);
    }

    public SqlException createViolation() {
        return partitionScheme == null
                ? new SqlException(ErrorCode.CHECK_CONSTRAINT_VIOLATED, name)
                : new SqlException(ErrorCode.NO_PARTITION_FOR_GIVEN_VALUE, String.join(", ", partitionScheme.key()));
    }
}
