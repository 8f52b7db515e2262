package io.blipdb.testkit.history.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection.Reply;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/** Alters the other workloads' tables while they run, and compares each new index with its table. */
final class SchemaChangeWorkload implements Workload {
    private final List<Column> columns;

    SchemaChangeWorkload(Collection<Workload> workloads) {
        columns = workloads.stream()
                .flatMap(workload -> workload.getAlterableColumns().stream())
                .toList();
        checkArgument(!columns.isEmpty(), "workload SCHEMA_CHANGE needs another workload, whose tables it alters");
    }

    @Override
    public List<String> getSchema() {
        return List.of();
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        Column column = columns.get(random.nextInt(columns.size()));
        String alter = "ALTER TABLE " + column.table();
        String name = "added" + session.getOperationId();
        switch (random.nextInt(4)) {
            case 0 -> {
                session.executeSql(alter + " ADD COLUMN " + name + " INT NOT NULL DEFAULT 7 FIRST");
                Reply reply = session.executeSql("SELECT id FROM " + column.table() + " WHERE NOT " + name + " <=> 7");
                session.checkAnswer(reply.rowCount() == 0, "rows lack the new column's default");
                session.executeSql(alter + " DROP COLUMN " + name);
            }
            case 1 -> {
                // Narrowing copies the table, and widening does not.
                session.executeSql(alter + " MODIFY " + column.name() + " INT NOT NULL DEFAULT 0");
                session.executeSql(alter + " MODIFY " + column.name() + " BIGINT NOT NULL DEFAULT 0");
            }
            default -> {
                session.executeSql(alter + " ADD INDEX " + name + " (" + column.name() + ")");
                compareIndex(session, column, name);
                session.executeSql(alter + " DROP INDEX " + name);
            }
        }
    }

    private static void compareIndex(Session session, Column column, String index) throws SQLException {
        session.beginTransaction(Isolation.SERIALIZABLE);
        Multiset<List<String>> entries = readIndex(session, column, index);
        Multiset<List<String>> rows = readIndex(session, column, "PRIMARY");
        session.commitTransaction();
        session.checkAnswer(
                entries.equals(rows),
                "index " + index + " lacks " + Multisets.difference(rows, entries) + " and has the extra entries "
                        + Multisets.difference(entries, rows));
    }

    private static Multiset<List<String>> readIndex(Session session, Column column, String index) throws SQLException {
        String sql = "SELECT id, %s FROM %s FORCE INDEX (%s) WHERE %1$s >= 0"
                .formatted(column.name(), column.table(), index);
        return HashMultiset.create(session.executeSql(sql).rows());
    }
}
