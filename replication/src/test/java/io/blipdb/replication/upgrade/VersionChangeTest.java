package io.blipdb.replication.upgrade;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.ReplicationStatus;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.lock.LockEntries;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The entries of release 0.3.0 come from node 2, which then leaves the view. */
class VersionChangeTest extends ClusterFixture {
    private static final int OLD_NODE_ID = 2;
    private static final long OWNER_ID = 77;

    enum CatchUp {
        NONE,
        LOG,
        FULL_COPY_AT_VERSION_4,
        FULL_COPY_AT_CURRENT_VERSION
    }

    @BeforeEach
    void startAtVersion4() {
        cluster.changeClusterVersion(VersionRange.VERSION_4);
        appendEntry(OLD_NODE_ID, encodeWrite(1, 10));
    }

    @ParameterizedTest
    @EnumSource
    void routedTransactionKeepsItsLockAcrossTheVersionChange(CatchUp catchUp) {
        appendEntry(OLD_NODE_ID, ReleasedEntries.encodeAcquisition(5, OWNER_ID, createKey(1)));
        // This waiter ends with its node.
        appendEntry(OLD_NODE_ID, ReleasedEntries.encodeAcquisition(6, OWNER_ID + 1, createKey(1)));
        cluster.setInView(OLD_NODE_ID, false);
        if (catchUp == CatchUp.FULL_COPY_AT_VERSION_4) {
            replaceDisk(true);
        }
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);
        if (catchUp == CatchUp.LOG || catchUp == CatchUp.FULL_COPY_AT_CURRENT_VERSION) {
            replaceDisk(catchUp != CatchUp.LOG);
        }

        CompletableFuture<Void> waiter = startLockingRead(1);
        cluster.advanceTime(Duration.ofSeconds(5));
        Transaction moved = cluster.getNode(0).createTransaction(IsolationLevel.SERIALIZABLE);
        moved.getLockOwnership().setLockOwner(OWNER_ID, 1);
        cluster.awaitSuccess(moved.getLockOwnership().takeOverLocks());
        cluster.executeStatement(moved, transaction -> writeRow(transaction, 1, 11));

        assertThat(waiter).isNotDone();
        assertCommits(moved);
        cluster.awaitSuccess(waiter);
        assertThat(cluster.readValue(1, 1)).isEqualTo(11);
        cluster.setInView(OLD_NODE_ID, true);
        cluster.assertReplicasAreIdentical();
    }

    @Test
    void upgradedMemberAppliesButRunsNoTransactionUntilItsVersionStarts() {
        Transaction transaction = cluster.getNode(0).createTransaction(IsolationLevel.SERIALIZABLE);

        assertThat(cluster.awaitFailure(transaction.getStatementControl().beginStatement()))
                .isEqualTo(Reason.NOT_PRIMARY);
        assertThat(cluster.getNode(0).getStatus().state()).isEqualTo(ReplicationStatus.State.AWAITING_UPGRADE);
        assertThat(cluster.getNode(0).getCore().getChannels().isAwaitingUpgrade())
                .isTrue();
        cluster.assertReplicasAreIdentical();

        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);

        assertThat(cluster.getNode(0).getStatus().isReady()).isTrue();
        assertThat(cluster.readValue(0, 1)).isEqualTo(10);
    }

    @Test
    void convertedLockExpiresWithoutATakeover() {
        appendEntry(OLD_NODE_ID, ReleasedEntries.encodeAcquisition(5, OWNER_ID, createKey(1)));
        cluster.setInView(OLD_NODE_ID, false);
        cluster.getNode(OLD_NODE_ID).crash();
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);

        CompletableFuture<Void> waiter = startLockingRead(1);

        cluster.advanceTime(Duration.ofSeconds(9));
        assertThat(waiter).isNotDone();
        cluster.advanceTime(Duration.ofSeconds(2));
        assertThat(waiter).isCompleted();
    }

    @Test
    void outcomeOfVersion4AnswersAFenceOfVersion5() {
        appendEntry(OLD_NODE_ID, ReleasedEntries.encodeChannelOpening(9));
        BinaryWriter writeset = ReleasedEntries.startWriteset(2, getLastSeqno(), true);
        writeset.writeLong(9).writeVarint(1).writeArray(new byte[] {42});
        appendEntry(
                OLD_NODE_ID,
                ReleasedEntries.writeRow(writeset, createKey(1), -1, createRow(11))
                        .toByteArray());
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);

        var outcomes = cluster.getNode(0).getCore().getChannels().fenceChannel(new Fence(9, 1, 1, Set.of(), Set.of(1)));

        cluster.awaitSuccess(outcomes);
        assertThat(outcomes.join().orElseThrow().get(1)).containsExactly(42);
    }

    @Test
    void upgradedMemberReleasesTheLocksOfItsEarlierProcess() {
        appendEntry(1, ReleasedEntries.encodeAcquisition(5, 0, createKey(1)));
        appendEntry(1, ReleasedEntries.encodeAcquisition(6, OWNER_ID, createKey(2)));

        cluster.advanceTime(Duration.ofSeconds(9));
        appendEntry(OLD_NODE_ID, encodeWrite(1, 11));
        appendEntry(OLD_NODE_ID, encodeWrite(2, 21));
        assertThat(readLocalValue(1)).isEqualTo(11);
        assertThat(readLocalValue(2))
                .as("a row whose routed session may still move")
                .isNull();

        cluster.advanceTime(Duration.ofSeconds(2));
        appendEntry(OLD_NODE_ID, encodeWrite(2, 22));
        assertThat(readLocalValue(2)).isEqualTo(22);
    }

    @Test
    void upgradedMemberMaintainsTheLocksOfVersion5AndKeepsThemAcrossTheVersionChange() {
        cluster.changeClusterVersion(VersionRange.VERSION_5);
        appendEntry(1, LockEntries.encodeAcquisitions(Map.of(OWNER_ID, List.of(createLockingRead(1))), 1));

        cluster.advanceTime(Duration.ofSeconds(11));
        appendEntry(OLD_NODE_ID, encodeWrite(1, 11));
        assertThat(readLocalValue(1))
                .as("a row that an earlier process has locked")
                .isEqualTo(11);

        cluster.getNode(OLD_NODE_ID).getGroup().setDelivering(false);
        appendEntry(
                OLD_NODE_ID, LockEntries.encodeAcquisitions(Map.of(OWNER_ID + 1, List.of(createLockingRead(1))), 1));
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);
        appendEntry(OLD_NODE_ID, encodeWrite(1, 12));
        assertThat(readLocalValue(1)).as("a row that is locked since version 5").isEqualTo(11);
    }

    @Test
    void timeForTheTakeoverOfALockOfVersion5StartsAtTheVersionChange() {
        cluster.changeClusterVersion(VersionRange.VERSION_5);
        cluster.getNode(OLD_NODE_ID).getGroup().setDelivering(false);
        appendEntry(OLD_NODE_ID, LockEntries.encodeAcquisitions(Map.of(OWNER_ID, List.of(createLockingRead(1))), 1));
        cluster.getNode(OLD_NODE_ID).crash();
        cluster.advanceTime(Duration.ofSeconds(10));
        cluster.setInView(OLD_NODE_ID, false);
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);

        CompletableFuture<Void> waiter = startLockingRead(1);

        cluster.advanceTime(Duration.ofSeconds(9));
        assertThat(waiter).isNotDone();
        cluster.advanceTime(Duration.ofSeconds(2));
        assertThat(waiter).isCompleted();
    }

    private static Access createLockingRead(int id) {
        return Access.ofKey(AccessKind.EXCLUSIVE, createKey(id), FIRST_COLUMN);
    }

    @Test
    void lockEntryOfVersion4HasNoEffectAfterTheVersionChange() {
        cluster.changeClusterVersion(VersionRange.CURRENT_VERSION);

        appendEntry(1, ReleasedEntries.encodeAcquisition(5, OWNER_ID, createKey(1)));

        cluster.commitOn(0, transaction -> writeRow(transaction, 1, 11));
        cluster.assertReplicasAreIdentical();
    }

    private void replaceDisk(boolean needsFullCopy) {
        cluster.getNode(1).crash();
        if (needsFullCopy) {
            cluster.truncateLog();
        }
        cluster.startNode(1, new MemoryStore(), new Rows());
        cluster.waitUntil(() -> cluster.getNode(1).getStatus().appliedSeqno() == getLastSeqno());
        cluster.advanceTime(Duration.ofMillis(100));
        assertThat(cluster.getNode(1).getStatus().snapshotTransferCount()).isEqualTo(needsFullCopy ? 1 : 0);
    }

    private CompletableFuture<Void> startLockingRead(int nodeId) {
        return cluster.startStatement(
                cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE),
                transaction -> transaction.get(createKey(1), FIRST_COLUMN, LockMode.EXCLUSIVE));
    }

    private Long readLocalValue(int id) {
        try (Transaction snapshot =
                cluster.getNode(0).getCore().getTransactionManager().beginLocalRead()) {
            return Rows.readValue(snapshot, id);
        }
    }

    private byte[] encodeWrite(int id, long value) {
        BinaryWriter writeset = ReleasedEntries.startWriteset(100 + value, getLastSeqno(), false);
        return ReleasedEntries.writeRow(writeset, createKey(id), -1, createRow(value))
                .toByteArray();
    }

    private void appendEntry(int nodeId, byte[] entry) {
        cluster.getNode(nodeId).getGroup().broadcast(entry, null);
        cluster.getScheduler().runUntilIdle();
    }

    private long getLastSeqno() {
        return cluster.getNode(0).getGroup().getStatus().committedSeqno();
    }
}
