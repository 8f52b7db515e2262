package io.blipdb.replication.certification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeWritesetTest {
    /** Enough for a payload that stays encoded, and for a batch that drops its written mutations. */
    private static final int ROW_COUNT = 70_000;

    @ParameterizedTest
    @CsvSource({"0, CONFLICT", "1, COMMITTED", "500, CONFLICT", "139998, CONFLICT", "139999, COMMITTED"})
    void largeWritesetConflictsExactlyOnItsKeys(int concurrentId, Verdict.Outcome expected) {
        var certifier = new Certifier((_, _) -> null, ConflictWindow.DEFAULT_CAPACITY_BYTES);
        var store = new MemoryStore();
        var batch = new MutationBatch(store::write, store::createSnapshot);
        assertThat(certifier
                        .certifyWriteset(1, createWriteset(IntStream.of(concurrentId)), batch)
                        .outcome())
                .isEqualTo(Verdict.Outcome.COMMITTED);
        Writeset large = createWriteset(IntStream.range(0, ROW_COUNT).map(index -> 2 * index));

        assertThat(large.findSpans()).hasSize(1);
        assertThat(certifier.certifyWriteset(2, large, batch).outcome()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, CONFLICT", "true, COMMITTED"})
    void preparedWritesetIsCertifiedFromItsTrailerAndWrittenOnlyIfItCommits(
            boolean hasTrailer, Verdict.Outcome expected) {
        var certifier = new Certifier((_, _) -> null, ConflictWindow.DEFAULT_CAPACITY_BYTES);
        var store = new MemoryStore();
        var batch = new MutationBatch(store::write, store::createSnapshot);
        certifier.certifyWriteset(1, createWriteset(IntStream.of(5)), batch);
        store.write(batch.takeUnwrittenMutations());
        Writeset large = createWriteset(IntStream.range(0, ROW_COUNT))
                .prepareMutations(store.tryPrepareWrite())
                .withTrailer(hasTrailer ? Longs.toByteArray(1) : new byte[0]);

        Verdict verdict = certifier.certifyWriteset(2, large, batch.createSuccessor());

        assertThat(verdict.outcome()).isEqualTo(expected);
        try (StoreSnapshot snapshot = store.createSnapshot()) {
            assertThat(snapshot.get(Rows.createKey(ROW_COUNT - 1), false) != null)
                    .isEqualTo(hasTrailer);
        }
    }

    @Test
    void searchOfALargeWritesetTestsOnlyTheKeysOfMatchingBlocks() {
        Writeset large = createWriteset(IntStream.range(0, ROW_COUNT));
        Access last = Access.ofKey(AccessKind.WRITE, Rows.createKey(ROW_COUNT - 1), ColumnMask.ALL);
        List<Access> tested = new ArrayList<>();

        assertThat(large.findAccess(access -> tested.add(access) && access.conflictsAfter(last)))
                .isEqualTo(last);
        assertThat(tested).hasSizeLessThan(1000);
    }

    @Test
    void veryLargeWritesetsTakeTurnsWhileSmallOnesPass(@TempDir Path directory) {
        var cluster = new TestCluster(directory, 1);
        // Until the members have reported their heaps, 768 MiB is assumed.
        cluster.setMessageFault(_ -> List.of());
        cluster.tickNodes();
        cluster.getScheduler().runUntilIdle();
        byte[] value = Arrays.copyOf(Rows.createRow(1, 0, 0), 5 << 20);
        List<Transaction> transactions = new ArrayList<>();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            byte[] key = Rows.createKey(nodeId);
            byte[] row = nodeId < 2 ? value : Rows.createRow(1, 0, 0);
            transactions.add(cluster.beginTransaction(nodeId, IsolationLevel.SERIALIZABLE));
            cluster.executeStatement(transactions.getLast(), writer -> writer.put(key, row, ColumnMask.ALL));
        }
        cluster.getNode(0).getGroup().setDelivering(false);

        List<CompletableFuture<Void>> commits = new ArrayList<>();
        for (Transaction transaction : transactions) {
            commits.add(transaction.commit());
            cluster.getScheduler().runUntilIdle();
        }

        assertThat(commits.get(1)).isNotDone();
        assertThat(commits.get(2)).isCompleted();
        cluster.getNode(0).getGroup().setDelivering(true);
        commits.forEach(cluster::awaitSuccess);
    }

    private static Writeset createWriteset(IntStream ids) {
        var encoder = new WritesetEncoder(1, 0);
        ids.forEach(id -> encoder.addWrite(
                Access.ofKey(AccessKind.WRITE, Rows.createKey(id), ColumnMask.ALL), Rows.createRow(id, 0, 0)));
        return Writeset.decode(encoder.toByteArray());
    }

    @Test
    void deltaBehindALargeWritesetInOneBatchSeesItsRows(@TempDir Path directory) {
        var cluster = new TestCluster(directory, 1);
        var large = new WritesetEncoder(1, 0);
        for (int id = 0; id < ROW_COUNT; id++) {
            large.addWrite(
                    Access.ofKey(AccessKind.WRITE, Rows.createKey(id), ColumnMask.ALL), Rows.createRow(id, 0, 0));
        }
        // Its base precedes the large writeset, so every node evaluates it on the current row.
        var delta = new WritesetEncoder(2, 0);
        delta.addDelta(
                new GuardedDelta(Rows.createKey(7), List.of(Rows.createRow(100)), 0, Rows.createRow(-1)),
                Rows.FIRST_COLUMN);
        byte[] deltaPayload = delta.toByteArray();
        WritesetEncoder.setLastSeenSeqno(deltaPayload, 1);

        cluster.getNode(2).getGroup().setConnected(false);
        cluster.getNode(0).getGroup().broadcast(large.toByteArray(), null);
        cluster.getNode(0).getGroup().broadcast(deltaPayload, null);
        cluster.getScheduler().runUntilIdle();
        cluster.getNode(2).getGroup().setConnected(true);

        assertThat(cluster.readValue(2, 7)).isEqualTo(107);
        assertThat(cluster.readValue(2, ROW_COUNT - 1)).isEqualTo(ROW_COUNT - 1);
    }
}
