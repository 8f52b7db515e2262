package io.blipdb.sql.metadata;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UserName;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans SHOW statements. The plans check privileges when they execute, before they reveal whether an object exists. */
public final class ShowPlanner {
    private static final SqlType TEXT_TYPE = SqlType.ofVarchar(1024);

    private ShowPlanner() {}

    public static ExecutableStatement plan(ShowStatement statement, PlanningContext planning) {
        return switch (statement) {
            case ShowStatement.ShowListing listing -> ListingPlanner.planListing(listing, planning);
            case ShowStatement.ShowCreateDatabase show -> planCreateDatabase(show, planning.getCatalog());
            case ShowStatement.ShowCreateTable(TableName name) -> planCreateTable(name, planning);
            case ShowStatement.ShowCreateView(TableName name) -> planCreateView(name, planning);
            case ShowStatement.ShowCreateProgram show -> ProgramRows.planCreate(show, planning);
            case ShowStatement.ShowCreateUser show -> planCreateUser(show.user(), planning.getCatalog());
            case ShowStatement.ShowGrants show -> planGrants(show.user(), planning.getCatalog());
            case ShowStatement.ShowWarnings show -> planWarnings(show);
        };
    }

    static void checkDatabaseAccess(StatementContext context, Catalog catalog, String name) {
        Account account = context.getSessionMetadata().getAccount();
        if (!Database.isAccessible(name, account)) {
            throw AccessControl.createDatabaseAccessError(account, name);
        }
        catalog.getDatabase(name);
    }

    static void checkTableAccess(StatementContext context, Catalog catalog, QualifiedName name) {
        Account account = context.getSessionMetadata().getAccount();
        if (catalog.findTemporaryTable(name) == null && !account.canAccessTable(name.database(), name.name())) {
            throw new SqlException(
                    ErrorCode.TABLEACCESS_DENIED_ERROR,
                    "SHOW",
                    account.name().user(),
                    account.name().host(),
                    name.name());
        }
        context.getSessionMetadata().checkDefinitionAccess(catalog, name);
    }

    private static ShowPlan planCreateDatabase(ShowStatement.ShowCreateDatabase show, Catalog catalog) {
        return new ShowPlan(Kind.READ, createTextColumns("Database", "Create Database"), (context, rows) -> {
            checkDatabaseAccess(context, catalog, show.name());
            rows.addRow(
                    show.name(),
                    CreateStatementText.formatDatabase(catalog.getDatabase(show.name()), show.ifNotExists()));
        });
    }

    private static ShowPlan planCreateTable(TableName tableName, PlanningContext planning) {
        QualifiedName name = new NameResolver(planning.getDefaultDatabase()).resolveTable(tableName);
        Catalog catalog = planning.getCatalog();
        TransactionManager manager = planning.getTransactionManager();
        if (catalog.findView(name) != null) {
            return planCreateView(tableName, planning);
        }
        return new ShowPlan(Kind.READ, createTextColumns("Table", "Create Table"), (context, rows) -> {
            context.requireWorkerThread();
            checkTableAccess(context, catalog, name);
            Table table = catalog.getTable(name);
            Long nextAutoIncrement =
                    new MetadataSource(catalog, manager, context, NameFilter.ALL).readAutoIncrement(table);
            rows.addRow(name.name(), CreateStatementText.formatTable(table, nextAutoIncrement, context.getTimeZone()));
        });
    }

    private static ShowPlan planCreateView(TableName viewName, PlanningContext planning) {
        String defaultDatabase = planning.getDefaultDatabase();
        QualifiedName name = new NameResolver(defaultDatabase).resolveTable(viewName);
        Catalog catalog = planning.getCatalog();
        planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.SELECT, name.database(), name.name()));
        planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.SHOW_VIEW, name.database(), name.name()));
        return new ShowPlan(
                Kind.READ,
                createTextColumns("View", "Create View", "character_set_client", "collation_connection"),
                (context, rows) -> {
                    context.getSessionMetadata().checkDefinitionAccess(catalog, name);
                    View view = catalog.findView(name);
                    if (view == null) {
                        throw new SqlException(
                                ErrorCode.WRONG_OBJECT,
                                name.database(),
                                catalog.getTable(name).getName(),
                                "VIEW");
                    }
                    rows.addRow(
                            name.name(),
                            CreateStatementText.formatView(view, defaultDatabase),
                            CharacterSet.UTF8MB4.getName(),
                            view.getReportedCollation().getName());
                });
    }

    /** A null {@code user} is {@code reader}, which needs no privilege to see itself. */
    private static AccountName authorizeAccount(@Nullable UserName user, Account reader, Catalog catalog) {
        AccountName name = user == null ? reader.name() : new AccountName(user.user(), user.host());
        if (!name.equals(reader.name()) || catalog.getAccounts().findAccount(reader.getIdentity()) == null) {
            AccessControl.checkPrivilege(reader, AccountRows.READ_ACCOUNTS);
        }
        return name;
    }

    private static ShowPlan planCreateUser(@Nullable UserName user, Catalog catalog) {
        String label = "CREATE USER for " + (user == null ? "CURRENT_USER" : user.user() + "@" + user.host());
        return new ShowPlan(Kind.READ, createTextColumns(label), (context, rows) -> {
            SessionMetadata session = context.getSessionMetadata();
            AccountName name = authorizeAccount(user, session.getAccount(), catalog);
            Account account = catalog.getAccounts().findAccount(name);
            if (account == null) {
                throw new SqlException(ErrorCode.CANNOT_USER, "SHOW CREATE USER", name);
            }
            rows.addRow(CreateUserText.formatStatement(account, session));
        });
    }

    private static ShowPlan planGrants(@Nullable UserName user, Catalog catalog) {
        String label = "Grants for " + (user == null ? "CURRENT_USER" : user.user() + "@" + user.host());
        return new ShowPlan(Kind.READ, createTextColumns(label), (context, rows) -> {
            Account reader = context.getSessionMetadata().getAccount();
            AccountName name = authorizeAccount(user, reader, catalog);
            Account account = catalog.getAccounts().findAccount(name);
            if (account == null) {
                throw new SqlException(ErrorCode.NONEXISTING_GRANT, name.user(), name.host());
            }
            AccountRows.addGrantStatements(user == null ? reader : account, rows);
            for (boolean adminOption : List.of(false, true)) {
                List<RoleGrant> roles = account.roles().stream()
                        .filter(grant -> grant.adminOption() == adminOption)
                        .toList();
                if (!roles.isEmpty()) {
                    rows.addRow("GRANT " + SqlQuoting.quoteRoles(roles) + " TO " + SqlQuoting.quoteAccount(name)
                            + (adminOption ? " WITH ADMIN OPTION" : ""));
                }
            }
        });
    }

    private static ShowPlan planWarnings(ShowStatement.ShowWarnings show) {
        Function<StatementContext, Stream<SessionMetadata.Diagnostic>> getDiagnostics =
                context -> context.getSessionMetadata().getDiagnostics().stream()
                        .filter(diagnostic ->
                                !show.errorsOnly() || diagnostic.level().equals("Error"));
        if (show.countOnly()) {
            ResultColumn column = new ResultColumn(
                    show.errorsOnly() ? "@@session.error_count" : "@@session.warning_count", SqlType.BIGINT_UNSIGNED);
            return new ShowPlan(
                    Kind.LOCAL,
                    List.of(column),
                    (context, rows) -> rows.addRow(getDiagnostics.apply(context).count()));
        }
        List<ResultColumn> columns = List.of(
                new ResultColumn("Level", TEXT_TYPE),
                new ResultColumn("Code", SqlType.INT_UNSIGNED),
                new ResultColumn("Message", TEXT_TYPE));
        return new ShowPlan(
                Kind.LOCAL,
                columns,
                (context, rows) -> getDiagnostics
                        .apply(context)
                        .skip(show.offset())
                        .limit(show.rowCount())
                        .forEach(diagnostic ->
                                rows.addRow(diagnostic.level(), diagnostic.code(), diagnostic.message())));
    }

    static List<ResultColumn> createTextColumns(String... names) {
        return Arrays.stream(names)
                .map(name -> new ResultColumn(name, TEXT_TYPE))
                .toList();
    }
}
