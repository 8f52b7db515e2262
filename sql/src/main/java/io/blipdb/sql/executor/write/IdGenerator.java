package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.UnsignedLongs;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.constraint.KeyConflict;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueBlock;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.StatementInputs.Kind;
import io.blipdb.sql.expression.StatementInputs.Source;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fills the AUTO_INCREMENT column of the rows of one execution, and keeps the sequence above their explicit values. */
final class IdGenerator {
    static final long MAX_BLOCK_SIZE = 65_535;
    private static final CompletableFuture<?> READY = CompletableFuture.completedFuture(true);

    private final AutoIncrementColumn column;
    private final StatementContext context;
    private final AutoIncrementSequence sequence;
    private @Nullable ValueClaim claim;
    private ValueBlock allocated = ValueBlock.EMPTY;
    private ValueBlock unused = ValueBlock.EMPTY;

    /** Whether {@link #allocated} comes from the record of an earlier execution, and not from {@link #sequence}. */
    private boolean isReplayed;

    /** The highest explicit value that the sequence has not been told of, or 0. */
    private long pendingExplicitValue;

    private long highestValue;

    /** The number of ids that {@link #extendValues} has taken. */
    private long extendedCount;

    IdGenerator(AutoIncrementColumn column, StatementContext context) {
        this.column = column;
        this.context = context;
        this.sequence = context.getAutoIncrementSequence(column.table());
    }

    /**
     * Generates a value for {@code row} if it asks for one. The first request allocates {@code remainingRowCount}
     * values at once, because drivers compute the keys of a multi-row INSERT from the first.
     *
     * @param remainingRowCount 0 if that is unknown
     * @return the generated value, which stays unused until {@link #recordRow}, or 0
     */
    long fillRow(@Nullable Object[] row, long remainingRowCount) {
        if (row[column.position()] == null
                ? column.table().getColumns().get(column.position()).nullable()
                : column.getValue(row) != 0 || context.hasSqlMode("NO_AUTO_VALUE_ON_ZERO")) {
            return 0;
        }
        long step = context.getAutoIncrementStep();
        unused = unused.alignTo(step, context.getAutoIncrementOffset());
        if (unused.getSize() == 0) {
            publishExplicitValues();
            if (remainingRowCount == 0) {
                extendValues(step);
            } else {
                allocateValues(remainingRowCount * step);
            }
            unused = allocated.alignTo(step, context.getAutoIncrementOffset());
        }
        if (unused.getSize() == 0 || Long.compareUnsigned(unused.start(), column.maxValue()) > 0) {
            throw new SqlException(ErrorCode.AUTOINC_READ_FAILED);
        }
        row[column.position()] = unused.start();
        if (!column.isUniqueAlone() && column.containsValue(unused.start(), context.getTransaction())) {
            throw discardBlock();
        }
        return unused.start();
    }

    /**
     * Restarts the statement if a generated value caused {@code conflict}. A row that
     * release 0.1.0 stored inside this node's share must not be mistaken for a duplicate and replaced or updated.
     */
    void checkGeneratedValue(KeyConflict conflict) {
        if (column.isUniqueAlone()
                && conflict.index().getIndex().getColumnPositions().contains(column.position())) {
            throw discardBlock();
        }
    }

    /** Accounts for a {@code row} that has been written. */
    void recordRow(@Nullable Object[] row) {
        long value = column.getValue(row);
        if (Long.compareUnsigned(value, column.maxValue()) > 0) {
            return; // A negative value does not move the sequence.
        }
        highestValue = UnsignedLongs.max(highestValue, value);
        unused = unused.skipTo(ValueBlock.ofSize(value, 1).end());
        if (Long.compareUnsigned(value, allocated.end()) >= 0
                && Long.compareUnsigned(value, pendingExplicitValue) > 0) {
            pendingExplicitValue = value;
        }
    }

    /** Ends the execution. Publishing once per statement keeps restoring a dump cheap. */
    void publishValues() {
        publishExplicitValues();
        sequence.recordStoredValue(context.getTransaction(), highestValue);
    }

    private void publishExplicitValues() {
        if (pendingExplicitValue == 0) {
            return;
        }
        if (allocated.getSize() != 0) {
            // After a restart, the earlier rows would get values above the explicit one.
            context.requireWorkerThread();
        }
        awaitSequence(() -> sequence.advancePast(pendingExplicitValue, column.maxValue()));
        pendingExplicitValue = 0;
    }

    /** Like MySQL, takes blocks that double. The ids have to be consecutive, so a gap restarts the statement with a larger first block. */
    private void extendValues(long step) {
        ValueBlock previous = allocated;
        long estimate = previous.getSize() == 0
                ? context.getInputs().getValue(createSource(0), Long.class, context::getIdCountEstimate)
                : Math.min(2 * previous.getSize() / step, MAX_BLOCK_SIZE);
        allocateValues(estimate * step);
        extendedCount += estimate;
        if (previous.getSize() != 0
                && allocated.start() != previous.end()
                && Long.compareUnsigned(highestValue, previous.end()) < 0) {
            context.raiseIdCountEstimate(2 * extendedCount);
            throw new RestartStatementException(READY);
        }
    }

    private Source createSource(long valueCount) {
        return new Source(Kind.GENERATED_IDS, column.table().getDefinition().autoIncrementId(), valueCount);
    }

    private ValueBlock claimValues(long valueCount) {
        if (claim != null) {
            // Only the first claim outlives a restart, so a later one has to be awaited in place.
            context.requireWorkerThread();
        }
        ValueClaim newClaim =
                claim == null ? context.getValueClaim(sequence, valueCount) : new ValueClaim(sequence, valueCount);
        claim = newClaim;
        awaitSequence(() -> allocated = sequence.allocateValues(newClaim, context.getTransaction(), column.maxValue()));
        if (allocated.getSize() == 0) {
            throw new SqlException(ErrorCode.AUTOINC_READ_FAILED);
        }
        return allocated;
    }

    private void allocateValues(long valueCount) {
        isReplayed = true;
        long start = context.getInputs().getValue(createSource(valueCount), Long.class, () -> {
            isReplayed = false;
            return claimValues(valueCount).start();
        });
        allocated = ValueBlock.ofSize(start, valueCount);
    }

    private RuntimeException discardBlock() {
        if (isReplayed) {
            // The client knows the value, so the replay cannot choose another.
            return new SqlException(ErrorCode.LOCK_DEADLOCK);
        }
        sequence.discardValues(requireNonNull(claim));
        return new RestartStatementException(READY);
    }

    /** A worker waits for a block in place, because its statement may be too long to repeat. */
    private void awaitSequence(Runnable request) {
        while (true) {
            try {
                request.run();
                return;
            } catch (RestartStatementException restart) {
                if (!context.isWorkerThread()) {
                    throw restart;
                }
                BlockingTransactions.awaitInterruptibly(restart.getReadyFuture(), context::checkInterruption);
            }
        }
    }
}
