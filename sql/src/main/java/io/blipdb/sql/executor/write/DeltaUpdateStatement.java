package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.PlannedRows;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.delta.DeltaTemplate;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE that is written as a guarded delta if possible, without the row lock.
 *
 * <p>A transaction with a delta must certify its reads, because an application can rely on the row lock of an increment
 * to protect them. Below SERIALIZABLE that can add conflicts, so only a hot counter takes deltas there.
 *
 * @param rows finds the row of {@code source} without locking it or reading a changed column
 */
public record DeltaUpdateStatement(
        TableWriter writer, PlannedRows rows, TargetSlots source, DeltaTemplate delta, UpdateStatement ordinaryUpdate)
        implements ExecutableStatement {
    @Override
    public Kind getKind() {
        return Kind.WRITE;
    }

    @Override
    public boolean locksTargetRows() {
        return true;
    }

    @Override
    public void execute(StatementContext statement, ResultSink sink) {
        if (statement.locksCounters()
                || !allowsDelta(statement)
                || !tryDelta(new WriteContext(statement, false), sink)) {
            ordinaryUpdate.execute(statement, sink);
        }
    }

    /** Below SERIALIZABLE, {@link #tryDelta} finds the row a second time, which certifies that read. */
    private boolean allowsDelta(StatementContext statement) {
        Transaction transaction = statement.getTransaction();
        return transaction.getIsolationLevel() == IsolationLevel.SERIALIZABLE
                || findKeys(statement).stream().anyMatch(transaction::certifyReadsIfHot);
    }

    private boolean tryDelta(WriteContext context, ResultSink sink) {
        List<byte[]> keys = findKeys(context.getStatement());
        // An absent key needs its lock. A comparison that converts the key, as of a string with a number, can match
        // several rows.
        if (keys.size() != 1) {
            return false;
        }
        writer.requireCurrentSchema(context);
        boolean added = delta.addDelta(keys.getFirst(), context);
        if (!added && !isExhaustedHotCounter(keys.getFirst(), context)) {
            return false;
        }
        int rowCount = added ? 1 : 0;
        ordinaryUpdate.reportCounts(rowCount, rowCount, context.getStatement(), sink);
        return true;
    }

    private List<byte[]> findKeys(StatementContext context) {
        List<byte[]> keys = new ArrayList<>(1);

        @Nullable Object[] frame = rows.createFrame();
        rows.source().produceRows(frame, context, () -> {
            keys.add(requireNonNull(source.getKey(frame)));
            return keys.size() == 1;
        });
        return keys;
    }

    /** Reads without a lock, so that the buyers of a sold-out event do not queue to learn that no row matches. */
    private boolean isExhaustedHotCounter(byte[] key, WriteContext context) {
        Transaction transaction = context.getTransaction();
        if (!transaction.certifyReadsIfHot(key)) {
            return false;
        }
        byte[] value = transaction.get(key, ColumnMask.ALL, LockMode.PLAIN);
        if (value != null
                && delta.satisfiesGuards(writer.getTable().getLayout().decodeRow(value), context.getStatement())) {
            return false;
        }
        // Only this answer needs a read barrier. The ordinary update locks the row, or holds it already.
        transaction.requireUnchanged(key);
        return true;
    }
}
