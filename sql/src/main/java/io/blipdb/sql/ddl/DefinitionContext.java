package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.binder.table.MariaDbGenerations;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.DefinitionSettings;
import io.blipdb.sql.catalog.DefinitionSettings.ObjectKind;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.LoggedStatement;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.ddl.online.ExecutionMarkers;
import io.blipdb.sql.ddl.online.LoadProbe;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.ReplicaClause;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.SqlText;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UserName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.Temporals;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One execution of a schema or account statement. Only the former {@code isLogged} in the binary log. */
record DefinitionContext(
        StatementContext session,
        ResultSink sink,
        NameResolver names,
        CatalogTransactions transactions,
        LoadProbe loadProbe,
        ExecutionMarkers markers,
        CredentialVault vault,
        BooleanSupplier isNodeStopping,
        boolean isLogged) {
    static final Duration PENDING_CHANGE_POLL_INTERVAL = Duration.ofMillis(100);

    /** Returns a copy whose edits fail with error 1317 if the statement is killed before their commit starts. */
    DefinitionContext enableInterruption() {
        return withInterruptCheck(this::checkNotKilled);
    }

    /** Throws after KILL or a timeout, but not after any other close of the connection. */
    void checkNotKilled() {
        if (!session.getSession().sleep(Duration.ZERO) && !session.getSession().isStatementAbandoned()) {
            throw session.getSession().createInterruptionError();
        }
    }

    DefinitionContext disableInterruption() {
        return withInterruptCheck(() -> {});
    }

    private DefinitionContext withInterruptCheck(Runnable check) {
        return new DefinitionContext(
                session,
                sink,
                names,
                transactions.withInterruptCheck(check),
                loadProbe,
                markers,
                vault,
                isNodeStopping,
                isLogged);
    }

    Account getAccount() {
        return session.getSessionMetadata().getAccount();
    }

    Collation getServerCollation() {
        return Collation.forName(getVariableText("collation_server"));
    }

    private Collation getConnectionCollation() {
        return Collation.forName(getVariableText("collation_connection"));
    }

    boolean hasForeignKeyChecks() {
        return !Objects.equals(
                session.getSession()
                        .getSystemVariable(VariableScope.SESSION, "foreign_key_checks")
                        .value(),
                0L);
    }

    void addNote(ErrorCode code, Object... arguments) {
        session.addNote(code, code.formatMessage(arguments));
    }

    /** Adds a note if IF EXISTS or IF NOT EXISTS has {@code tolerated} the condition, and throws it otherwise. */
    void reportCondition(boolean tolerated, ErrorCode code, String objectName) {
        if (!tolerated) {
            throw new SqlException(code, objectName);
        }
        addNote(code, objectName);
    }

    /** Throws if the statement is interrupted before or during the wait. */
    void sleep(Duration duration) {
        if (!session.getSession().sleep(duration)) {
            throw session.getSession().createInterruptionError();
        }
    }

    /** A null {@code user} is CURRENT_USER. */
    AccountName resolveAccount(@Nullable UserName user) {
        return user == null ? getAccount().name() : new AccountName(user.user(), user.host());
    }

    /** Checks that the session may change {@code account}, counting the privileges of all its roles. */
    void checkManageable(CatalogEditor editor, Account account) {
        if (!account.name().equals(getAccount().name())) {
            AccessControl.checkManageable(getAccount(), editor.getAccounts().activateRoles(account, _ -> true));
        }
    }

    /** Checks that the session may alter or drop a routine or view of {@code definer}, which need not exist. */
    void checkDefinerManageable(CatalogEditor editor, AccountName definer) {
        Account account = editor.findAccount(definer);
        if (account != null) {
            checkManageable(editor, account);
        }
    }

    void setAffectedRowCount(long rowCount) {
        sink.setUpdateResult(rowCount, rowCount, 0, "");
    }

    /** Resolves the name of a database to be changed, and checks {@code privilege} on it. */
    String authorizeDatabase(@Nullable String name, Privilege privilege) {
        String database = names.resolveDatabase(name);
        checkUserDatabase(database);
        AccessControl.checkPrivilege(getAccount(), RequiredPrivilege.ofDatabase(privilege, database));
        return database;
    }

    /** Resolves the name of a table or view to be changed, and checks {@code privileges} on it. */
    QualifiedName authorizeTable(TableName name, Privilege... privileges) {
        QualifiedName qualifiedName = names.resolveTable(name);
        checkUserDatabase(qualifiedName.database());
        for (Privilege privilege : privileges) {
            checkTablePrivilege(qualifiedName, privilege);
        }
        return qualifiedName;
    }

    /** A view or stored program has the privileges of its definer, so only an administrator may name another account. */
    AccountName authorizeDefiner(AccountName definer, CatalogEditor editor) {
        if (!definer.equals(getAccount().name())) {
            AccessControl.checkPrivilege(getAccount(), RequiredPrivilege.ofGlobal(Privilege.SUPER));
        }
        // Dumps name root@localhost, which a cluster does not have. A client of that name would log in as root@%.
        AccountName anyHostDefiner = new AccountName(definer.user(), "%");
        boolean isAliasOfCreator = anyHostDefiner.equals(getAccount().name()) && editor.findAccount(definer) == null;
        return isAliasOfCreator ? anyHostDefiner : definer;
    }

    /** Returns the settings with which a program of {@code definer}, created now in {@code database}, runs. */
    ProgramOrigin createProgramOrigin(@Nullable UserName definer, String database, CatalogEditor editor) {
        return new ProgramOrigin(
                authorizeDefiner(resolveAccount(definer), editor),
                session.getParserOptions().replaceModes(getVariableText("sql_mode")),
                CharacterSet.forName(getVariableText("character_set_client")),
                getConnectionCollation(),
                editor.getOriginalCatalog().getDatabase(database).collation(),
                session.getStatementTime().getEpochSecond());
    }

    /** Logs the definition of a program with its definer, which a replica could not derive from the client's text. */
    void logProgram(CatalogEditor editor, CompiledProgram program, Supplier<String> text) {
        logText(
                editor,
                text,
                program.getOrigin().sqlMode(),
                ObjectKind.PROGRAM,
                LoggedProgramCollation.selectCollation(program, editor.getOriginalCatalog()));
    }

    /** Checks that the session may add {@code foreignKeys} to the table {@code childName}. */
    void checkNewForeignKeys(CatalogEditor editor, QualifiedName childName, List<ForeignKey> foreignKeys) {
        foreignKeys.forEach(key -> checkTablePrivilege(key.parentName(), Privilege.REFERENCES));
        if (hasForeignKeyChecks()) {
            new TableEdits(editor).checkParentsExist(childName, foreignKeys);
        }
    }

    /**
     * Executes and commits {@code body}, after any pending change or lock of the tables that it affects. It may run repeatedly.
     */
    <T> T computeEdit(Function<CatalogEditor, T> body) {
        return retryAfterPendingChanges(() -> transactions.executeEdit(editor -> applyEdit(editor, body)));
    }

    /** Repeats {@code attempt} while it throws {@link PendingChangeException}. Only the sleeps count towards the lock wait timeout. */
    <T> T retryAfterPendingChanges(Supplier<T> attempt) {
        Stopwatch waitTime = Stopwatch.createUnstarted(transactions.manager().getLockWaitTicker());
        while (true) {
            try {
                return attempt.get();
            } catch (PendingChangeException _) {
                if (waitTime.elapsed().compareTo(transactions.lockWaitTimeout()) >= 0) {
                    throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                }
                waitTime.start();
                sleep(PENDING_CHANGE_POLL_INTERVAL);
                waitTime.stop();
            }
        }
    }

    /** Applies {@code body} on behalf of the session, or throws {@link PendingChangeException} if it has to wait. */
    <T> T applyEdit(CatalogEditor editor, Function<CatalogEditor, T> body) {
        checkAccountExists(editor);
        ParserOptions options = session.getParserOptions();
        String sqlMode = options.replaceModes(getVariableText("sql_mode"));
        logText(
                editor,
                () -> ReplicaClause.replaceValues(session.getStatementText(), options),
                sqlMode,
                ObjectKind.TABLE);
        T result = body.apply(editor);
        if (!session.admitDefinition(
                editor.getTransaction(), editor.getOriginalCatalog(), editor.getChangedTableNames())) {
            throw new PendingChangeException();
        }
        return result;
    }

    /** Makes the result of {@code text}, which is written for the default syntax, what the binary log gets for {@code editor}. */
    void logStatement(CatalogEditor editor, Supplier<String> text) {
        logText(editor, text, ParserOptions.removeModes(getVariableText("sql_mode")), ObjectKind.TABLE);
    }

    /** Like {@link #logStatement}, for the definition of a view. */
    void logView(CatalogEditor editor, Supplier<String> text) {
        logText(editor, text, ParserOptions.removeModes(getVariableText("sql_mode")), ObjectKind.VIEW);
    }

    static boolean logsForMariaDb(CatalogEditor editor) {
        return Dialect.fromVariables(editor.getOriginalCatalog().getGlobalVariables()) == Dialect.MARIADB;
    }

    /** Refuses a definition that would stop a MariaDB replica. {@code original} is null for a new table. */
    void checkLoggedGenerations(CatalogEditor editor, @Nullable Table original, Table target) {
        if (isLogged && editor.hasBinaryLog() && logsForMariaDb(editor) && !session.isFromMariaDb()) {
            MariaDbGenerations.checkNewColumns(original, target);
        }
    }

    private void logText(CatalogEditor editor, Supplier<String> text, String sqlMode, ObjectKind kind) {
        logText(editor, text, sqlMode, kind, getConnectionCollation());
    }

    private void logText(
            CatalogEditor editor,
            Supplier<String> text,
            String sqlMode,
            ObjectKind kind,
            Collation connectionCollation) {
        if (isLogged && editor.hasBinaryLog()) {
            DefinitionSettings settings = DefinitionSettings.ofLoggedDefinition(
                    sqlMode,
                    connectionCollation,
                    session.getTimeZone().getId(),
                    kind,
                    Dialect.fromVariables(editor.getOriginalCatalog().getGlobalVariables()));
            byte[] bytes = SqlText.encode(text.get());
            if (logsForMariaDb(editor)) {
                bytes = SqlText.encode(SourceDialect.ofOwnStatements(
                                ParserOptions.ofSqlMode(sqlMode),
                                settings.connectionCollation(),
                                Dialect.MARIADB_NO_PAD_COLLATION,
                                connectionCollation != getConnectionCollation())
                        .translateStatement(bytes));
            }
            editor.setLoggedStatement(new LoggedStatement(
                    bytes,
                    Strings.nullToEmpty(names.defaultDatabase()),
                    settings.sqlMode(),
                    hasForeignKeyChecks(),
                    requireNonNull(settings.timeZone()),
                    Temporals.toMicros(session.getStatementTime()),
                    settings.connectionCollation(),
                    getServerCollation(),
                    null,
                    null,
                    true));
        }
    }

    /** For a statement that names temporary tables too, or none of those that it drops. */
    void logDrop(CatalogEditor editor, List<QualifiedName> tableNames) {
        if (tableNames.isEmpty()) {
            // An edit that changes nothing is not logged.
            return;
        }
        logStatement(
                editor,
                () -> tableNames.stream()
                        .map(name -> SqlQuoting.quoteName(name, null))
                        .collect(Collectors.joining(", ", "DROP TABLE IF EXISTS ", "")));
        LoggedStatement logged = editor.findLoggedStatement();
        if (logged != null && tableNames.size() > 1 && logsForMariaDb(editor)) {
            // MariaDB drops one table at a time, and would refuse a parent that precedes its child.
            editor.setLoggedStatement(logged.withoutForeignKeyChecks());
        }
    }

    void executeEdit(Consumer<CatalogEditor> body) {
        computeEdit(editor -> {
            body.accept(editor);
            return true;
        });
    }

    /** The session of a dropped account would otherwise pass as the owner of a new account with its name. */
    private void checkAccountExists(CatalogEditor editor) {
        if (editor.getOriginalCatalog().getAccounts().findAccount(getAccount().getIdentity()) == null) {
            throw new SqlException(ErrorCode.SPECIFIC_ACCESS_DENIED_ERROR, Privilege.CREATE_USER.getSqlName());
        }
    }

    String getVariableText(String name) {
        return String.valueOf(session.getSession()
                .getSystemVariable(VariableScope.SESSION, name)
                .value());
    }

    private void checkTablePrivilege(QualifiedName name, Privilege privilege) {
        AccessControl.checkPrivilege(getAccount(), RequiredPrivilege.ofTable(privilege, name.database(), name.name()));
    }

    private void checkUserDatabase(String database) {
        if (Database.isSystemName(database)) {
            throw AccessControl.createDatabaseAccessError(getAccount(), database);
        }
    }
}
