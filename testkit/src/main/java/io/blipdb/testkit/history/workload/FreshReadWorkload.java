package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Takes rows through insert, two updates and delete, each step on any node, while all nodes probe them. A probe must
 * see a step between the last one acknowledged before it began and the last one sent before it ended.
 */
final class FreshReadWorkload implements Workload {
    private static final int ITEM_COUNT = 4;
    private static final int DELETE_STEP = 4;

    /** After step 0 and {@link #DELETE_STEP} the row is absent. After any other, its version is the step. */
    private record Item(long id, AtomicInteger sentStep, AtomicInteger acknowledgedStep) {}

    private final Map<Integer, Item> items = new ConcurrentHashMap<>();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE items (id BIGINT PRIMARY KEY, code BIGINT NOT NULL UNIQUE, version BIGINT NOT NULL DEFAULT 0,"
                        + " counter BIGINT NOT NULL DEFAULT 0, KEY (version))",
                "CREATE TABLE item_copies (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)",
                "CREATE TABLE item_references (id BIGINT PRIMARY KEY, item_id BIGINT NOT NULL,"
                        + " FOREIGN KEY (item_id) REFERENCES items (id) ON DELETE CASCADE)",
                "INSERT INTO items VALUES (0, 0, 0, 0)");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("items", "version"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        int itemIndex = random.nextInt(ITEM_COUNT);
        Item item = items.computeIfAbsent(
                itemIndex, _ -> new Item(session.getOperationId(), new AtomicInteger(), new AtomicInteger()));
        int firstStep = item.acknowledgedStep.get();
        if (random.nextInt(4) == 0) {
            if (firstStep < DELETE_STEP && item.sentStep.compareAndSet(firstStep, firstStep + 1)) {
                session.checkAnswer(executeStep(session, item.id, firstStep + 1).rowCount() == 1, "stale row count");
                item.acknowledgedStep.incrementAndGet();
                return;
            }
            // The item is deleted, or its last step has failed or is waiting.
            if (random.nextBoolean()) {
                items.remove(itemIndex, item);
            }
        }
        IntPredicate matchesVersion = new ItemProbe(
                        session, item.id, Math.clamp(firstStep - random.nextInt(2), 1, DELETE_STEP - 1), random)
                .probeItem();
        int lastStep = item.sentStep.get();
        session.checkAnswer(
                IntStream.rangeClosed(firstStep, lastStep)
                        .map(step -> step % DELETE_STEP)
                        .anyMatch(matchesVersion),
                "item " + item.id + " is at none of the steps " + firstStep + " to " + lastStep);
    }

    private static Reply executeStep(Session session, long id, int step) throws SQLException {
        return switch (step) {
            case 1 ->
                session.executeSql(
                        "INSERT INTO items (id, code, version, counter) VALUES (?, ?, 1, ?)",
                        id,
                        id,
                        ItemProbe.getInitialCounter(step));
            case DELETE_STEP -> session.executeSql("DELETE FROM items WHERE id = ? AND version = ?", id, step - 1);
            default ->
                session.executeSql(
                        "UPDATE items SET version = ?, counter = ? WHERE id = ? AND version = ?",
                        step,
                        ItemProbe.getInitialCounter(step),
                        id,
                        step - 1);
        };
    }
}
