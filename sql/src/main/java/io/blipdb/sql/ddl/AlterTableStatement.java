package io.blipdb.sql.ddl;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.blipdb.replication.Keys;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.LockedRowsException;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.ddl.edit.RowLockWait;
import io.blipdb.sql.ddl.edit.TableEdits;
import io.blipdb.sql.ddl.online.RowConverter;
import io.blipdb.sql.ddl.online.SchemaChanges;
import io.blipdb.sql.ddl.table.ConditionalActions;
import io.blipdb.sql.ddl.table.InPlaceChanges;
import io.blipdb.sql.ddl.table.MySqlCopies;
import io.blipdb.sql.ddl.table.TableAlteration;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.function.string.EncryptionMode;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.SqlLocale;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** ALTER TABLE, CREATE INDEX and DROP INDEX. All actions of a statement take effect together, or none does. */
final class AlterTableStatement {
    private AlterTableStatement() {}

    static void alterTable(SchemaStatement.AlterTable statement, DefinitionContext context) {
        QualifiedName name = context.authorizeTable(
                statement.name(), statement.isIndexStatement() ? Privilege.INDEX : Privilege.ALTER);
        for (AlterAction action : statement.actions()) {
            if (action instanceof AlterAction.RenameTo(TableName newName)) {
                context.authorizeTable(statement.name(), Privilege.DROP);
                context.authorizeTable(newName, Privilege.CREATE, Privilege.INSERT);
                TableStatements.lockNewName(statement.name(), newName, context);
            }
        }
        // Like MySQL, the statement reports its rows only for a table copy.
        record PendingChange(SchemaChange change, int oldCounterId, boolean reportsRows) {}
        Optional<PendingChange> pendingChange = computeEditInTurn(name, context, editor -> {
            Table table = editor.getOriginalCatalog().getTable(name);
            List<AlterAction> actions = ConditionalActions.selectActions(statement.actions(), table, context.session());
            SchemaChange change = createChange(
                    new SchemaStatement.AlterTable(statement.name(), actions, statement.isIndexStatement()),
                    table,
                    editor,
                    context);
            if (!getColumnNames(table.getColumns())
                    .equals(getColumnNames(change.target().columns()))) {
                ViewNormalizer.normalizeStoredViews(
                        table, editor, context.transactions().manager());
            }
            boolean isPending = SchemaChanges.startChange(editor, table, change);
            checkAlgorithm(statement, table, change.target(), SchemaChanges.visitsRows(editor, table, change));
            return isPending
                    ? Optional.of(new PendingChange(
                            change,
                            table.getDefinition().autoIncrementId(),
                            MySqlCopies.copiesTable(
                                    table,
                                    new Table(change.target()),
                                    actions,
                                    !change.validatedForeignKeys().isEmpty())))
                    : Optional.empty();
        });
        long rowCount = pendingChange
                .map(pending -> {
                    long visitedCount = context.markers()
                            .callWithMarker(
                                    pending.change().id(),
                                    () -> SchemaChanges.finishChange(
                                            context.disableInterruption().transactions(),
                                            pending.change().id(),
                                            context.loadProbe(),
                                            () -> checkInterruption(context)));
                    warnOfKeptCounter(pending.change(), pending.oldCounterId(), context);
                    return pending.reportsRows() ? visitedCount : 0;
                })
                .orElse(0L);
        context.sink().setUpdateResult(rowCount, rowCount, 0, "Records: " + rowCount + "  Duplicates: 0  Warnings: 0");
    }

    private static void warnOfKeptCounter(SchemaChange change, int oldCounterId, DefinitionContext context) {
        Table table = context.transactions().cache().getLocalCatalog().findTable(change.newName());
        if (change.target().autoIncrementId() != oldCounterId
                && table != null
                && table.getDefinition().autoIncrementId() == oldCounterId) {
            context.session()
                    .addWarning(
                            ErrorCode.UNKNOWN_ERROR,
                            "AUTO_INCREMENT was not lowered, because a node that did not reply may have generated higher ids");
        }
    }

    /**
     * {@code body} returns the change that it leaves pending. Table locks only poll for the end of such changes, and would be
     * starved, so it joins their queue if one is in use. So does any edit that has to wait for a table lock or a pending change.
     */
    private static <T> Optional<T> computeEditInTurn(
            QualifiedName table, DefinitionContext context, Function<CatalogEditor, Optional<T>> body) {
        Function<CatalogEditor, Optional<T>> bodyWithoutTurn = editor -> {
            // An earlier waiter may make the statement valid.
            if (isLockedOrChanging(table, editor.getOriginalCatalog()) && isTableQueueInUse(context)) {
                throw new PendingChangeException();
            }
            Optional<T> change = body.apply(editor);
            if (change.isPresent() && isTableQueueInUse(context)) {
                throw new PendingChangeException();
            }
            return change;
        };
        Runnable restoreDiagnostics = context.session().saveDiagnostics();
        try {
            return retryAfterRowLocks(
                    context,
                    () -> context.transactions().executeEdit(editor -> context.applyEdit(editor, bodyWithoutTurn)));
        } catch (PendingChangeException _) {
            restoreDiagnostics.run();
            var result = new AtomicReference<Optional<T>>();
            context.session()
                    .runBeforeNewTableLocks(
                            table, () -> result.set(retryAfterRowLocks(context, () -> context.computeEdit(body))));
            return Objects.requireNonNull(result.get());
        }
    }

    private static boolean isLockedOrChanging(QualifiedName name, Catalog catalog) {
        Table table = catalog.findTable(name);
        return table != null
                && (table.getPendingChange() != null
                        || !catalog.getTableLocks(name).isEmpty());
    }

    private static boolean isTableQueueInUse(DefinitionContext context) {
        return context.transactions().manager().getLockHolderIdsByKeyspace().containsKey(Keys.TURN_KEYSPACE_ID);
    }

    /** Repeats {@code attempt} until it gets its table locks. Only the waits count towards the lock wait timeout. */
    private static <T> T retryAfterRowLocks(DefinitionContext context, Supplier<T> attempt) {
        Ticker ticker = context.transactions().manager().getLockWaitTicker();
        Duration waitTime = Duration.ZERO;
        while (true) {
            Stopwatch attemptTime = Stopwatch.createStarted(ticker);
            try {
                return attempt.get();
            } catch (LockedRowsException failure) {
                var wait = new RowLockWait(context.transactions().manager(), failure);
                waitTime = waitTime.plus(Comparators.min(attemptTime.elapsed(), CatalogEditor.TABLE_LOCK_TIMEOUT));
                Stopwatch pauseTime = Stopwatch.createStarted(ticker);
                do {
                    if (waitTime.plus(pauseTime.elapsed())
                                    .compareTo(context.transactions().lockWaitTimeout())
                            >= 0) {
                        throw new SqlException(ErrorCode.LOCK_WAIT_TIMEOUT);
                    }
                    context.sleep(RowLockWait.POLL_INTERVAL);
                } while (!wait.pollEnd());
                waitTime = waitTime.plus(pauseTime.elapsed());
            }
        }
    }

    private static Set<String> getColumnNames(List<Column> columns) {
        return columns.stream()
                .filter(column -> !column.isHidden())
                .map(Column::name)
                .collect(Collectors.toSet());
    }

    /** The rows get the values of a new AUTO_INCREMENT column from one counter, so as in MySQL their writers have to wait. */
    private static SchemaChange.@Nullable LockType chooseLock(List<AlterAction> actions, Table table, Table target) {
        if (actions.contains(new AlterAction.RequireLock(true))) {
            return SchemaChange.LockType.EXCLUSIVE;
        }
        boolean addsAutoIncrement = target.getColumns().stream()
                .filter(Column::isAutoIncrement)
                .anyMatch(column -> table.getColumns().stream()
                        .noneMatch(oldColumn -> oldColumn.slot() == column.slot() && oldColumn.isAutoIncrement()));
        return addsAutoIncrement || actions.contains(new AlterAction.RequireLock(false))
                ? SchemaChange.LockType.SHARED
                : null;
    }

    /**
     * Only KILL cancels a change. After its connection has closed, the session finishes it and so keeps its locks until
     * then. Another node continues the change of a node that stops.
     */
    private static void checkInterruption(DefinitionContext context) {
        context.checkNotKilled();
        if (context.session().getSession().isStatementAbandoned()
                && context.isNodeStopping().getAsBoolean()) {
            throw new TransactionException(TransactionException.Reason.OUTCOME_UNKNOWN, "The node is stopping");
        }
    }

    private static SchemaChange createChange(
            SchemaStatement.AlterTable statement, Table table, CatalogEditor editor, DefinitionContext context) {
        StatementContext session = context.session();
        TableDraft draft = TableAlteration.applyActions(table, statement.actions(), session);
        boolean repairsValues =
                statement.actions().contains(new AlterAction.Force()) && OutdatedValues.needsRepair(table);
        if (repairsValues) {
            draft.forceCopy();
        }
        Table target = editor.buildTable(draft, table);
        TableAlteration.rejectImplicitZeroDates(table, target, () -> editor.hasRows(table), session);
        if (table.getPrimaryIndex().keyspaceId() != target.getPrimaryIndex().keyspaceId() && editor.hasRows(table)) {
            requireDefaultSettings(target, session);
        }
        context.checkLoggedGenerations(editor, table, target);
        if (editor.hasBinaryLog()) {
            LoggedAlteration.requireRepeatableActions(table, target, statement.actions(), editor);
        }
        QualifiedName newName = table.getQualifiedName();
        for (AlterAction action : statement.actions()) {
            if (action instanceof AlterAction.SetOptions(TableOptions options)) {
                TableStatements.initializeCounter(editor, target, options);
            } else if (action instanceof AlterAction.RenameTo(TableName requestedName)) {
                newName = context.names().resolveTable(requestedName);
            }
        }
        if (!newName.equals(table.getQualifiedName())) {
            editor.checkAvailableName(newName);
            TableEdits.checkTriggersStay(table, newName);
        }
        List<ForeignKey> addedKeys = getAddedForeignKeys(statement, target);
        context.checkNewForeignKeys(editor, table.getQualifiedName(), addedKeys);
        new TableEdits(editor).checkAlteredKeys(table, target, addedKeys, context.hasForeignKeyChecks());
        List<String> validatedKeys = context.hasForeignKeyChecks()
                ? addedKeys.stream().map(ForeignKey::name).toList()
                : List.of();
        boolean recomputesStoredColumns = recomputesStoredColumns(table, target, editor, context);
        boolean comparesValues = !recomputesStoredColumns
                && !SessionDependencies.listStoredColumns(target).isEmpty()
                && MySqlCopies.copiesTable(table, target, statement.actions(), !validatedKeys.isEmpty());
        if (comparesValues && editor.hasRows(table)) {
            requireDefaultSettings(target, session);
        }
        return new SchemaChange(
                editor.allocateId(),
                target.getDefinition(),
                newName,
                session.getTimeZone().getId(),
                session.getStatementTime().toEpochMilli(),
                validatedKeys,
                session.hasSqlMode(RowConverter.KEEP_ZERO_MODE),
                null,
                editor.findLoggedStatement(),
                context.transactions().manager().getClusterId(),
                session.getSession().getConnectionId(),
                recomputesStoredColumns,
                repairsValues
                        ? SchemaChange.GeneratedValues.REPAIR
                        : comparesValues ? SchemaChange.GeneratedValues.COMPARE : null,
                chooseLock(statement.actions(), table, target));
    }

    /**
     * MySQL computes all stored columns in the session's time zone when it converts a column. The values are kept if that
     * could orphan a row, needs a setting that the change does not record, or would not match a MariaDB replica.
     */
    private static boolean recomputesStoredColumns(
            Table table, Table target, CatalogEditor editor, DefinitionContext context) {
        List<Column> generatedColumns =
                target.getColumns().stream().filter(Column::isGenerated).toList();
        return !context.session().isFromSource()
                && !(editor.hasBinaryLog() && DefinitionContext.logsForMariaDb(editor))
                && TableAlteration.convertsValues(
                        table.getColumns(), InPlaceChanges.excludeColumns(table.getColumns(), target.getColumns()))
                && generatedColumns.stream()
                        .anyMatch(column -> column.source().kind() == ValueSource.Kind.GENERATED_STORED
                                && SessionDependencies.dependsOnTimeZone(column, target))
                && generatedColumns.stream()
                        .allMatch(column ->
                                SessionDependencies.findSettings(column).isEmpty())
                && target.getForeignKeys().isEmpty()
                && editor.getOriginalCatalog().getIncomingForeignKeys(table).isEmpty();
    }

    /** INSTANT demands that no row is visited, and INPLACE that no value is converted. */
    private static void checkAlgorithm(
            SchemaStatement.AlterTable statement, Table source, TableDefinition target, boolean visitsRows) {
        if (visitsRows && statement.actions().contains(new AlterAction.RequireAlgorithm("INSTANT"))) {
            throw new SqlException(
                    ErrorCode.ALTER_OPERATION_NOT_SUPPORTED_REASON, "INSTANT", "The change has to visit every row");
        }
        if (statement.actions().contains(new AlterAction.RequireAlgorithm("INPLACE"))
                && TableAlteration.convertsValues(source.getColumns(), target.columns())) {
            throw new SqlException(
                    ErrorCode.ALTER_OPERATION_NOT_SUPPORTED_REASON,
                    "INPLACE",
                    "The change converts the values of a column");
        }
    }

    /** Any node may continue a copy, so it computes the columns of {@code target} without the settings of a session. */
    private static void requireDefaultSettings(Table target, StatementContext session) {
        Map<String, String> defaults = Map.of(
                "lc_time_names", SqlLocale.DEFAULT.toString(), "block_encryption_mode", EncryptionMode.DEFAULT_NAME);
        for (Column column : target.getColumns()) {
            for (String name : SessionDependencies.findSettings(column)) {
                Object value = session.getSession()
                        .getSystemVariable(VariableScope.SESSION, name)
                        .value();
                if (defaults.containsKey(name) && !Objects.equals(value, defaults.get(name))) {
                    throw SqlException.unsupported(
                            "computing column " + column.name() + " for existing rows under " + name + " = " + value);
                }
            }
        }
    }

    /** New foreign keys follow the ones that the table keeps. */
    private static List<ForeignKey> getAddedForeignKeys(SchemaStatement.AlterTable statement, Table target) {
        long addedCount = statement.actions().stream()
                .filter(action -> action instanceof AlterAction.AddConstraint(TableElement.ForeignKeyDefinition _))
                .count();
        return target.getForeignKeys().stream()
                .skip(target.getForeignKeys().size() - addedCount)
                .toList();
    }
}
