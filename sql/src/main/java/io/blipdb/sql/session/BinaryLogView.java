package io.blipdb.sql.session;

import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata.LogStatus;
import io.blipdb.sql.session.state.SessionTransaction;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The binary log as one statement sees it. While the log is off, nothing waits. */
record BinaryLogView(Session session, ExecutionContext context) {
    @Nullable
    LogStatus awaitStatus() {
        return prepareToWait() ? getLog().awaitStatus(null, context::sleepInterruptibly) : null;
    }

    Map<String, Long> awaitFileSizes() {
        return prepareToWait() ? getLog().awaitFileSizes(context::sleepInterruptibly) : Map.of();
    }

    /** Returns {@code gtid_executed} or {@code gtid_purged}, or null while the log is off. */
    @Nullable
    String awaitGtidSet(SystemVariable variable) {
        LogStatus status = awaitStatus();
        return status == null || variable == SystemVariable.GTID_PURGED
                ? getLog().listGtidVariables().get(variable.getName())
                : status.gtidSet();
    }

    /**
     * Returns the position of the transaction's snapshot, or nothing if that is no longer known. Without a snapshot it is
     * the end of this node's copy.
     */
    Map<String, String> listSnapshotVariables() {
        SessionTransaction transaction = context.getState().getTransaction();
        LogStatus status;
        try {
            status = transaction.hasSnapshot() && prepareToWait()
                    ? getLog().awaitStatus(transaction.getTransaction(), context::sleepInterruptibly)
                    : getLog().findLocalStatus();
        } catch (SqlException unknown) {
            return Map.of();
        }
        return status == null
                ? Map.of()
                : Map.of(
                        "Binlog_snapshot_file", status.fileName(),
                        "Binlog_snapshot_position", Long.toString(status.offset()),
                        "Binlog_snapshot_gtid_executed", status.gtidSet());
    }

    private boolean prepareToWait() {
        if (!session.getVariables().isEnabled(SystemVariable.LOG_BIN)) {
            return false;
        }
        context.requireWorkerThread();
        context.confirmLogin();
        return true;
    }

    private BinaryLog getLog() {
        return session.getEngine().getBinaryLog();
    }
}
