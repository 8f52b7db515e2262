package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Operation;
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
 * see a step between the last one acknowledged before it began and the last one sent before it ended. The probes
 * include statements that write nothing and answer only with a row count or a duplicate key.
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
                "CREATE TABLE items (id BIGINT PRIMARY KEY, code BIGINT NOT NULL UNIQUE, version BIGINT NOT NULL DEFAULT 0, KEY (version))",
                "INSERT INTO items VALUES (0, 0, 0)");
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
        IntPredicate matchesVersion = probeItem(session, item.id, Math.clamp(firstStep, 1, DELETE_STEP - 1), random);
        int lastStep = item.sentStep.get();
        session.checkAnswer(
                IntStream.rangeClosed(firstStep, lastStep)
                        .map(step -> step % DELETE_STEP)
                        .anyMatch(matchesVersion),
                "item " + item.id + " is at none of the steps " + firstStep + " to " + lastStep);
    }

    private static Reply executeStep(Session session, long id, int step) throws SQLException {
        return switch (step) {
            case 1 -> session.executeSql("INSERT INTO items (id, code, version) VALUES (?, ?, 1)", id, id);
            case DELETE_STEP -> session.executeSql("DELETE FROM items WHERE id = ? AND version = ?", id, step - 1);
            default ->
                session.executeSql("UPDATE items SET version = ? WHERE id = ? AND version = ?", step, id, step - 1);
        };
    }

    /** Returns which versions of the row agree with the answer to a random probe. Version 0 is an absent row. */
    private static IntPredicate probeItem(Session session, long id, int probedVersion, RandomGenerator random)
            throws SQLException {
        return switch (random.nextInt(6)) {
            case 0 -> {
                boolean present = isDuplicateKey(session, id);
                yield version -> (version != 0) == present;
            }
            case 1 -> {
                Reply reply = session.executeSql(
                        "UPDATE items SET version = version WHERE id = ? AND version = ?", id, probedVersion);
                yield version -> reply.rowCount() == (version == probedVersion ? 1 : 0);
            }
            case 2 -> {
                Reply reply = session.executeSql(
                        "SELECT id FROM items WHERE version = ? AND id >= ? ORDER BY id LIMIT 1", probedVersion, id);
                yield version -> (reply.getNumber() == id) == (version == probedVersion);
            }
            default -> {
                String sql = Workload.chooseOption(
                        random,
                        "SELECT version FROM items WHERE id = ?",
                        "SELECT version FROM items WHERE code = ?",
                        "SELECT b.version FROM items a JOIN items b ON b.id = a.version + ? WHERE a.id = 0");
                Reply reply = session.executeSql(sql, id);
                yield version -> version == reply.getNumber();
            }
        };
    }

    /** Row 0 always exists, so the INSERT always fails, and its message names the first row that was a duplicate. */
    private static boolean isDuplicateKey(Session session, long id) throws SQLException {
        try {
            session.executeSql("INSERT INTO items (id, code) VALUES (?, ?), (0, 0)", id, id);
            session.checkAnswer(false, "a duplicate of row 0 was accepted");
            return false;
        } catch (SQLException failure) {
            if (failure.getErrorCode() != Operation.DUPLICATE_KEY) {
                throw failure;
            }
            return String.valueOf(failure.getMessage()).contains("'" + id + "'");
        }
    }
}
