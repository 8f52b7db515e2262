package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.node.Replica;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.server.admin.NodeControl;
import io.blipdb.server.archive.BackupHistory;
import io.blipdb.sql.metadata.WritesetText;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.storage.rocks.Backups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs an operator's requests on this process's node, and logs them. */
record LocalControl(ProtocolGroup group, Replica replica, SqlEngine engine) implements NodeControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeControl.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Outlasts a blip, and the start of a newcomer's process. */
    private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(10);

    @Override
    public boolean changeMembers(MemberChange change) {
        CompletableFuture<Void> inForce = group.reconfigureIfUnchanged(
                change.expectedMembers(), change.members(), change.excludesEarlierSnapshots());
        Stopwatch absence = Stopwatch.createStarted();
        while (!inForce.isDone()) {
            if (!listMembers().equals(change.members()) || areAllNewcomersCatchingUp()) {
                absence.reset().start();
            } else if (absence.elapsed().compareTo(ABSENCE_TIMEOUT) > 0) {
                LOGGER.warn("The change to the members {} waits for an unreachable member", change.members());
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        inForce.join();
        LOGGER.info("Changed the configured members to {}", change.members());
        return true;
    }

    @Override
    public void removeLearner(String name) {
        group.removeLearner(name).join();
        LOGGER.info("Removed {}, and revoked its certificate", name);
    }

    @Override
    public void confirmDisk() {
        group.confirmDisk().join();
    }

    @Override
    public void permitFounding() {
        group.permitFounding().join();
        LOGGER.warn("A local operator has permitted founding the cluster");
    }

    @Override
    public long createBackup(Path directory) {
        long seqno = replica.createBackup(directory);
        Backups.sealBackup(directory);
        ResumePoint point = OfflineRecovery.readResumePoint(directory);
        group.readCommitted(point.position().seqno(), 1).join().stream()
                .filter(entry -> entry.seqno() == point.position().seqno())
                .forEach(entry -> BackupHistory.writeDigest(directory, entry));
        LOGGER.info("Wrote a backup at seqno {} to {}", seqno, directory);
        return seqno;
    }

    @Override
    public ChecksumReport computeChecksums() {
        return replica.verifyChecksums();
    }

    @Override
    public List<byte[]> listTableRecords() {
        return replica.getTransactionManager().executeBlocking(WritesetText::readTableRecords);
    }

    @Override
    public byte @Nullable [] readValue(byte[] key) {
        return replica.getTransactionManager()
                .<byte @Nullable []>executeBlocking(
                        transaction -> transaction.get(key, ColumnMask.ALL, LockMode.PLAIN));
    }

    @Override
    public void resetRootAccount(String password) {
        checkArgument(!password.isEmpty(), "the root password must not be empty");
        engine.resetRootAccount(password);
        LOGGER.warn("Reset the password and privileges of root at the request of a local operator");
    }

    private List<Member> listMembers() {
        return group.getStatus().members().stream().map(MemberStatus::member).toList();
    }

    private boolean areAllNewcomersCatchingUp() {
        List<MemberStatus> newcomers = group.getStatus().members().stream()
                .filter(status -> !status.voting())
                .toList();
        return !newcomers.isEmpty() && newcomers.stream().allMatch(MemberStatus::reachable);
    }
}
