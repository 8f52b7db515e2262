package io.blipdb.sql.binlog;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.SessionMetadata.LogStatus;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For an engine without a data directory, such as that of the warm-up: it writes no binary log and follows no source. */
public final class DisabledBinaryLog implements BinaryLogProvider, BinaryLog {
    @Override
    public BinaryLog openLog(CatalogTransactions catalogs) {
        return this;
    }

    @Override
    public ExecutableStatement planReplicaStatement(ReplicaStatement statement, PlanningContext planning) {
        throw createError();
    }

    @Override
    public @Nullable Object @Nullable [] findReplicaStatus(List<String> columnNames, StatementContext context) {
        return null;
    }

    @Override
    public void switchLog(CatalogEditor editor, boolean isOn) {
        if (isOn != editor.hasBinaryLog()) {
            throw createError();
        }
    }

    @Override
    public @Nullable LogStatus awaitStatus(@Nullable Transaction transaction, Consumer<Duration> sleeper) {
        return null;
    }

    @Override
    public @Nullable LogStatus findLocalStatus() {
        return null;
    }

    @Override
    public Map<String, Long> awaitFileSizes(Consumer<Duration> sleeper) {
        return Map.of();
    }

    @Override
    public Map<String, String> listGtidVariables() {
        return Map.of();
    }

    @Override
    public Map<String, String> listStatusVariables() {
        return Map.of();
    }

    @Override
    public void sendLog(DumpRequest request, DumpTarget target, Runnable accessCheck) {
        throw createError();
    }

    @Override
    public void close() {}

    private static SqlException createError() {
        return SqlException.unsupported("the binary log without a data directory");
    }
}
