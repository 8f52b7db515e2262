package io.blipdb.sql.session;

import io.blipdb.replication.Transaction;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.SessionAccess;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.variable.StatementSettings;
import io.blipdb.sql.type.codec.CellSelection;
import java.io.InputStream;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The context of one query of a {@link QueryBatch}. A service that needs the session, or a warning, ends the execution. */
final class BatchedQueryContext extends PlanContext implements ResultSink {
    private static final class SessionRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        SessionRequiredException() {
            super(null, null, false, false);
        }
    }

    private final StatementSettings settings;
    private final RowOutput output;
    private long foundRowCount;
    private long sentRowCount;

    BatchedQueryContext(
            IdleSession session, ExecutionControl control, Predicate<Fallback> forcedFallbacks, RowOutput output) {
        super(control, forcedFallbacks);
        this.settings = session.getStatementSettings();
        this.output = output;
        foundRowCount = session.getFoundRowCount();
    }

    void executePlan(Plan plan, @Nullable Object[] parameters, Transaction transaction) {
        startExecution(parameters, transaction);
        try {
            plan.executable().execute(this, this);
        } finally {
            getMemoryAccount().reset();
        }
    }

    long getFoundRowCount() {
        return foundRowCount;
    }

    long getSentRowCount() {
        return sentRowCount;
    }

    @Override
    StatementSettings getSettings() {
        return settings;
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        prepareToSendRow();
        output.addRow(values);
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        prepareToSendRow();
        output.addStoredRow(row, cells);
    }

    @Override
    public void setFoundRows(long rowCount) {
        foundRowCount = rowCount;
    }

    @Override
    public boolean hasSqlMode(String name) {
        return settings.sqlMode().contains(name);
    }

    @Override
    public boolean isStrict() {
        return false;
    }

    @Override
    public long getWarningCount() {
        return 0;
    }

    @Override
    public SpillFile createSpillFile() {
        throw new WouldBlockException();
    }

    @Override
    public void addWarning(ErrorCode code, String message) {
        throw new SessionRequiredException();
    }

    @Override
    public SessionAccess getSession() {
        throw new SessionRequiredException();
    }

    @Override
    public SessionMetadata getSessionMetadata() {
        throw new SessionRequiredException();
    }

    @Override
    public String getStatementText() {
        throw new SessionRequiredException();
    }

    @Override
    public ParserOptions getParserOptions() {
        throw new SessionRequiredException();
    }

    @Override
    public @Nullable Object callStrictly(Supplier<@Nullable Object> action) {
        throw new SessionRequiredException();
    }

    @Override
    public void disableStrictMode() {
        throw new SessionRequiredException();
    }

    @Override
    public void setUpdateResult(long affectedRowCount, long matchedRowCount, long insertId, String information) {
        throw new SessionRequiredException();
    }

    @Override
    public AutoIncrementSequence getAutoIncrementSequence(Table table) {
        throw new SessionRequiredException();
    }

    @Override
    public ValueClaim getValueClaim(AutoIncrementSequence sequence, long valueCount) {
        throw new SessionRequiredException();
    }

    @Override
    public void setGeneratedId(long id) {
        throw new SessionRequiredException();
    }

    @Override
    public InputStream openLocalFile(String name) {
        throw new SessionRequiredException();
    }

    @Override
    public boolean admitDefinition(Transaction editTransaction, Catalog catalog, Set<QualifiedName> changedTables) {
        throw new SessionRequiredException();
    }

    @Override
    public Runnable saveDiagnostics() {
        throw new SessionRequiredException();
    }

    @Override
    public void runBeforeNewTableLocks(QualifiedName table, Runnable creation) {
        throw new SessionRequiredException();
    }

    @Override
    public void lockNewName(QualifiedName oldName, Supplier<QualifiedName> newName) {
        throw new SessionRequiredException();
    }

    @Override
    public long fillTable(Transaction editTransaction, Table newTable, Statement statement) {
        throw new SessionRequiredException();
    }

    private void prepareToSendRow() {
        if (output.isOutputFull()) {
            getControl().countFullOutputBuffer();
            throw new WouldBlockException();
        }
        sentRowCount++;
    }
}
