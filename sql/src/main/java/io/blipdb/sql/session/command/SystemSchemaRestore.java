package io.blipdb.sql.session.command;

import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.variable.SystemVariable;
import org.jspecify.annotations.Nullable;

/**
 * Skips the part of {@code mysqldump --all-databases} that recreates MySQL's own tables, so that the application's
 * databases after it are restored. A dump is recognized by its header, which turns {@code unique_checks} off.
 */
public final class SystemSchemaRestore {
    public static final SessionCommand COMMAND = SessionCommand.ofLocal(context -> {
        if (context.getState().getVariables().isEnabled(SystemVariable.UNIQUE_CHECKS)) {
            throw SqlException.unsupported("changing the tables of the mysql database");
        }
        context.addWarning(
                ErrorCode.NOT_SUPPORTED_YET,
                "The mysql database is not restored; create accounts with CREATE USER and GRANT");
    });

    private SystemSchemaRestore() {}

    /** Returns whether {@link #COMMAND} replaces {@code statement}. */
    public static boolean replacesStatement(Statement statement, @Nullable String defaultDatabase) {
        return Database.MYSQL.equals(defaultDatabase)
                && switch (statement) {
                    case SchemaStatement.DropTable drop ->
                        drop.names().stream().allMatch(name -> name.database() == null);
                    case SchemaStatement.CreateTable create -> create.name().database() == null;
                    case SchemaStatement.AlterTable alter ->
                        alter.name().database() == null && alter.actions().isEmpty();
                    case SessionStatement.LockTables lock ->
                        lock.locks().stream()
                                .allMatch(item -> item.write() && item.table().database() == null);
                    case WriteStatement.Insert insert -> insert.table().database() == null;
                    default -> false;
                };
    }
}
