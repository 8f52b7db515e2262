package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * A stored procedure or function. Its name is case-insensitive.
 *
 * @param returnType null for a procedure
 * @param dataAccess text such as READS SQL DATA, which has no effect
 */
public record Routine(
        ProgramKind kind,
        QualifiedName name,
        String parameterText,
        @Nullable SqlType returnType,
        String bodyText,
        boolean deterministic,
        String dataAccess,
        boolean invokerSecurity,
        String comment,
        ProgramOrigin origin,
        long alterationEpochSecond) {
    public static final String DEFAULT_DATA_ACCESS = "CONTAINS SQL";

    public static PrivilegeScope getPrivilegeScope(ProgramKind kind, QualifiedName name) {
        return PrivilegeScope.ofRoutine(kind.name(), name.database(), name.name());
    }

    public PrivilegeScope getPrivilegeScope() {
        return getPrivilegeScope(kind, name);
    }

    /** Returns this routine with those of {@code changes} that are written. */
    public Routine withCharacteristics(ProgramDefinition.Characteristics changes, long epochSecond) {
        return new Routine(
                kind,
                name,
                parameterText,
                returnType,
                bodyText,
                deterministic,
                requireNonNullElse(changes.dataAccess(), dataAccess),
                requireNonNullElse(changes.invokerSecurity(), invokerSecurity),
                requireNonNullElse(changes.comment(), comment),
                origin,
                epochSecond);
    }
}
