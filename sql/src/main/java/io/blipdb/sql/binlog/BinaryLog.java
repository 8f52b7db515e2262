package io.blipdb.sql.binlog;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.executor.SessionMetadata.LogStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's binary log as sessions use it. Thread-safe. See {@code docs/binary-log.md}. */
public interface BinaryLog extends AutoCloseable {
    long DEFAULT_FILE_BYTES = 128 << 20;
    long DEFAULT_EXPIRY_SECONDS = Duration.ofDays(30).toSeconds();

    /** The variables that {@link #switchLog} stores. */
    Set<String> MANAGED_VARIABLES =
            Set.of(CatalogKeys.LOG_IDENTITY_VARIABLE, "server_id", "log_bin", "gtid_mode", "enforce_gtid_consistency");

    /** Starts or ends the cluster's log with the commit of {@code editor}, unless it is in that state. */
    void switchLog(CatalogEditor editor, boolean isOn);

    /**
     * Blocks, and returns the status at the snapshot of {@code transaction}, or else after every acknowledged commit.
     * Returns null if the log is off there.
     *
     * @param sleeper throws to cancel the wait
     */
    @Nullable
    LogStatus awaitStatus(@Nullable Transaction transaction, Consumer<Duration> sleeper);

    /** Returns the end of this node's copy without waiting, or null while it has none. */
    @Nullable
    LogStatus findLocalStatus();

    /** Returns the end offsets of the files that this node has, by name and in order. */
    Map<String, Long> awaitFileSizes(Consumer<Duration> sleeper);

    /** Returns {@code gtid_executed} and {@code gtid_purged} of this node without waiting, or nothing while it has no log. */
    Map<String, String> listGtidVariables();

    Map<String, String> listStatusVariables();

    /** Streams the log on the calling thread, until the request's end or an exception, as from the periodic {@code accessCheck}. */
    void sendLog(DumpRequest request, DumpTarget target, Runnable accessCheck);

    @Override
    void close();
}
