package io.blipdb.binlog.follower;

import io.blipdb.binlog.follower.FollowerRecords.Control;
import io.blipdb.binlog.follower.FollowerRecords.Heartbeat;
import io.blipdb.binlog.follower.FollowerRecords.Progress;
import io.blipdb.binlog.follower.FollowerRecords.Run;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.binlog.ApplierSession;
import io.blipdb.sql.binlog.FencedException;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.PeriodicTasks;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node, and starts an applier if replication is started and no other node's applier shows a heartbeat.
 * Taking over fences the previous owner, so a wrong suspicion costs only a new connection.
 */
public final class Follower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(2);

    private record RunningApplier(SourceApplier applier, Thread thread, long startNanos) {}

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("source-follower").daemon().factory());
    private final TransactionManager manager;
    private final Function<AccountIdentity, ApplierSession> sessionFactory;
    private final PasswordCipher cipher;
    private final String nodeName;
    private final LongSupplier clusterId;
    private volatile @Nullable RunningApplier running;
    private @Nullable Heartbeat lastHeartbeat;
    private long lastToken;
    private long lastChangeNanos;

    private Follower(
            TransactionManager manager,
            Function<AccountIdentity, ApplierSession> sessionFactory,
            PasswordCipher cipher,
            String nodeName,
            LongSupplier clusterId) {
        this.manager = manager;
        this.sessionFactory = sessionFactory;
        this.cipher = cipher;
        this.nodeName = nodeName;
        this.clusterId = clusterId;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // pollRecords catches its failures.
    public static Follower start(
            TransactionManager manager,
            Function<AccountIdentity, ApplierSession> sessionFactory,
            PasswordCipher cipher,
            String nodeName,
            LongSupplier clusterId) {
        var follower = new Follower(manager, sessionFactory, cipher, nodeName, clusterId);
        PeriodicTasks.scheduleTask(
                follower.executor, follower::pollRecords, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return follower;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        stopApplier();
    }

    private void pollRecords() {
        try {
            if (manager.isPrimary()) {
                superviseApplier();
            } else {
                lastChangeNanos = System.nanoTime();
            }
        } catch (TransactionException | FencedException expected) {
            LOG.debug("Cannot update the replication state", expected);
        } catch (RuntimeException failure) {
            LOG.warn("Cannot update the replication state", failure);
        }
    }

    private void superviseApplier() {
        Control control;
        Heartbeat heartbeat;
        try (Transaction snapshot = manager.beginLocalRead()) {
            control = new FollowerRecords(snapshot).findControl();
            heartbeat = new FollowerRecords(snapshot).findHeartbeat();
        }
        RunningApplier current = running;
        if (control != null
                && current != null
                && control.isOwnedBy(current.applier().getOwnerToken())) {
            SourceApplier applier = current.applier();
            writeHeartbeat(applier, heartbeat == null ? 0 : heartbeat.count() + 1);
            if (!current.thread().isAlive() && System.nanoTime() - current.startNanos() > RETRY_INTERVAL.toNanos()) {
                claimRun(applier.getOwnerToken(), applier.getConnectionError());
            }
            return;
        }
        stopApplier();
        Run run = control == null ? null : control.run();
        if (run == null) {
            return;
        }
        if (run.ownerToken() != lastToken || !Objects.equals(heartbeat, lastHeartbeat)) {
            lastToken = run.ownerToken();
            lastHeartbeat = heartbeat;
            lastChangeNanos = System.nanoTime();
        }
        if (run.ownerToken() == 0 || System.nanoTime() - lastChangeNanos > TAKEOVER_TIMEOUT.toNanos()) {
            claimRun(run.ownerToken(), "");
        }
    }

    private void writeHeartbeat(SourceApplier applier, long count) {
        manager.executeBlocking(transaction -> {
            var records = new FollowerRecords(transaction);
            records.requireOwner(applier.getOwnerToken());
            records.putHeartbeat(new Heartbeat(
                    count, nodeName, applier.isConnected(), applier.getLagSeconds(), applier.getConnectionError()));
            return true;
        });
    }

    private void claimRun(long previousToken, String previousError) {
        long token = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        SourceApplier applier = manager.<@Nullable SourceApplier>executeBlocking(transaction -> {
            var records = new FollowerRecords(transaction);
            Control control = records.requireOwner(previousToken);
            Run run = Objects.requireNonNull(control.run());
            if (run.clusterId() != 0 && run.clusterId() != clusterId.getAsLong()) {
                // Following the source again would repeat the mistake that a restore was meant to undo.
                records.putControl(new Control(
                        control.source(),
                        null,
                        ErrorCode.UNKNOWN_ERROR.getNumber(),
                        "The cluster was restored or recovered; START REPLICA resumes at the stored position"));
                return null;
            }
            records.putControl(control.withRun(new Run(run.account(), token, clusterId.getAsLong())));
            Progress progress = records.getProgress();
            return new SourceApplier(
                    manager,
                    () -> sessionFactory.apply(run.account()),
                    control.source(),
                    cipher,
                    progress,
                    token,
                    previousError);
        });
        if (applier != null && !executor.isShutdown()) {
            if (running == null) {
                LOG.info("This node now applies the binary log of the source");
            }
            running = new RunningApplier(
                    applier, Thread.ofPlatform().name("source-applier").daemon().start(applier), System.nanoTime());
        }
    }

    private void stopApplier() {
        RunningApplier current = running;
        if (current != null) {
            current.applier().markStopped();
            current.thread().interrupt();
            running = null;
        }
    }
}
