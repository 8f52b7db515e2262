package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** SHOW, or DESCRIBE of a table. */
public sealed interface ShowStatement extends Statement {
    enum ListingKind {
        DATABASES,
        TABLES,
        TABLE_STATUS,
        COLUMNS,
        INDEXES,
        VARIABLES,
        STATUS,
        PROCESSLIST,
        CHARACTER_SETS,
        COLLATIONS,
        ENGINES,
        PLUGINS,
        PRIVILEGES,
        TRIGGERS,
        EVENTS,
        PROCEDURE_STATUS,
        FUNCTION_STATUS,
        BINARY_LOG_STATUS,
        BINARY_LOGS,
        OPEN_TABLES,
        REPLICAS,
        REPLICA_STATUS
    }

    /** Returns whether MySQL answers from InnoDB tables, which uses up the characteristics of SET TRANSACTION. */
    default boolean isTransactional() {
        return this instanceof ShowListing listing
                && switch (listing.kind()) {
                    case DATABASES,
                            TABLES,
                            TABLE_STATUS,
                            COLUMNS,
                            INDEXES,
                            CHARACTER_SETS,
                            COLLATIONS,
                            TRIGGERS,
                            EVENTS,
                            PROCEDURE_STATUS,
                            FUNCTION_STATUS -> true;
                    default -> false;
                };
    }

    /** Returns whether MySQL executes the statement as a SELECT, which sets FOUND_ROWS(). */
    default boolean setsFoundRows() {
        return isTransactional()
                || (this instanceof ShowListing listing
                        && (listing.kind() == ListingKind.VARIABLES || listing.kind() == ListingKind.STATUS));
    }

    /** A list of objects. Only COLUMNS and INDEXES have a {@code table}, and only VARIABLES and STATUS a scope. */
    record ShowListing(
            ListingKind kind,
            boolean full,
            VariableScope scope,
            @Nullable String database,
            @Nullable String table,
            @Nullable String likePattern,
            @Nullable ExpressionNode where)
            implements ShowStatement {}

    record ShowCreateDatabase(String name, boolean ifNotExists) implements ShowStatement {}

    record ShowCreateTable(TableName name) implements ShowStatement {}

    record ShowCreateView(TableName name) implements ShowStatement {}

    record ShowCreateProgram(ProgramKind kind, TableName name) implements ShowStatement {}

    record ShowCreateUser(@Nullable UserName user) implements ShowStatement {}

    record ShowGrants(@Nullable UserName user) implements ShowStatement {}

    /** SHOW WARNINGS or ERRORS, or their {@code COUNT(*)} form; {@code rowCount} is the maximum long without LIMIT. */
    record ShowWarnings(boolean errorsOnly, boolean countOnly, long offset, long rowCount) implements ShowStatement {}
}
