package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A condition, as SQL text, that must not be false for any row while it is {@code enforced}.
 *
 * @param partitionScheme the partitions whose bounds the condition stands for, or null
 * @param explicitlyNamed whether the CHECK clause had a name; null for a check that an earlier release has stored
 * @param originalName the explicit name, if renaming the table has changed it; MariaDB keeps that name
 */
public record CheckConstraint(
        String name,
        String expression,
        boolean enforced,
        @Nullable PartitionScheme partitionScheme,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean explicitlyNamed,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String originalName) {
    private static final Pattern JSON_CONDITION =
            Pattern.compile("(?iU)\\({0,2}json_valid\\((?:`((?:[^`]|``)+)`|([\\w$]+))\\){1,3}");

    public CheckConstraint(
            String name,
            String expression,
            boolean enforced,
            @Nullable PartitionScheme partitionScheme,
            boolean explicitlyNamed) {
        this(name, expression, enforced, partitionScheme, explicitlyNamed, null);
    }

    /** Returns the name of the column if the condition is {@code json_valid(column)}, or else null. */
    public @Nullable String findJsonColumnName() {
        StepCounter.countStep();
        Matcher matcher = JSON_CONDITION.matcher(expression);
        if (!matcher.matches()) {
            return null;
        }
        return matcher.group(1) == null ? matcher.group(2) : matcher.group(1).replace("``", "`");
    }

    /** Returns whether a CHECK clause created this constraint. No statement can see or name any other. */
    public boolean isDeclared() {
        return partitionScheme == null;
    }

    public CheckConstraint withName(String newName) {
        return new CheckConstraint(newName, expression, enforced, partitionScheme, explicitlyNamed, null);
    }

    /** Returns this check with the {@code newName} that follows from a new name of its table. */
    public CheckConstraint withDerivedName(String newName) {
        boolean changesExplicitName =
                originalName == null && !newName.equals(name) && requireNonNullElse(explicitlyNamed, true);
        return new CheckConstraint(
                newName,
                expression,
                enforced,
                partitionScheme,
                explicitlyNamed,
                changesExplicitName ? name : originalName);
    }

    public CheckConstraint withEnforcement(boolean isEnforced) {
        return new CheckConstraint(name, expression, isEnforced, partitionScheme, explicitlyNamed, originalName);
    }

    public SqlException createViolation() {
        return partitionScheme == null
                ? new SqlException(ErrorCode.CHECK_CONSTRAINT_VIOLATED, name)
                : new SqlException(ErrorCode.NO_PARTITION_FOR_GIVEN_VALUE, String.join(", ", partitionScheme.key()));
    }
}
