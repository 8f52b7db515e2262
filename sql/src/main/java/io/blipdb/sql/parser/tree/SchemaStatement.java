package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or maintains databases, tables and views. */
public sealed interface SchemaStatement extends Statement {
    record CreateDatabase(String name, boolean ifNotExists, TableOptions options) implements SchemaStatement {}

    record AlterDatabase(@Nullable String name, TableOptions options) implements SchemaStatement {}

    record DropDatabase(String name, boolean ifExists) implements SchemaStatement {}

    /** What CREATE does if the name is taken: by default, with IF NOT EXISTS, and with OR REPLACE. */
    enum ExistingTableAction {
        FAIL,
        KEEP,
        REPLACE
    }

    /** {@code query} is that of CREATE TABLE ... AS SELECT. */
    record CreateTable(
            TableName name,
            boolean temporary,
            ExistingTableAction ifExists,
            List<TableElement> elements,
            TableOptions options,
            @Nullable Partitioning partitioning,
            WriteStatement.DuplicateHandling duplicateHandling,
            @Nullable Query query)
            implements SchemaStatement {}

    record CreateTableLike(TableName name, boolean temporary, ExistingTableAction ifExists, TableName source)
            implements SchemaStatement {}

    /**
     * ALTER TABLE, CREATE INDEX or DROP INDEX. LOCK=NONE, FORCE and ENABLE or DISABLE KEYS choose a method rather
     * than a result and leave no action, so {@code actions} can be empty.
     *
     * @param isIndexStatement whether it was written as CREATE INDEX or DROP INDEX
     */
    record AlterTable(TableName name, List<AlterAction> actions, boolean isIndexStatement, boolean ifExists)
            implements SchemaStatement {
        public AlterTable(TableName name, List<AlterAction> actions, boolean isIndexStatement) {
            this(name, actions, isIndexStatement, false);
        }
    }

    record DropTable(List<TableName> names, boolean temporary, boolean ifExists) implements SchemaStatement {}

    /** The options that are null have defaults that depend on the others. */
    record CreateSequence(
            TableName name,
            ExistingTableAction ifExists,
            long increment,
            @Nullable Long minimum,
            @Nullable Long maximum,
            @Nullable Long start,
            long cacheSize,
            boolean cycles)
            implements SchemaStatement {}

    record DropSequence(List<TableName> names, boolean ifExists) implements SchemaStatement {}

    record TruncateTable(TableName name) implements SchemaStatement {}

    record TableRename(TableName oldName, TableName newName) {}

    record RenameTable(List<TableRename> renames) implements SchemaStatement {}

    enum ViewMode {
        CREATE,
        CREATE_OR_REPLACE,
        ALTER
    }

    /** {@code queryText} parses to {@code query} under the default sql_mode; a null definer is the current user. */
    record CreateView(
            TableName name,
            ViewMode mode,
            List<String> columnNames,
            Query query,
            String queryText,
            String algorithm,
            boolean hasDefinerClause,
            @Nullable UserName definer,
            boolean hasSecurityClause,
            boolean invokerSecurity,
            @Nullable String checkOption)
            implements SchemaStatement {}

    record DropView(List<TableName> names, boolean ifExists) implements SchemaStatement {}

    record DefineProgram(ProgramDefinition definition) implements SchemaStatement {}

    enum MaintenanceOperation {
        ANALYZE,
        CHECK,
        OPTIMIZE,
        REPAIR
    }

    record MaintainTable(MaintenanceOperation operation, List<TableName> names) implements SchemaStatement {}
}
