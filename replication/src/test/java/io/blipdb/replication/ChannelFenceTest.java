package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.testing.ClusterFixture;
import io.blipdb.replication.testing.Rows;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChannelFenceTest extends ClusterFixture {
    private static final long CHANNEL_ID = 77;

    @BeforeEach
    void openChannel() {
        cluster.awaitSuccess(getChannels(0).openChannel(CHANNEL_ID, new byte[] {1}));
    }

    @Test
    void fenceReportsTheLatestCommitOfEachAwaitedStream() {
        cluster.awaitSuccess(startCommit(1, 10));
        cluster.awaitSuccess(startCommit(1, 11));
        cluster.awaitSuccess(startCommit(2, 12));

        Map<Integer, byte[]> outcomes = fenceStreams(1, Set.of(), Set.of(1, 3)).orElseThrow();

        assertThat(outcomes).containsOnlyKeys(1);
        assertThat(outcomes.get(1)).containsExactly(11);
    }

    @Test
    void delayedWritesetOfAFencedStreamIsRejectedEverywhere() {
        Transaction transaction = executeOn(0, writer -> writeRow(writer, 10, 1));
        cluster.getNode(0).getGroup().setConnected(false);
        CompletableFuture<Void> commit = transaction.commit(new CommitTag(CHANNEL_ID, 1, new byte[0]));

        assertThat(fenceStreams(1, Set.of(), Set.of(1))).contains(Map.of());
        cluster.getNode(0).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.OUTCOME_UNKNOWN);
        assertThat(cluster.readValue(2, 10)).isNull();
        cluster.assertReplicasAreIdentical();
    }

    @ParameterizedTest
    @EnumSource(names = {"WAIT", "NOWAIT"})
    void lockRequestOfAFencedStreamLocksNothing(LockWaitPolicy policy) {
        Transaction fenced = beginAttempt(0, 1);
        cluster.executeStatement(fenced, lockRow(10, policy));
        fenceStreams(1, Set.of(), Set.of(1));

        Reason lateFailure = cluster.awaitFailure(cluster.startStatement(fenced, lockRow(11, policy)));
        cluster.getScheduler().runUntilIdle();
        assertCommits(executeOn(2, lockRow(11, LockWaitPolicy.NOWAIT)));
        assertThat(lateFailure).isEqualTo(Reason.FENCED);

        cluster.awaitSuccess(fenced.rollback());
        cluster.getScheduler().runUntilIdle();
        Transaction moved = beginAttempt(1, 4);
        cluster.awaitSuccess(moved.getLockOwnership().takeOverLocks());
        cluster.executeStatement(moved, lockRow(11, policy));
        assertCommits(moved);
        cluster.assertReplicasAreIdentical();
    }

    @Test
    void openAndLaterStreamsCommitAfterAFence() {
        fenceStreams(1, Set.of(2), Set.of());

        cluster.awaitSuccess(startCommit(2, 10));
        cluster.awaitSuccess(startCommit(4, 11));
        assertThat(cluster.awaitFailure(startCommit(3, 12))).isEqualTo(Reason.OUTCOME_UNKNOWN);
    }

    @Test
    void delayedFenceReopensNothingAndDiscardsNothing() {
        cluster.awaitSuccess(startCommit(1, 10));
        fenceStreams(2, Set.of(), Set.of(1));
        fenceStreams(1, Set.of(2), Set.of());

        assertThat(cluster.awaitFailure(startCommit(2, 11))).isEqualTo(Reason.OUTCOME_UNKNOWN);
        assertThat(fenceStreams(2, Set.of(), Set.of(1)).orElseThrow()).containsOnlyKeys(1);
    }

    @Test
    void fenceAndOutcomesSurviveARestart() {
        cluster.awaitSuccess(startCommit(1, 10));
        fenceStreams(1, Set.of(), Set.of(1));
        cluster.awaitSuccess(cluster.getNode(1).getCore().flushStore());
        cluster.restartNode(1);

        assertThat(cluster.awaitFailure(startCommit(1, 11))).isEqualTo(Reason.OUTCOME_UNKNOWN);
        assertThat(cluster.readValue(1, 11)).isNull();
        assertThat(fenceStreams(2, Set.of(), Set.of(1)).orElseThrow().get(1)).containsExactly(10);
    }

    @Test
    void channelThatIsNotRenewedExpiresAndThenCommitsNothing() {
        passExpiryInterval();
        assertThat(fenceStreams(1, Set.of(1), Set.of())).isPresent();
        passExpiryInterval();
        cluster.awaitSuccess(startCommit(1, 10));
        passExpiryInterval();
        cluster.waitUntil(() -> getChannels(0).findFence(CHANNEL_ID) == null);

        assertThat(cluster.awaitFailure(startCommit(1, 11))).isEqualTo(Reason.OUTCOME_UNKNOWN);
        assertThat(fenceStreams(2, Set.of(), Set.of(1))).isEmpty();
    }

    @Test
    void firstChannelChoosesTheSigningKey() {
        CompletableFuture<byte[]> key = getChannels(2).openChannel(CHANNEL_ID + 1, new byte[] {2});
        cluster.awaitSuccess(key);

        assertThat(key.join()).containsExactly(1);
    }

    private void passExpiryInterval() {
        cluster.getScheduler().advanceClock(ChannelService.EXPIRY_INTERVAL);
        cluster.tickNodes();
        cluster.getScheduler().runUntilIdle();
    }

    private Transaction beginAttempt(int nodeId, int streamId) {
        Transaction transaction = cluster.getNode(nodeId).createTransaction(IsolationLevel.SERIALIZABLE);
        transaction.getLockOwnership().setLockOwner(1, streamId);
        transaction.getLockOwnership().setLockStream(CHANNEL_ID, streamId);
        return transaction;
    }

    private static Consumer<Transaction> lockRow(int rowId, LockWaitPolicy policy) {
        return transaction -> transaction.lockRow(Rows.createKey(rowId), LockMode.EXCLUSIVE, policy);
    }

    private ChannelService getChannels(int nodeId) {
        return cluster.getNode(nodeId).getCore().getChannels();
    }

    /** Writes row {@code rowId} on node 0, with that id as the outcome. */
    private CompletableFuture<Void> startCommit(int streamId, int rowId) {
        return executeOn(0, writer -> writeRow(writer, rowId, 1))
                .commit(new CommitTag(CHANNEL_ID, streamId, new byte[] {(byte) rowId}));
    }

    /** Fences streams 1 to 3 through node 1. */
    private Optional<Map<Integer, byte[]>> fenceStreams(long number, Set<Integer> open, Set<Integer> awaited) {
        var outcomes = getChannels(1).fenceChannel(new Fence(CHANNEL_ID, number, 3, open, awaited));
        cluster.awaitSuccess(outcomes);
        return outcomes.join();
    }
}
