package io.blipdb.sql.session;

import com.google.common.primitives.Doubles;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.binlog.DumpRequest;
import io.blipdb.sql.binlog.DumpTarget;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the binary log to the client of {@code session}, which runs no statement meanwhile. */
public record BinaryLogAccess(Session session) {
    /**
     * Streams from a thread of its own. Call it on the event loop.
     *
     * @param endHandler gets the error that ended the stream, or null, on the event loop
     */
    public void startDump(
            DumpRequest.Start start, boolean follows, DumpTarget target, Consumer<@Nullable SqlException> endHandler) {
        session.getAudit().recordBinaryLogRequest();
        Map<String, String> variables = session.getState().getUserVariables().listValues(ZoneOffset.UTC);
        String checksum = findSetting(variables, "binlog_checksum");
        String heartbeat = findSetting(variables, "heartbeat_period");
        Double heartbeatNanos = heartbeat == null ? null : Doubles.tryParse(heartbeat);
        var request = new DumpRequest(
                start,
                follows,
                Duration.ofNanos(heartbeatNanos == null ? 0 : heartbeatNanos.longValue()),
                "CRC32".equalsIgnoreCase(checksum));
        CompletableFuture<?> login = session.getLogins().refreshCatalog();
        Runnable dump = () -> {
            BlockingTransactions.awaitCompletion(login);
            checkPrivilege();
            if (checksum == null) {
                throw new SqlException(
                        ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG,
                        "Events have checksums, which the consumer must accept by setting @source_binlog_checksum");
            }
            session.getEngine().getBinaryLog().sendLog(request, target, this::checkPrivilege);
        };
        var _ = CompletableFuture.runAsync(dump, Thread.ofPlatform().daemon().name("binlog-dump")::start)
                .whenComplete((_, failure) -> session.getClient()
                        .runOnEventLoop(
                                () -> endHandler.accept(failure == null ? null : Failures.toSqlException(failure))));
    }

    private void checkPrivilege() {
        AccessControl.checkPrivilege(
                session.getAccount(session.getEngine().getLocalCatalog().getLatest(true)),
                RequiredPrivilege.ofGlobal(Privilege.REPLICATION_SLAVE));
    }

    private static @Nullable String findSetting(Map<String, String> variables, String name) {
        return variables.getOrDefault("source_" + name, variables.get("master_" + name));
    }
}
