package io.blipdb.testkit.history.workload;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.blipdb.testkit.history.client.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Inserts children while their parents are inserted, deleted and renumbered, under RESTRICT and CASCADE. */
final class ForeignKeyWorkload extends ConstraintWorkload {
    private static final ImmutableList<String> CHILD_TABLES =
            ImmutableList.of("restricted_children", "cascaded_children");

    @Override
    public List<String> getSchema() {
        String columns =
                " (id BIGINT PRIMARY KEY, parent_id INT NOT NULL, writer BIGINT NOT NULL DEFAULT 0, FOREIGN KEY (parent_id) REFERENCES parents (id)";
        return List.of(
                "CREATE TABLE parents (id INT PRIMARY KEY, counter BIGINT NOT NULL DEFAULT 0)",
                "CREATE TABLE restricted_children" + columns + ")",
                "CREATE TABLE cascaded_children" + columns + " ON DELETE CASCADE ON UPDATE CASCADE)");
    }

    @Override
    public List<String> getInvariantQueries() {
        return Lists.transform(
                CHILD_TABLES,
                table -> "SELECT parent_id, writer FROM " + table
                        + " LEFT JOIN parents ON parents.id = parent_id WHERE parents.id IS NULL");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("parents", "counter"), new Column("cascaded_children", "writer"));
    }

    @Override
    void writeKey(Session session, int key, RandomGenerator random) throws SQLException {
        switch (random.nextInt(8)) {
            case 0 -> session.executeSql("DELETE FROM parents WHERE id = ?", key);
            case 1 -> session.executeSql("UPDATE parents SET id = -id WHERE id = ?", key);
            case 2 -> session.executeSql("UPDATE parents SET counter = counter + 1 WHERE id = ?", key);
            case 3, 4 -> session.executeSql("INSERT INTO parents (id) VALUES (?)", key + random.nextInt(4));
            default ->
                session.executeSql(
                        "INSERT INTO " + CHILD_TABLES.get(key % 2) + " (id, parent_id, writer) VALUES (?, ?, ?)",
                        random.nextLong(),
                        key,
                        session.getOperationId());
        }
    }
}
