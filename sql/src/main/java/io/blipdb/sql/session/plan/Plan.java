package io.blipdb.sql.session.plan;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.StatementKind;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.ViewPrivilege;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.expression.DerivedType;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.command.CallCommand;
import io.blipdb.sql.session.lock.TableUse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An executable statement with the conditions under which it may be reused. Sessions share it.
 *
 * @param kind like {@code commitsFirst}, a copy from {@code executable}, on which each call would be megamorphic
 * @param derivedTypes the types of the placeholders, if the statement was planned without their values
 * @param descriptorKeys the catalog keys of the tables and views that the statement reads
 * @param hasImmediateRead whether the statement or its programs have a read with NOWAIT or SKIP LOCKED
 * @param needsLatestCommits whether the result depends on the latest version of rows that the statement does not lock, so
 *     that it needs a read barrier at any position of a transaction
 * @param tableUses the replicated tables of the statement, which LOCK TABLES can exclude it from
 * @param strict whether invalid data is an error rather than a warning
 * @param expiryNanos the {@link System#nanoTime} from which the statement is planned again, with current table sizes
 * @param reservation has an estimate of the heap that the plan and its syntax tree retain
 * @param dependencies null if the plan may depend on anything in its catalog
 */
public record Plan(
        Statement syntax,
        ParserOptions parserOptions,
        ExecutableStatement executable,
        ExecutableStatement.Kind kind,
        boolean commitsFirst,
        ResultDescription description,
        List<DerivedType> derivedTypes,
        List<RequiredPrivilege> requiredPrivileges,
        List<ViewPrivilege> viewPrivileges,
        List<byte[]> descriptorKeys,
        boolean hasLockingRead,
        boolean hasImmediateRead,
        boolean needsLatestCommits,
        List<TableUse> tableUses,
        boolean strict,
        long timeoutHintMillis,
        List<String> ignoredHints,
        long catalogVersion,
        long expiryNanos,
        WorkHistory workHistory,
        PlanReservation reservation,
        @Nullable PlanDependencies dependencies) {

    /** Returns a copy with the version of {@code catalog}, or null if the statement has to be planned for it. */
    @Nullable
    Plan transferTo(Catalog catalog) {
        if (dependencies == null || !dependencies.areUnchangedIn(catalog)) {
            return null;
        }
        return new Plan(
                syntax,
                parserOptions,
                executable,
                kind,
                commitsFirst,
                description,
                derivedTypes,
                requiredPrivileges,
                viewPrivileges,
                descriptorKeys,
                hasLockingRead,
                hasImmediateRead,
                needsLatestCommits,
                tableUses,
                strict,
                timeoutHintMillis,
                ignoredHints,
                catalog.getVersion(),
                expiryNanos,
                workHistory,
                reservation,
                dependencies);
    }

    public boolean isReusable(Catalog catalog, long nowNanos) {
        return catalogVersion == catalog.getVersion() && nowNanos - expiryNanos < 0;
    }

    public ExecutableStatement.Kind getKind() {
        return kind;
    }

    public boolean usesTransaction() {
        return getKind() == ExecutableStatement.Kind.READ || getKind() == ExecutableStatement.Kind.WRITE;
    }

    /** Returns whether the statement is a SELECT that calls no function which may write. */
    public boolean isQuery() {
        return syntax instanceof Query && kind != ExecutableStatement.Kind.WRITE;
    }

    /** Returns whether the statement needs a current snapshot and nothing else from other nodes. */
    public boolean isSnapshotQuery() {
        return kind == ExecutableStatement.Kind.READ && isQuery() && !hasLockingRead;
    }

    /** Returns whether the commit of the statement, as a transaction of its own, can replace its read barrier. */
    public boolean canSpeculate() {
        return (syntax instanceof WriteStatement || (isCall() && usesTransaction())) && !executable.needsReadBarrier();
    }

    /** Returns how long the statement may run, or 0 without a limit. */
    public long getTimeoutMillis(long maxExecutionMillis) {
        long timeoutMillis = timeoutHintMillis > 0 ? timeoutHintMillis : maxExecutionMillis;
        return timeoutMillis > 0 && syntax instanceof Query ? timeoutMillis : 0;
    }

    /** Returns whether the statement is expected to request row locks, which can replace its read barrier. */
    public boolean locksRows() {
        return getKind() == ExecutableStatement.Kind.READ ? hasLockingRead : executable.locksTargetRows();
    }

    /** Returns whether the statement awaits row locks at any position of a transaction, and nothing else. */
    public boolean claimsRows() {
        return !needsLatestCommits
                && (syntax instanceof WriteStatement ? !onlyAppendsRows() : isQuery() && hasLockingRead);
    }

    /** Returns whether the statement is an INSERT that generates all its unique keys. */
    public boolean onlyAppendsRows() {
        return syntax instanceof WriteStatement && getStatementKind(false).isAppend();
    }

    /** Returns the kind that the statement has in a transaction of several statements. */
    public StatementKind getStatementKind(boolean isContended) {
        if (getKind() == ExecutableStatement.Kind.READ) {
            return isContended && !hasLockingRead ? StatementKind.CONTENDED_QUERY : StatementKind.QUERY;
        }
        return getWriteKind();
    }

    public StatementKind getWriteKind() {
        return hasLockingRead ? StatementKind.LOCKING_WRITE : executable.getWriteKind();
    }

    /**
     * Returns whether the statement has to read like a write. In InnoDB only a SELECT reads the snapshot,
     * and any other expression reads the latest rows. The other levels certify all reads, or take a snapshot for each statement.
     */
    public boolean needsCurrentReads(IsolationLevel level) {
        return level == IsolationLevel.REPEATABLE_READ
                && usesTransaction()
                && switch (syntax) {
                    case Statement.ProgramQuery query -> !query.setsFoundRows();
                    case SessionStatement.SetVariables _, SessionStatement.Do _ -> true;
                    default -> readsDataInArguments();
                };
    }

    /** Returns whether the statement is a SELECT or a cursor of a stored program that neither writes nor locks. */
    public boolean isPlainProgramSelect() {
        return kind == ExecutableStatement.Kind.READ
                && !hasLockingRead
                && syntax instanceof Statement.ProgramQuery query
                && query.setsFoundRows();
    }

    /** For a CALL, this covers only its arguments. The statements of the procedure count by themselves. */
    public boolean mayWrite() {
        return isCall() ? locksRowsInArguments() : changesData();
    }

    /** Returns null unless the statement is a locking read or a write that may use the parent table of a foreign key. */
    public @Nullable ChildKeyspaces findChildKeyspaces() {
        if (!hasLockingRead && kind != ExecutableStatement.Kind.WRITE) {
            return null;
        }
        return dependencies == null ? ChildKeyspaces.ALL : dependencies.hasParentTable() ? dependencies : null;
    }

    public boolean changesData() {
        return getKind() == ExecutableStatement.Kind.WRITE || isDefinition();
    }

    /** Returns whether the statement changes data or locks it for writing, which read-only modes refuse. */
    public boolean needsWriteAccess() {
        if (isCall()) {
            // Each statement of the procedure is checked by itself.
            return false;
        }
        return changesData()
                || ((hasLockingRead || !usesTransaction())
                        && !(syntax instanceof Statement.Explain)
                        && hasExclusiveUse());
    }

    public boolean isCall() {
        return syntax instanceof Statement.Call || syntax instanceof Statement.ResumeCall;
    }

    /** Returns whether the statement is a CALL whose arguments may use a table, in a subquery or in a stored function. */
    public boolean readsDataInArguments() {
        return isCall() && (!tableUses.isEmpty() || getArgumentFunctionAccess() != CallCommand.FunctionAccess.NONE);
    }

    /** Returns whether the statement is a CALL whose arguments may write or lock rows. */
    public boolean locksRowsInArguments() {
        return isCall() && (hasExclusiveUse() || getArgumentFunctionAccess() == CallCommand.FunctionAccess.LOCK);
    }

    private CallCommand.FunctionAccess getArgumentFunctionAccess() {
        return executable instanceof ProgramUsingStatement wrapper && wrapper.statement() instanceof CallCommand call
                ? call.functionAccess()
                : CallCommand.FunctionAccess.NONE;
    }

    /** Returns whether a stored program of the statement queries a table that the statement or its programs write. */
    public boolean queriesWrittenTableInProgram() {
        return executable instanceof ProgramUsingStatement statement && statement.queriesWrittenTable();
    }

    public boolean isDefinition() {
        return getKind() == ExecutableStatement.Kind.DEFINITION;
    }

    public boolean hasResultSet() {
        return !description.getColumns().isEmpty();
    }

    /** Returns whether the statement can roll its transaction back in MySQL. Clients may ignore the errors of others. */
    public boolean canFailTransaction(@Nullable Object[] parameters) {
        return commitsFirst || changesData() || (usesTables() && !readsOnlyMetadata() && !hasZeroLimit(parameters));
    }

    /** Returns whether the statement, or a stored program that it can run, uses a table. */
    private boolean usesTables() {
        return !tableUses.isEmpty()
                || (executable instanceof ProgramUsingStatement statement && statement.usesTables());
    }

    /** Clients send such a query for its column names. */
    private boolean hasZeroLimit(@Nullable Object[] parameters) {
        Limit limit = syntax instanceof Query query ? query.limit() : null;
        if (limit == null) {
            return false;
        }
        return limit.rowCount() instanceof ExpressionNode.Parameter parameter
                ? parameters[parameter.index()] instanceof Long rowCount && rowCount == 0
                : limit.rowCount().equals(ExpressionNode.Literal.ofInteger(0));
    }

    public boolean readsOnlyMetadata() {
        return syntax instanceof ShowStatement
                || syntax instanceof SchemaStatement.MaintainTable
                || callsFunctionsWithoutTables();
    }

    public boolean callsFunctionsWithoutTables() {
        return executable instanceof ProgramUsingStatement statement && !statement.usesTables() && !isCall();
    }

    /** Returns whether the result depends on accounts or schema objects, although no snapshot proves them current. */
    public boolean readsCatalogWithoutSnapshot() {
        return !usesTransaction()
                && (isDefinition()
                        || !requiredPrivileges.isEmpty()
                        || syntax instanceof SessionStatement.SetRole
                        || syntax instanceof SessionStatement.Prepare
                        || (syntax instanceof SessionStatement.Use(String database)
                                && !Database.isPublicName(database)));
    }

    private boolean hasExclusiveUse() {
        for (int index = 0; index < tableUses.size(); index++) {
            if (tableUses.get(index).exclusive()) {
                return true;
            }
        }
        return false;
    }
}
