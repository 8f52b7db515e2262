package io.blipdb.testkit.history.workload;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.blipdb.testkit.history.checker.ListAppendChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Appends to lists and reads their lengths with queries that need not visit every row: counts, extremes, groups and
 * reverse scans. A list of length n has the entries n to 2n - 1, so every append changes its count, minimum and
 * maximum, and each of them identifies a version. A stale or incompletely certified result then closes a dependency
 * cycle.
 */
final class AggregateReadWorkload implements Workload {
    private static final int ACTIVE_KEY_COUNT = 6;
    private static final int GROUP_COUNT = 3;

    /** Long enough that a server gains by seeking past entries, or by reusing an earlier count. */
    private static final int FINAL_LENGTH = 100;

    private static final String[] LENGTH_AGGREGATES = {
        "COUNT(*)", "COUNT(DISTINCT id)", "MIN(id)", "(MAX(id) + 1) DIV 2", "MAX(id) - MIN(id) + 1"
    };
    private static final String[] LENGTH_QUERIES = {
        "SELECT COUNT(*) FROM entries WHERE %s = ?",
        "SELECT COALESCE(MIN(id), 0) FROM entries WHERE %s = ?",
        "SELECT COALESCE((MAX(id) + 1) DIV 2, 0) FROM entries WHERE %s = ?",
        "SELECT (id + 1) DIV 2 FROM entries WHERE %s = ? ORDER BY id DESC LIMIT 1"
    };

    private final AtomicInteger firstActiveKey = new AtomicInteger();
    private final AtomicInteger lastElement = new AtomicInteger();

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE entries (list_id INT, id INT, bucket INT NOT NULL, is_last BIGINT NOT NULL DEFAULT 0,"
                        + " PRIMARY KEY (list_id, id), KEY (bucket, id DESC), KEY (bucket, is_last))",
                "CREATE TABLE appends (element INT PRIMARY KEY, list_id INT NOT NULL, observed INT NOT NULL)");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("entries", "is_last"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        if (random.nextInt(4) == 0) {
            readLists(session, random);
            return;
        }
        session.beginTransaction(Isolation.SERIALIZABLE);
        if (random.nextBoolean()) {
            readLists(session, random);
        }
        if (random.nextInt(4) > 0) {
            appendElement(session, chooseKey(random), random);
        }
        readLists(session, random);
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        ListMultimap<Integer, Integer> lists = ArrayListMultimap.create();
        connection
                .executeSql("SELECT list_id, element FROM appends ORDER BY observed")
                .rows()
                .forEach(row -> lists.put(Integer.valueOf(row.getFirst()), Integer.valueOf(row.getLast())));
        ListAppendChecker.checkHistory(history, lists, Isolation.SERIALIZABLE, violations);
    }

    private int chooseKey(RandomGenerator random) {
        return firstActiveKey.get() + random.nextInt(ACTIVE_KEY_COUNT);
    }

    private static String chooseKeyColumn(RandomGenerator random) {
        return Workload.chooseOption(random, "list_id", "bucket");
    }

    private void appendElement(Session session, int key, RandomGenerator random) throws SQLException {
        int length = readLength(session, key, random);
        if (length >= FINAL_LENGTH) {
            firstActiveKey.compareAndSet(key, key + 1);
        }
        int element = lastElement.incrementAndGet();
        session.executeSql("UPDATE entries SET is_last = 0 WHERE list_id = ? AND id = ?", key, 2 * length - 1);
        session.executeSql(
                "INSERT INTO entries (list_id, bucket, id, is_last) VALUES (?, ?, ?, 0), (?, ?, ?, 1)",
                key,
                key,
                2 * length,
                key,
                key,
                2 * length + 1);
        session.executeSql("DELETE FROM entries WHERE list_id = ? ORDER BY id LIMIT 1", key);
        session.executeSql("INSERT INTO appends VALUES (?, ?, ?)", element, key, length);
        session.recordEvent(new Event.Append(key, element));
    }

    private void readLists(Session session, RandomGenerator random) throws SQLException {
        int key = chooseKey(random);
        switch (random.nextInt(8)) {
            case 0 -> readGroups(session, key, "SELECT DISTINCT %1$s FROM entries WHERE %2$s", random);
            case 1 ->
                readGroups(session, key, "SELECT %1$s, (id + 1) DIV 2 FROM entries WHERE %2$s AND is_last = 1", random);
            case 2, 3, 4 -> {
                String aggregate = Workload.chooseOption(random, LENGTH_AGGREGATES);
                readGroups(
                        session, key, "SELECT %1$s, " + aggregate + " FROM entries WHERE %2$s GROUP BY %1$s", random);
            }
            default -> readLength(session, key, random);
        }
    }

    private static int readLength(Session session, int key, RandomGenerator random) throws SQLException {
        String sql = Workload.chooseOption(random, LENGTH_QUERIES).formatted(chooseKeyColumn(random));
        int length = (int) session.executeSql(sql, key).getNumber();
        session.recordEvent(new Event.LengthRead(key, length));
        return length;
    }

    /**
     * Reads consecutive lists. {@code queryFormat} takes a key column and a condition, and selects the keys of the
     * lists that are not empty, with or without their lengths.
     */
    private static void readGroups(Session session, int firstKey, String queryFormat, RandomGenerator random)
            throws SQLException {
        String column = chooseKeyColumn(random);
        Reply reply = session.executeSql(
                queryFormat.formatted(column, column + " BETWEEN ? AND ?")
                        + Workload.chooseOption(random, "", " ORDER BY " + column + " DESC"),
                firstKey,
                firstKey + GROUP_COUNT - 1);
        Map<Integer, List<String>> rows = new HashMap<>();
        reply.rows().forEach(row -> rows.put(Integer.valueOf(row.getFirst()), row));
        session.checkAnswer(rows.size() == reply.rowCount(), "a group is duplicated");
        for (int key = firstKey; key < firstKey + GROUP_COUNT; key++) {
            List<String> row = rows.remove(key);
            if (row == null || row.size() > 1) {
                session.recordEvent(new Event.LengthRead(key, row == null ? 0 : Integer.parseInt(row.getLast())));
            }
        }
        session.checkAnswer(rows.isEmpty(), "a group is out of range");
    }
}
