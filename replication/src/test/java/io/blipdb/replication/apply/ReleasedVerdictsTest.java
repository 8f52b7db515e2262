package io.blipdb.replication.apply;

import static io.blipdb.replication.upgrade.RandomReleasedLog.TRANSACTION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.replication.Keys;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.replication.upgrade.RandomReleasedLog;
import io.blipdb.replication.upgrade.ReleasedLockTable;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replays logs of the released cluster versions, and compares the verdicts, the lock table and the data with the digests that
 * the classes of release 0.3.0 compute for them. A failure means that an upgraded member would diverge, so never update a digest.
 */
class ReleasedVerdictsTest {
    private final RandomReleasedLog log = new RandomReleasedLog();
    private final Hasher hasher = Hashing.murmur3_128().newHasher();
    private MemoryStore store = new MemoryStore();
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({
        "1, cb24f8d1aec1b345b756fda6a2ee113e",
        "3, d6bd6f64ce5c2768e9f58cf6953c6f58",
        "4, 907b3d8de01d7e309d815dce5f206015"
    })
    void logOfAReleasedVersionHasItsReleasedResults(int version, String expectedDigest, @TempDir Path directory) {
        assertThat(computeDigest(version, directory)).isEqualTo(expectedDigest);
    }

    String computeDigest(int version, Path directory) {
        cluster = new TestCluster(directory, 1);
        cluster.startNode(0, store, new Rows());
        // Only node 0 applies. The others are origins of entries.
        cluster.getNode(1).getGroup().setDelivering(false);
        cluster.getNode(2).getGroup().setDelivering(false);
        cluster.changeClusterVersion(version);
        if (version == 1) {
            for (int index = 0; index < 3000; index++) {
                appendEntry(index, log.createWriteset(index, getLastSeqno(), false));
            }
        } else {
            appendEntry(0, RandomReleasedLog.encodeChannelOpening());
            for (int round = 0; round < 600; round++) {
                appendContendedRound(round);
            }
            appendLargeRound(false);
            appendLargeRound(true);
        }
        recordState();
        return hasher.hash().toString();
    }

    private void appendContendedRound(int round) {
        for (int index = 0; index < 40; index++) {
            long transactionId = 1L + log.nextInt(2 + round % (TRANSACTION_COUNT - 1));
            appendEntry(transactionId, log.createEntry(transactionId, getLastSeqno()));
            if (index % 4 == 3) {
                recordState();
            }
        }
        cluster.setInView(1 + round % 2, false);
        cluster.setInView(1 + round % 2, true);
        recordState();
        appendEntry(0, log.createFence());
        releaseAll();
    }

    private void appendLargeRound(boolean hasLongKeys) {
        for (int index = 0; index < (hasLongKeys ? 8 : 18); index++) {
            long transactionId = 1L + index % TRANSACTION_COUNT;
            appendEntry(transactionId, log.createLargeRequest(transactionId, index, hasLongKeys));
            appendEntry(transactionId, log.createEntry(TRANSACTION_COUNT, getLastSeqno()));
        }
        recordState();
        store = cluster.getNode(0).crash();
        cluster.startNode(0, store, new Rows());
        appendEntry(1, RandomReleasedLog.encodeRelease(1));
        appendEntry(1, log.createLargeRequest(1, 20, hasLongKeys));
        recordState();
        releaseAll();
    }

    private void releaseAll() {
        for (long transactionId = 1; transactionId <= TRANSACTION_COUNT; transactionId++) {
            appendEntry(transactionId, RandomReleasedLog.encodeRelease(transactionId));
        }
    }

    private void appendEntry(long transactionId, byte[] entry) {
        cluster.getNode((int) (transactionId % TestCluster.REPLICA_COUNT))
                .getGroup()
                .broadcast(entry, null);
        cluster.getScheduler().runUntilIdle();
    }

    private long getLastSeqno() {
        return cluster.getNode(0).getGroup().getStatus().committedSeqno();
    }

    private void recordState() {
        cluster.getNode(0).getCore().flushStore();
        cluster.getScheduler().runUntilIdle();
        assertThat(cluster.getNode(0).getFailure()).isNull();
        PersistentState state = PersistentState.decode(store.readRecoveryPoint(), new Rows(), 0);
        assertThat(state.position().seqno()).isEqualTo(getLastSeqno());
        hasher.putLong(state.certifier().getRunningHash());
        // Release 0.3.0 writes the holders in any order.
        hasher.putBytes(new ReleasedLockTable(state.lockTable().get(), 0).encode());
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(Keys.getKeyspaceStart(0), Keys.getKeyspaceEnd(200), false, false)) {
            while (cursor.next()) {
                hasher.putBytes(cursor.getKey()).putBytes(cursor.getValue());
            }
        }
    }
}
