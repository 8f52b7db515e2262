package io.blipdb.binlog.changestream;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.binlog.DumpRequest;
import io.blipdb.sql.binlog.DumpTarget;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata.LogStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's copy of the binary log. Thread-safe. See {@code docs/binary-log.md}. */
public final class LocalBinaryLog implements BinaryLog {
    /** Each has a thread, its buffers and an open file, which may have been purged. */
    static final int MAX_CONSUMER_COUNT = 64;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    record Snapshot(OpenLog log, LogPosition position) {}

    private final CatalogTransactions catalogs;
    private final TransactionManager manager;
    private final LogWriter writer;
    private final LogClock clock;
    private final Semaphore consumerPermits = new Semaphore(MAX_CONSUMER_COUNT);

    /** {@code writer} must be the sink of the node's commits. */
    public LocalBinaryLog(CatalogTransactions catalogs, LogWriter writer) {
        this.catalogs = catalogs;
        this.manager = catalogs.manager();
        this.writer = writer;
        clock = new LogClock(catalogs, writer);
    }

    @Override
    public void switchLog(CatalogEditor editor, boolean isOn) {
        if (isOn == editor.hasBinaryLog()) {
            return;
        }
        if (!isOn) {
            MANAGED_VARIABLES.forEach(name -> editor.setGlobalVariable(name, null));
        } else if (editor.getOriginalCatalog().getChangingTables().stream()
                .map(table -> table.getPendingChange())
                .allMatch(change -> change == null || change.isMigration())) {
            LogClock.startLog(editor, manager);
        } else {
            throw SqlException.unsupported("starting the binary log while an ALTER TABLE is in progress");
        }
    }

    @Override
    public @Nullable LogStatus awaitStatus(@Nullable Transaction transaction, Consumer<Duration> sleeper) {
        Snapshot snapshot = transaction == null ? awaitLatest(sleeper) : awaitSnapshot(transaction, sleeper);
        return snapshot == null ? null : describePosition(snapshot.log().getIdentity(), snapshot.position());
    }

    @Override
    public @Nullable LogStatus findLocalStatus() {
        OpenLog log = writer.findLog();
        return log == null ? null : describePosition(log.getIdentity(), log.getPublishedEnd());
    }

    @Override
    public Map<String, Long> awaitFileSizes(Consumer<Duration> sleeper) {
        Map<String, Long> sizes = new LinkedHashMap<>();
        if (awaitLatest(sleeper) instanceof Snapshot(OpenLog log, LogPosition _)) {
            listFiles(log)
                    .forEach(file -> sizes.put(log.getIdentity().formatFileName(file.getNumber()), file.endOffset()));
        }
        return sizes;
    }

    @Override
    public Map<String, String> listGtidVariables() {
        OpenLog log = writer.findLog();
        return log == null
                ? Map.of()
                : Map.of(
                        "gtid_executed",
                        log.getIdentity().formatGtidSet(log.getPublishedEnd().transactionNumber()),
                        "gtid_purged",
                        log.getIdentity().formatGtidSet(getFirstPosition(log).transactionNumber()));
    }

    @Override
    public Map<String, String> listStatusVariables() {
        OpenLog log = writer.findLog();
        return Map.of(
                "blipdb_binlog_size_bytes",
                Long.toString(
                        log == null
                                ? 0
                                : listFiles(log).stream()
                                        .mapToLong(LogFile::getSizeBytes)
                                        .sum()),
                "blipdb_binlog_consumers",
                Integer.toString(MAX_CONSUMER_COUNT - consumerPermits.availablePermits()));
    }

    @Override
    public void sendLog(DumpRequest request, DumpTarget target, Runnable accessCheck) {
        Snapshot snapshot = awaitLatest(duration -> {
            target.checkOpen();
            Uninterruptibles.sleepUninterruptibly(duration);
        });
        if (snapshot == null) {
            throw createReadError("The binary log is off; SET GLOBAL log_bin = ON starts it");
        }
        if (!consumerPermits.tryAcquire()) {
            throw new SqlException(ErrorCode.CON_COUNT_ERROR);
        }
        try {
            new LogDump(writer, snapshot.log(), manager, request, target, accessCheck).sendEvents(snapshot.position());
        } finally {
            consumerPermits.release();
        }
    }

    @Override
    public void close() {
        clock.close();
    }

    static SqlException createReadError(String message) {
        return new SqlException(ErrorCode.SOURCE_FATAL_ERROR_READING_BINLOG, message);
    }

    static void checkIntact(OpenLog log) {
        if (log.findFailure() != null) {
            throw createReadError(log.findFailure() + ", so the binary log has ended. Turn log_bin off and on");
        }
    }

    private static LogPosition getFirstPosition(OpenLog log) {
        List<LogFile> files = listFiles(log);
        return files.isEmpty() ? log.getPublishedEnd() : files.getFirst().start();
    }

    private static List<LogFile> listFiles(OpenLog log) {
        LogFiles files = log.findFiles();
        return files == null ? List.of() : files.listFiles();
    }

    private static LogStatus describePosition(LogIdentity identity, LogPosition position) {
        return new LogStatus(
                identity.formatFileName(position.fileNumber()),
                position.offset(),
                identity.formatGtidSet(position.transactionNumber()));
    }

    private @Nullable Snapshot awaitLatest(Consumer<Duration> sleeper) {
        while (true) {
            try (Transaction barrier = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
                BlockingTransactions.awaitCompletion(
                        barrier.getStatementControl().beginStatement());
                LogIdentity identity = findIdentity(barrier);
                if (identity == null || identity.getClusterId() == manager.getClusterId()) {
                    return awaitSnapshot(barrier, sleeper);
                }
            }
            // The clock is about to replace the log of a restored cluster.
            sleeper.accept(POLL_INTERVAL.multipliedBy(50));
        }
    }

    private @Nullable Snapshot awaitSnapshot(Transaction transaction, Consumer<Duration> sleeper) {
        LogIdentity identity = findIdentity(transaction);
        long seqno = transaction.getSnapshotSeqno();
        while (identity != null) {
            OpenLog log = writer.findLog();
            if (log != null && log.getIdentity().equals(identity) && log.getPublishedSeqno() >= seqno) {
                checkIntact(log);
                LogPosition position = log.getHistory().findPosition(seqno);
                if (position == null) {
                    throw createReadError("The transaction's snapshot is too old for its log position to be known");
                }
                return new Snapshot(log, position);
            }
            if (!identity.equals(
                    new LogSettings(catalogs.cache().getLocalCatalog().getGlobalVariables()).findIdentity())) {
                throw createReadError("The binary log was turned off after the snapshot was taken");
            }
            sleeper.accept(POLL_INTERVAL);
        }
        return null;
    }

    private @Nullable LogIdentity findIdentity(Transaction transaction) {
        return new LogSettings(catalogs.cache().getCatalog(transaction).getGlobalVariables()).findIdentity();
    }
}
