package io.blipdb.sql.ddl;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.ddl.edit.CatalogPropagation;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.online.ExecutionMarkers;
import io.blipdb.sql.ddl.online.LoadProbe;
import io.blipdb.sql.ddl.online.NodeLoadProbe;
import io.blipdb.sql.ddl.online.SchemaChangeRecovery;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Plans one node's schema and account statements, and resumes the schema changes that other nodes abandon. */
public final class CatalogService implements AutoCloseable {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

    private final CatalogTransactions transactions;
    private final LoadProbe loadProbe;
    private final ExecutionMarkers markers;
    private final SchemaChangeRecovery recovery;
    private final CredentialVault vault;
    private final CredentialSealing sealing;
    private volatile boolean isClosed;

    /** {@code statementCounter} counts the statements of clients, to which schema changes yield. */
    public CatalogService(
            TransactionManager transactionManager,
            CatalogCache catalogCache,
            CredentialVault vault,
            LongSupplier statementCounter,
            @Nullable Path markerDirectory) {
        this.markers = new ExecutionMarkers(markerDirectory);
        this.transactions = new CatalogTransactions(transactionManager, catalogCache);
        this.loadProbe = new NodeLoadProbe(transactionManager, statementCounter);
        this.recovery = new SchemaChangeRecovery(transactions, loadProbe, markers, STALL_TIMEOUT);
        this.vault = vault;
        this.sealing = new CredentialSealing(transactions, vault);
    }

    public void startCredentialSealing() {
        sealing.start();
    }

    /** Returns a plan that checks its own privileges. */
    public ExecutableStatement plan(SchemaStatement statement, PlanningContext planning) {
        return switch (statement) {
            case SchemaStatement.CreateDatabase create ->
                createPlan(planning, create, DatabaseStatements::createDatabase);
            case SchemaStatement.AlterDatabase alter -> createPlan(planning, alter, DatabaseStatements::alterDatabase);
            case SchemaStatement.DropDatabase drop -> createPlan(planning, drop, DatabaseStatements::dropDatabase);
            case SchemaStatement.CreateTable create ->
                create.query() == null
                        ? createPlan(planning, create, TableStatements::createTable)
                        : createPlan(planning, new CreateTableAsSelect(create, planning), CreateTableAsSelect::execute);
            case SchemaStatement.CreateTableLike create ->
                createPlan(
                        planning,
                        create,
                        (_, context) -> TableStatements.createTableLike(create, planning.getCatalog(), context));
            case SchemaStatement.AlterTable alter ->
                createPlan(
                        planning,
                        alter,
                        alter.ifExists() ? TableStatements::alterTableIfExists : AlterTableStatement::alterTable);
            case SchemaStatement.DropTable drop -> createPlan(planning, drop, TableStatements::dropTables);
            case SchemaStatement.CreateSequence create -> createPlan(planning, create, TableStatements::createSequence);
            case SchemaStatement.DropSequence drop -> createPlan(planning, drop, TableStatements::dropSequences);
            case SchemaStatement.TruncateTable truncate ->
                createPlan(planning, truncate, TableStatements::truncateTable);
            case SchemaStatement.RenameTable rename -> createPlan(planning, rename, TableStatements::renameTables);
            case SchemaStatement.CreateView create ->
                createPlan(planning, CreateViewStatement.planStatement(create, planning), Consumer::accept);
            case SchemaStatement.DropView drop -> createPlan(planning, drop, TableStatements::dropViews);
            case SchemaStatement.DefineProgram define -> createPlan(planning, define, ProgramStatements::defineProgram);
            case SchemaStatement.MaintainTable maintain -> new MaintainTableStatement(maintain, planning);
        };
    }

    /** Returns a plan that checks its own privileges. */
    public ExecutableStatement plan(AccountStatement statement, PlanningContext planning) {
        return switch (statement) {
            case AccountStatement.CreateUser create -> createPlan(planning, create, UserStatements::createUsers);
            case AccountStatement.AlterUser alter -> createPlan(planning, alter, UserStatements::alterUsers);
            case AccountStatement.DropUser drop -> createPlan(planning, drop, UserStatements::dropUsers);
            case AccountStatement.RenameUser rename -> createPlan(planning, rename, UserStatements::renameUsers);
            case AccountStatement.GrantRoles grant -> createPlan(planning, grant, RoleStatements::grantRoles);
            case AccountStatement.RevokeRoles revoke -> createPlan(planning, revoke, RoleStatements::revokeRoles);
            case AccountStatement.SetDefaultRoles set -> createPlan(planning, set, RoleStatements::setDefaultRoles);
            case AccountStatement.Grant grant -> createPlan(planning, grant, GrantStatements::grantPrivileges);
            case AccountStatement.Revoke revoke -> createPlan(planning, revoke, GrantStatements::revokePrivileges);
        };
    }

    /** Makes {@code root@%} an unlocked account with every privilege and {@code password}. It checks no privilege. */
    public void resetRootAccount(String password) {
        Account root = Account.createRoot(vault.sealCredential(
                Credential.ofPassword(AuthenticationPlugin.CACHING_SHA2_PASSWORD, AccountName.ROOT.user(), password)));
        transactions.executeEdit(editor -> {
            editor.resetRootAccount(root);
            return root;
        });
        TransactionManager manager = transactions.manager();
        checkState(
                CatalogPropagation.tryAwaitMembers(manager, interval -> {
                    Uninterruptibles.sleepUninterruptibly(interval);
                    return manager.isPrimary() && !isClosed;
                }),
                "the password is reset, but this node left the primary component before every node had applied that; repeat the command");
    }

    private <T> ExecutableStatement createPlan(
            PlanningContext planning, T statement, BiConsumer<T, DefinitionContext> action) {
        NameResolver names = new NameResolver(planning.getDefaultDatabase());
        return new ExecutableStatement() {
            @Override
            public Kind getKind() {
                return Kind.DEFINITION;
            }

            @Override
            public void execute(StatementContext context, ResultSink sink) {
                DefinitionContext definition = new DefinitionContext(
                                context,
                                sink,
                                names,
                                transactions.withLockWaitTimeout(getLockWaitTimeout(context)),
                                loadProbe,
                                markers,
                                vault,
                                () -> isClosed,
                                !(statement instanceof AccountStatement))
                        .enableInterruption();
                TransactionManager manager = transactions.manager();
                long initialVersion = manager.getLocalCatalogVersion();
                action.accept(statement, definition);
                if (!context.isFromSource()
                        && !onlyAddsRoutine(statement)
                        && (statement instanceof AccountStatement
                                || CatalogPropagation.mayHaveChangedPrivileges(manager, initialVersion))) {
                    CatalogPropagation.awaitMembers(manager, context.getSession()::sleep);
                }
            }
        };
    }

    private static Duration getLockWaitTimeout(StatementContext context) {
        return Duration.ofSeconds((Long) requireNonNull(context.getSession()
                .getSystemVariable(VariableScope.SESSION, "lock_wait_timeout")
                .value()));
    }

    /** Returns whether a change that the connection has started may be published after the snapshot of {@code transaction}. */
    public boolean hasRunningChange(Transaction transaction, long connectionId) {
        return transactions.cache().getCatalog(transaction).getChangingTables().stream()
                .map(table -> requireNonNull(table.getPendingChange()))
                .anyMatch(change -> Objects.equals(change.connectionId(), connectionId)
                        && !Progress.hasFailed(transaction, change.id()));
    }

    @Override
    public void close() {
        isClosed = true;
        sealing.close();
        recovery.close();
    }

    /** A node that lacks the routine, or its creator's privileges on it, plans again after a read barrier. */
    private static boolean onlyAddsRoutine(Object statement) {
        return statement instanceof SchemaStatement.DefineProgram(ProgramDefinition.CreateRoutine create)
                && create.ifExists() != SchemaStatement.ExistingTableAction.REPLACE;
    }
}
