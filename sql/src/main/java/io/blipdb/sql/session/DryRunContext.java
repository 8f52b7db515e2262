package io.blipdb.sql.session;

import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.MemoryCounter;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.LockedRows;
import io.blipdb.sql.expression.StatementInputs;
import org.jspecify.annotations.Nullable;

/** Executes statements only to learn their locks. It discards results and warnings, and refuses any other effect. */
final class DryRunContext extends ExecutionContext implements ResultSink {
    /** A longer execution costs more than the round that it saves. */
    private static final int MAX_ROW_COUNT = 500;

    /** The statement's locks cannot be predicted. */
    static final class UnpredictableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnpredictableException() {
            super(null, null, false, false);
        }
    }

    private int rowCount;

    DryRunContext(Session session, ExecutionControl control) {
        super(session, control);
    }

    @Override
    public void countWork(RowWork work) {
        if (++rowCount > MAX_ROW_COUNT) {
            throw new UnpredictableException();
        }
    }

    @Override
    public boolean isDryRun() {
        return true;
    }

    /** An explicit value must not advance the table's sequence. */
    @Override
    public AutoIncrementSequence getAutoIncrementSequence(Table table) {
        return new AutoIncrementSequence(new MemoryCounter(1));
    }

    @Override
    public ValueClaim getValueClaim(AutoIncrementSequence sequence, long valueCount) {
        throw new UnpredictableException();
    }

    @Override
    public StatementInputs getInputs() {
        return StatementInputs.UNRECORDED;
    }

    /** Only SKIP LOCKED asks for them. */
    @Override
    public @Nullable LockedRows findLockedRows() {
        throw new UnpredictableException();
    }

    @Override
    public void preventRepetition() {
        throw new UnpredictableException();
    }

    @Override
    void pinRequest() {
        throw new UnpredictableException();
    }

    @Override
    void requireOwnStatement() {
        throw new UnpredictableException();
    }

    @Override
    void requireRealExecution() {
        throw new UnpredictableException();
    }

    @Override
    ProgramRunner getPrograms() {
        throw new UnpredictableException();
    }

    @Override
    void assignInsertId(long value) {}

    @Override
    public void setFoundRows(long foundRowCount) {}

    @Override
    public void addWarning(ErrorCode code, String message) {}

    @Override
    public void addNote(ErrorCode code, String message) {}

    @Override
    public void addRow(@Nullable Object[] values) {}

    @Override
    public void setUpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {}
}
