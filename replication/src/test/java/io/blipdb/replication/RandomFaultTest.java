package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.getColumn;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.scanRows;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.TestCluster;
import io.blipdb.replication.testing.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transfers between few accounts by every kind of access, under random schedules, blips, crashes and message loss. */
class RandomFaultTest {
    private static final int ACCOUNT_COUNT = 5;
    private static final long INITIAL_BALANCE = 20;
    private static final int FIRST_RECEIPT_ID = 1000;
    private static final int SEED_COUNT = Integer.getInteger("blipdb.replication.seeds", 40);

    private final Set<Integer> committedReceiptIds = new TreeSet<>();
    private final Set<Integer> failedReceiptIds = new TreeSet<>();
    private final List<Throwable> unexpectedFailures = new ArrayList<>();
    private final List<BooleanSupplier> endConditions = new ArrayList<>();
    private TestCluster cluster;
    private Random random;

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void balancesAreConservedAndEveryOutcomeIsTrue(int seed, @TempDir Path directory) {
        cluster = new TestCluster(directory, seed);
        random = cluster.getScheduler().getRandom();
        cluster.commitOn(
                0, setup -> IntStream.range(0, ACCOUNT_COUNT).forEach(id -> writeRow(setup, id, INITIAL_BALANCE)));
        cluster.setMessageFault(
                payload -> Collections.nCopies(random.nextInt(20) > 0 ? 1 : random.nextInt(3), payload));
        for (int step = 0; step < 600; step++) {
            startTransfer(FIRST_RECEIPT_ID + step);
            injectFault();
            IntStream.range(0, random.nextInt(60))
                    .forEach(_ -> cluster.getScheduler().runNextTask());
            cluster.tickNodes();
        }
        IntStream.range(0, TestCluster.REPLICA_COUNT)
                .forEach(id -> cluster.getNode(id).getGroup().setConnected(true));
        endConditions.forEach(cluster::waitUntil);

        assertThat(unexpectedFailures).isEmpty();
        assertThat(committedReceiptIds).hasSizeGreaterThan(50);
        cluster.commitOn(0, audit -> {
            assertTotalIsConserved(audit);
            assertThat(listIds(scanRows(audit, FIRST_RECEIPT_ID, Integer.MAX_VALUE, LockMode.PLAIN)))
                    .containsAll(committedReceiptIds)
                    .doesNotContainAnyElementsOf(failedReceiptIds);
        });
        cluster.assertReplicasAreIdentical();
    }

    private void injectFault() {
        int nodeId = random.nextInt(TestCluster.REPLICA_COUNT);
        switch (random.nextInt(150)) {
            case 0 -> cluster.restartNode(nodeId);
            case 1 -> cluster.changeSequencer(nodeId);
            case 2 -> cluster.getNode(nodeId).getGroup().setConnected(nodeId == 0);
            case 3, 4, 5 -> cluster.getNode(nodeId).getGroup().setConnected(true);
            case 6, 7, 8 -> cluster.getNode(nodeId).getCore().flushStore();
            default -> {}
        }
    }

    private void startTransfer(int receiptId) {
        TestNode node = cluster.getNode(random.nextInt(TestCluster.REPLICA_COUNT));
        Transaction transaction = node.createTransaction(IsolationLevel.values()[random.nextInt(3)]);
        transaction.getStatementControl().setUpdateLocksAllowed(receiptId % 2 == 0);
        CompletableFuture<Void> transfer = cluster.startStatement(
                transaction, random.nextInt(8) == 0 ? RandomFaultTest::assertTotalIsConserved : _ -> {});
        for (Consumer<Transaction> statement : List.of(createUpdate(-1), createUpdate(1), createReceipt(receiptId))) {
            transfer = transfer.thenCompose(_ -> cluster.startStatement(transaction, statement));
        }
        CompletableFuture<Void> outcome = transfer.thenCompose(_ -> transaction.commit())
                .whenComplete((_, failure) -> {
                    transaction.close();
                    (failure == null ? committedReceiptIds : failedReceiptIds).add(receiptId);
                    if (failure != null
                            && !(failure.getCause() instanceof TransactionException cause
                                    && cause.getReason() != Reason.LOCK_WAIT_TIMEOUT)) {
                        unexpectedFailures.add(failure);
                    }
                });
        endConditions.add(() -> outcome.isDone() || !node.isRunning());
    }

    /** Several rows per receipt move the horizon quickly. */
    private static Consumer<Transaction> createReceipt(int receiptId) {
        return transaction ->
                IntStream.range(0, 6).forEach(copy -> writeRow(transaction, receiptId + 10_000 * copy, 0));
    }

    private Consumer<Transaction> createUpdate(long amount) {
        byte[] key = createKey(random.nextInt(ACCOUNT_COUNT));
        boolean useDelta = random.nextBoolean();
        LockMode mode = LockMode.values()[random.nextInt(4)];
        return transaction -> {
            if (!useDelta || !transaction.addDelta(key, createRow(amount), FIRST_COLUMN)) {
                long balance = getColumn(transaction.get(key, FIRST_COLUMN, mode), 0);
                transaction.put(key, createRow(balance + amount), FIRST_COLUMN);
            }
        };
    }

    private static void assertTotalIsConserved(Transaction transaction) {
        Cursor accounts = scanRows(transaction, 0, ACCOUNT_COUNT, LockMode.PLAIN);
        long total = 0;
        while (accounts.next()) {
            total += getColumn(accounts.getValue(), 0);
        }
        assertThat(total).isEqualTo(ACCOUNT_COUNT * INITIAL_BALANCE);
    }
}
