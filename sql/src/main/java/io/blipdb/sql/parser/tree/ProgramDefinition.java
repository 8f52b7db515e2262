package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** CREATE, ALTER or DROP of a stored program. A null definer is the current user. */
public sealed interface ProgramDefinition {
    /** Null means not written. {@code dataAccess} is text such as READS SQL DATA. */
    record Characteristics(
            boolean deterministic,
            @Nullable String dataAccess,
            @Nullable Boolean invokerSecurity,
            @Nullable String comment) {}

    /** Only a function has a {@code returnType}. */
    record CreateRoutine(
            ProgramKind kind,
            TableName name,
            SchemaStatement.ExistingTableAction ifExists,
            @Nullable UserName definer,
            String parameterText,
            @Nullable DataType returnType,
            Characteristics characteristics,
            ProgramBody body)
            implements ProgramDefinition {}

    record AlterRoutine(ProgramKind kind, TableName name, Characteristics characteristics)
            implements ProgramDefinition {}

    /** FOLLOWS or PRECEDES. */
    record TriggerOrder(boolean follows, String otherName) {}

    record CreateTrigger(
            TableName name,
            SchemaStatement.ExistingTableAction ifExists,
            @Nullable UserName definer,
            TriggerEvent event,
            TableName table,
            @Nullable TriggerOrder order,
            ProgramBody body)
            implements ProgramDefinition {}

    record DropProgram(ProgramKind kind, TableName name, boolean ifExists) implements ProgramDefinition {}
}
