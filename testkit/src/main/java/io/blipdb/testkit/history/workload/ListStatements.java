package io.blipdb.testkit.history.workload;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The ways to read and extend a list in SQL. A row holds two lists and a counter, so that conflicts tracked by column
 * are exercised. Its number is in three columns: the primary key, a unique key, and an index that covers one list.
 */
record ListStatements(String table, Session session, RandomGenerator random, IntSupplier elements) {
    static final int LISTS_PER_ROW = 2;

    private static final int RANGE_ROW_COUNT = 4;
    private static final String ROW_VALUES = " (id, alias, bucket, list0, list1) VALUES (?, ?, ?, ?, ?)";

    static String formatCreateTable(String table) {
        return "CREATE TABLE " + table + " (id INT PRIMARY KEY, alias INT NOT NULL UNIQUE, bucket INT NOT NULL,"
                + " list0 VARCHAR(750) NOT NULL, list1 TEXT NOT NULL, counter BIGINT NOT NULL DEFAULT 0, KEY (bucket, list0))";
    }

    static ListMultimap<Integer, Integer> readAllLists(String table, SqlConnection connection) throws SQLException {
        ListMultimap<Integer, Integer> lists = ArrayListMultimap.create();
        for (List<String> row :
                connection.executeSql("SELECT id, list0, list1 FROM " + table).rows()) {
            for (int index = 0; index < LISTS_PER_ROW; index++) {
                lists.putAll(Integer.parseInt(row.getFirst()) * LISTS_PER_ROW + index, parseList(row.get(1 + index)));
            }
        }
        return lists;
    }

    /** Runs one random step of a transaction. */
    void accessList(int key) throws SQLException {
        switch (random.nextInt(12)) {
            case 0, 1 -> appendByUpsert(key);
            case 2, 3 -> appendByUpdate(key, formatConcatenation(key), "");
            case 4 -> appendByUpdate(key, "?", readList(key));
            case 5 -> {
                if (random.nextBoolean()) {
                    appendByReinsert(key);
                } else {
                    session.executeSql("UPDATE " + table + " SET counter = counter + 1 WHERE id = ?", getRow(key));
                }
            }
            case 6, 7 -> readRange(key);
            default -> readList(key);
        }
    }

    String readList(int key) throws SQLException {
        Reply reply = session.executeSql(
                "SELECT %s FROM %s WHERE %s = ?%s".formatted(getColumn(key), table, chooseIndex(), chooseLock()),
                getRow(key));
        String list = reply.rows().stream().map(List::getFirst).collect(Collectors.joining());
        session.recordEvent(new Event.Read(key, parseList(list)));
        return list;
    }

    /** Reads consecutive rows. A row that is absent before the LIMIT is reached counts as an empty list. */
    void readRange(int firstKey) throws SQLException {
        String index = chooseIndex();
        boolean descending = random.nextBoolean();
        int limit = random.nextInt(1, RANGE_ROW_COUNT + 2);
        Reply reply = session.executeSql(
                "SELECT %s, %s FROM %s WHERE %1$s BETWEEN ? AND ? ORDER BY %1$s%4$s LIMIT %5$d%6$s"
                        .formatted(index, getColumn(firstKey), table, descending ? " DESC" : "", limit, chooseLock()),
                getRow(firstKey),
                getRow(firstKey) + RANGE_ROW_COUNT - 1);
        int rowIndex = 0;
        for (int offset = 0; offset < RANGE_ROW_COUNT && rowIndex < limit; offset++) {
            int key = firstKey + LISTS_PER_ROW * (descending ? RANGE_ROW_COUNT - 1 - offset : offset);
            boolean present = rowIndex < reply.rowCount()
                    && Integer.parseInt(reply.rows().get(rowIndex).getFirst()) == getRow(key);
            session.recordEvent(new Event.Read(
                    key, parseList(present ? reply.rows().get(rowIndex++).getLast() : "")));
        }
        session.checkAnswer(rowIndex == reply.rowCount(), "rows are duplicated, unordered or out of range");
    }

    void appendByUpsert(int key) throws SQLException {
        insertRow(
                key,
                recordAppend(key, elements.getAsInt()),
                "",
                " ON DUPLICATE KEY UPDATE %s = CONCAT(%1$s, VALUES(%1$s))".formatted(getColumn(key)));
    }

    /** Records the append before the autocommit statement, because that may commit without a reply. */
    void appendIfPresent(int key) throws SQLException {
        session.recordEvent(new Event.Savepoint());
        if (!updateList(key, formatConcatenation(key), recordAppend(key, elements.getAsInt()))) {
            session.recordEvent(new Event.RollbackToSavepoint());
            session.recordEvent(new Event.Read(key, List.of()));
        }
    }

    private void appendByUpdate(int key, String expression, String prefix) throws SQLException {
        int element = elements.getAsInt();
        if (!updateList(key, expression, prefix + " " + element)) {
            session.recordEvent(new Event.Read(key, List.of()));
            insertRow(key, " " + element, "", "");
        }
        recordAppend(key, element);
    }

    /** Returns whether the row exists. If it does not, the statement has read an empty list. */
    private boolean updateList(int key, String expression, String parameter) throws SQLException {
        String sql = "UPDATE %s SET %s = %s WHERE %s = ?".formatted(table, getColumn(key), expression, chooseIndex());
        return session.executeSql(sql, parameter, getRow(key)).rowCount() > 0;
    }

    private void appendByReinsert(int key) throws SQLException {
        String list = readList(key);
        String otherList = readList(key ^ 1);
        session.executeSql("DELETE FROM %s WHERE %s = ?".formatted(table, chooseIndex()), getRow(key));
        insertRow(key, list + recordAppend(key, elements.getAsInt()), otherList, "");
    }

    private void insertRow(int key, String list, String otherList, String clause) throws SQLException {
        int row = getRow(key);
        boolean first = key % LISTS_PER_ROW == 0;
        session.executeSql(
                "INSERT INTO " + table + ROW_VALUES + clause,
                row,
                row,
                row,
                first ? list : otherList,
                first ? otherList : list);
    }

    private String recordAppend(int key, int element) {
        session.recordEvent(new Event.Append(key, element));
        return " " + element;
    }

    private String chooseIndex() {
        return Workload.chooseOption(random, "id", "alias", "bucket");
    }

    private String chooseLock() {
        return random.nextInt(8) == 0 ? Workload.chooseOption(random, " FOR UPDATE", " FOR SHARE") : "";
    }

    private static String formatConcatenation(int key) {
        return "CONCAT(" + getColumn(key) + ", ?)";
    }

    private static int getRow(int key) {
        return key / LISTS_PER_ROW;
    }

    private static String getColumn(int key) {
        return "list" + key % LISTS_PER_ROW;
    }

    private static List<Integer> parseList(String text) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text)
                .map(Integer::valueOf)
                .toList();
    }
}
