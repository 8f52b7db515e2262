package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.metadata.CreateStatementText;
import io.blipdb.sql.metadata.ViewDescriber;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.function.Consumer;

/** CREATE VIEW and ALTER VIEW. Planning the query validates it and requires its privileges. */
final class CreateViewStatement {
    private final SchemaStatement.CreateView statement;
    private final String queryText;
    private final Collation collation;
    private final TransactionManager manager;
    private final List<String> queryColumnNames;
    private final List<String> defaultColumnNames;

    /** Only the execution tells whether {@code statement} comes from MariaDB, which has other rules for names. */
    static Consumer<DefinitionContext> planStatement(SchemaStatement.CreateView statement, PlanningContext planning) {
        var planned = new CreateViewStatement(statement, planning, false);
        return context -> (context.session().isFromMariaDb()
                        ? new CreateViewStatement(statement, planning, true)
                        : planned)
                .execute(context);
    }

    private CreateViewStatement(SchemaStatement.CreateView statement, PlanningContext planning, boolean isFromMariaDb) {
        this.statement = statement;
        this.collation = planning.getConnectionCollation();
        this.manager = planning.getTransactionManager();
        var describer = new ViewDescriber(planning) {
            @Override
            public Collation getConnectionCollation() {
                return collation;
            }
        };
        var normalized = new ViewNormalizer(statement, planning, isFromMariaDb)
                .normalizeQuery(listLabels(statement.queryText(), describer));
        this.queryText = normalized.text();
        this.queryColumnNames = listLabels(queryText, describer);
        this.defaultColumnNames = normalized.columnNames();
    }

    private static List<String> listLabels(String query, ViewDescriber describer) {
        return describer.describeQuery(SqlParser.parseQuery(query)).stream()
                .map(ResultColumn::name)
                .toList();
    }

    private void execute(DefinitionContext context) {
        QualifiedName name = context.authorizeTable(statement.name(), Privilege.CREATE_VIEW);
        boolean replaces = statement.mode() != SchemaStatement.ViewMode.CREATE;
        if (replaces) {
            context.authorizeTable(statement.name(), Privilege.DROP);
        }
        List<String> columnNames = getColumnNames();
        Runnable addNotes = context.computeEdit(editor -> {
            View view = createView(name, columnNames, editor, context);
            if (replaces && editor.findTable(name) != null) {
                throw new SqlException(ErrorCode.WRONG_OBJECT, name.database(), name.name(), "VIEW");
            }
            if (statement.mode() == SchemaStatement.ViewMode.ALTER && editor.findView(name) == null) {
                throw new SqlException(ErrorCode.NO_SUCH_TABLE, name.database(), name.name());
            }
            if (!replaces || editor.findView(name) == null) {
                editor.checkAvailableName(name);
            }
            editor.putView(view);
            Catalog catalog = editor.getOriginalCatalog();
            context.logView(
                    editor,
                    () -> CreateStatementText.formatViewReplacement(
                            LoggedViewQuery.rewriteView(view, catalog, manager)));
            return () -> ProgramStatements.noteMissingDefiner(view.definer(), catalog, context);
        });
        addNotes.run();
    }

    /** ALTER VIEW keeps the algorithm, definer and security that it does not specify. */
    private View createView(
            QualifiedName name, List<String> columnNames, CatalogEditor editor, DefinitionContext context) {
        View altered = statement.mode() == SchemaStatement.ViewMode.ALTER ? editor.findView(name) : null;
        AccountName definer = altered == null || statement.hasDefinerClause()
                ? context.resolveAccount(statement.definer())
                : altered.definer();
        return new View(
                name,
                queryText,
                requireNonNullElse(context.names().defaultDatabase(), name.database()),
                columnNames,
                queryColumnNames,
                altered != null && statement.algorithm().equals("UNDEFINED")
                        ? altered.algorithm()
                        : statement.algorithm(),
                context.authorizeDefiner(definer, editor),
                (altered == null || statement.hasSecurityClause())
                        ? statement.invokerSecurity()
                        : altered.invokerSecurity(),
                statement.checkOption(),
                collation);
    }

    private List<String> getColumnNames() {
        List<String> names = statement.columnNames().isEmpty() ? defaultColumnNames : statement.columnNames();
        if (names.size() != queryColumnNames.size()) {
            throw new SqlException(ErrorCode.VIEW_WRONG_LIST);
        }
        names.forEach(name -> Identifiers.checkName(name, ErrorCode.WRONG_COLUMN_NAME));
        Identifiers.checkDistinct(names, ErrorCode.DUP_FIELDNAME);
        return names;
    }
}
