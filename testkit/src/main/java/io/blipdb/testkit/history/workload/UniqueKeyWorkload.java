package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Claims, renames and releases unique names, in spellings that are equal under the default collation. */
final class UniqueKeyWorkload extends ConstraintWorkload {
    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE users (id BIGINT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE, name_number BIGINT NOT NULL DEFAULT 0)");
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of(
                "SELECT name_number FROM users GROUP BY name_number HAVING COUNT(*) > 1",
                "SELECT id FROM users a WHERE NOT id <=> (SELECT MIN(id) FROM users WHERE name = CONCAT('rene', a.name_number))");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("users", "name_number"));
    }

    @Override
    void writeKey(Session session, int key, RandomGenerator random) throws SQLException {
        String prefix = Workload.chooseOption(random, "rene", "RENE", "René");
        switch (random.nextInt(5)) {
            case 0 -> session.executeSql("DELETE FROM users WHERE name = ?", prefix + key);
            case 1 ->
                session.executeSql(
                        "UPDATE users SET name = ?, name_number = ? WHERE name = ?",
                        prefix + (key + 1),
                        key + 1,
                        prefix + key);
            default ->
                session.executeSql(
                        Workload.chooseOption(random, "INSERT", "INSERT IGNORE", "REPLACE")
                                + " INTO users (id, name, name_number) VALUES (?, ?, ?)",
                        random.nextLong(),
                        prefix + key,
                        key);
        }
    }
}
