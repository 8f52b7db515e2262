package io.blipdb.binlog.changestream;

import com.google.common.primitives.Longs;
import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.SqlException;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the time once a second while the log is on, because writesets carry none and every node must write the same
 * events. The member with the lowest id does it, and the others do when it is late.
 */
final class LogClock implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogClock.class);
    private static final long TICK_MILLIS = 1000;
    /** A member that is not the first waits this long for a change of the stored time. */
    private static final long TAKEOVER_DELAY_MILLIS = 250;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("binlog-clock").factory());
    private final CatalogTransactions catalogs;
    private final TransactionManager manager;
    private final LogWriter writer;

    LogClock(CatalogTransactions catalogs, LogWriter writer) {
        this.catalogs = catalogs;
        this.manager = catalogs.manager();
        this.writer = writer;
        scheduleTick();
    }

    /** Starts a new log with the commit of {@code editor}. */
    static void startLog(CatalogEditor editor, TransactionManager manager) {
        LogSettings.describeLog(LogIdentity.generate(manager.getClusterId())).forEach(editor::setGlobalVariable);
        writeTime(editor.getTransaction());
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void scheduleTick() {
        boolean isFirst = IntStream.range(0, manager.getLocalMemberId()).noneMatch(manager::isMemberInView);
        long delayMillis =
                TICK_MILLIS - System.currentTimeMillis() % TICK_MILLIS + (isFirst ? 1 : TAKEOVER_DELAY_MILLIS);
        var _ = executor.schedule(this::runTick, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void runTick() {
        try {
            OpenLog log = writer.findLog();
            if (log != null && manager.isPrimary()) {
                if (log.getIdentity().getClusterId() != manager.getClusterId()) {
                    replaceLog(log.getIdentity());
                }
                manager.executeBlocking(transaction -> {
                    byte[] stored = transaction.getUncertified(CatalogKeys.encodeLogClockKey());
                    if (stored == null
                            || Longs.fromByteArray(stored) != Instant.now().getEpochSecond()) {
                        writeTime(transaction);
                    }
                    return true;
                });
            }
        } catch (TransactionException | SqlException failure) {
            LOGGER.debug("The time of the binary log was not committed: {}", failure.toString());
        } finally {
            scheduleTick();
        }
    }

    /** A restored or recovered cluster may lack transactions that consumers have, and would reuse their GTIDs. */
    private void replaceLog(LogIdentity oldIdentity) {
        catalogs.executeEdit(editor -> {
            if (oldIdentity.equals(new LogSettings(editor.getOriginalCatalog().getGlobalVariables()).findIdentity())) {
                startLog(editor, manager);
            }
            return true;
        });
    }

    /** A log that began before cluster version 4 changes its events at the commit of the version, alike on all nodes. */
    private static void writeTime(Transaction transaction) {
        byte[] versionKey = CatalogKeys.encodeLogVersionKey();
        if (transaction.getUncertified(versionKey) == null) {
            transaction.putUncertified(versionKey, new byte[] {VersionRange.VERSION_4});
        }
        transaction.putUncertified(
                CatalogKeys.encodeLogClockKey(), Longs.toByteArray(Instant.now().getEpochSecond()));
    }
}
