package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import io.blipdb.replication.Savepoint;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Values;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a write statement. */
public final class WriteContext {
    private static final ImmutableSet<ErrorCode> CONSTRAINT_VIOLATIONS = ImmutableSet.of(
            ErrorCode.DUP_ENTRY,
            ErrorCode.NO_REFERENCED_ROW_2,
            ErrorCode.ROW_IS_REFERENCED_2,
            ErrorCode.CHECK_CONSTRAINT_VIOLATED,
            ErrorCode.NO_PARTITION_FOR_GIVEN_VALUE,
            ErrorCode.VIEW_CHECK_FAILED);

    /** Where the values of the current row come from, which decides how MySQL treats NULL in a NOT NULL column. */
    public enum RowOrigin {
        SINGLE_INSERT,
        BULK_INSERT,
        FILE,
        /** ON DUPLICATE KEY UPDATE for a single row or for the rows of a query. */
        NULL_REJECTING_UPDATE,
        UPDATE
    }

    private final StatementContext statement;
    private final boolean ignore;
    private RowOrigin origin = RowOrigin.UPDATE;
    private long rowNumber = 1;
    private boolean defersNullChecks;
    private long assignedBytes;
    private long largestAssignedBytes;

    public WriteContext(StatementContext statement, boolean ignore) {
        this.statement = statement;
        this.ignore = ignore;
        if (ignore) {
            statement.disableStrictMode();
        }
    }

    public StatementContext getStatement() {
        return statement;
    }

    public Transaction getTransaction() {
        return statement.getTransaction();
    }

    /** Sets the row that diagnostics refer to; {@code newRowNumber} starts at 1. */
    public void startRow(RowOrigin newOrigin, long newRowNumber) {
        origin = newOrigin;
        rowNumber = newRowNumber;
        endAssignments();
    }

    /**
     * Charges for a value of the current row before that is encoded, because one large value can fill many columns. Reading or
     * computing the largest has been charged.
     */
    void chargeColumnValue(@Nullable Object value) {
        long sizeBytes = Values.estimateLargeSizeBytes(value);
        if (sizeBytes > 0) {
            // The estimate of a document is mostly that of its nodes, which are far smaller when they are encoded.
            sizeBytes /= value instanceof JsonValue ? StatementContext.VALUE_COPY_COUNT : 1;
            assignedBytes += sizeBytes;
            largestAssignedBytes = Math.max(largestAssignedBytes, sizeBytes);
            statement.chargeStoredRow(Ints.saturatedCast(assignedBytes - largestAssignedBytes));
        }
    }

    /** Charges for all values of {@code row}, which a trigger may have replaced. */
    public void chargeRow(@Nullable Object[] row) {
        endAssignments();
        for (Object value : row) {
            chargeColumnValue(value);
        }
        endAssignments();
    }

    /** Makes the next {@link #chargeColumnValue} belong to another row. */
    void endAssignments() {
        assignedBytes = 0;
        largestAssignedBytes = 0;
    }

    /** While this is set, a NOT NULL column takes NULL, which a BEFORE trigger may still replace. */
    public void setDefersNullChecks(boolean defers) {
        defersNullChecks = defers;
    }

    boolean defersNullChecks() {
        return defersNullChecks;
    }

    public long getRowNumber() {
        return rowNumber;
    }

    /**
     * Runs {@code write}, which changes one row. Under IGNORE, a constraint violation undoes it and becomes a warning.
     *
     * @return false if the row was skipped
     */
    public boolean tryWrite(Runnable write) {
        Savepoint savepoint = ignore ? getTransaction().createSavepoint() : null;
        try {
            write.run();
            return true;
        } catch (SqlException violation) {
            if (savepoint == null
                    || violation instanceof ProgramException
                    || !CONSTRAINT_VIOLATIONS.contains(violation.getCode())) {
                throw violation;
            }
            getTransaction().rollbackTo(savepoint);
            statement.addWarning(violation.getCode(), requireNonNull(violation.getMessage()));
            return false;
        }
    }

    /** Runs {@code write}, which changes one row and fires no trigger. If it fails while the earlier rows remain, it is undone. */
    public void writeAtomically(Runnable write) {
        if (!statement.keepsRowsAfterError()) {
            write.run();
            return;
        }
        Savepoint savepoint = getTransaction().createSavepoint();
        try {
            write.run();
        } catch (SqlException failure) {
            getTransaction().rollbackTo(savepoint);
            throw failure;
        }
    }

    /** Runs {@code completion} after {@code action}, and also after its error if the earlier rows then remain. */
    public void runAndComplete(Runnable action, Runnable completion) {
        try {
            action.run();
        } catch (SqlException failure) {
            if (statement.keepsRowsAfterError() && !failure.isTransient()) {
                completion.run();
            }
            throw failure;
        }
        completion.run();
    }

    /** Returns the error for a NOT NULL column to which a trigger has assigned NULL. It does not depend on the SQL mode. */
    public SqlException createAssignedNullError(String columnName) {
        // With IGNORE, MySQL drops the remaining rows without a warning.
        return ignore
                ? SqlException.unsupported("IGNORE with a trigger that assigns NULL to the NOT NULL column "
                        + columnName + ", except in an INSERT of one row or of a query")
                : new SqlException(ErrorCode.BAD_NULL_ERROR, columnName);
    }

    boolean isInserting() {
        return origin != RowOrigin.UPDATE && origin != RowOrigin.NULL_REJECTING_UPDATE;
    }

    boolean checksForeignKeys() {
        return checksForeignKeys(statement);
    }

    /** A dry run lacks the parents that its transaction has inserted, and their locks are not awaited anyway. */
    boolean checksParents() {
        return !statement.isDryRun() && checksForeignKeys();
    }

    public static boolean checksForeignKeys(StatementContext statement) {
        return !Long.valueOf(0)
                .equals(statement
                        .getSession()
                        .getSystemVariable(VariableScope.SESSION, "foreign_key_checks")
                        .value());
    }

    /** An INSERT of a single row rejects NULL even without strict mode. */
    void reportNull(String columnName) {
        if (origin == RowOrigin.FILE) {
            statement.reportInvalidData(ErrorCode.WARN_NULL_TO_NOTNULL, columnName, rowNumber);
        } else if (!ignore && (origin == RowOrigin.SINGLE_INSERT || origin == RowOrigin.NULL_REJECTING_UPDATE)) {
            throw new SqlException(ErrorCode.BAD_NULL_ERROR, columnName);
        } else {
            statement.reportInvalidData(ErrorCode.BAD_NULL_ERROR, columnName);
        }
    }
}
