package io.blipdb.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.ColumnMask;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A row lock from before a table copy by release 0.3.0, which is still held when a node of this release starts to serve. */
class FormerKeyspaceLockTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection holder = database.connect();

    @Test
    void lockExcludesItsRowAndNoOther() {
        holder.execute("CREATE TABLE seat (id INT PRIMARY KEY); INSERT INTO seat VALUES (1), (2)");
        holder.execute("BEGIN; SELECT id FROM seat WHERE id = 1 FOR UPDATE");
        int formerKeyspaceId = getTable().getPrimaryIndex().keyspaceId();
        database.connect()
                .execute("CREATE TABLE copy LIKE seat; INSERT INTO copy VALUES (1), (2);"
                        + " RENAME TABLE seat TO original, copy TO seat");
        recordFormerKeyspace(formerKeyspaceId);

        try (SqlEngine engine = database.createEngine();
                TestConnection client = new TestConnection(engine)) {
            client.logIn("root", "", "test");

            assertThat(client.query("BEGIN; SELECT id FROM seat FOR UPDATE SKIP LOCKED"))
                    .containsExactly("2");
            holder.execute("ROLLBACK");
            assertThat(client.query("SELECT id FROM seat FOR UPDATE SKIP LOCKED"))
                    .containsExactly("1", "2");
        }
    }

    private void recordFormerKeyspace(int keyspaceId) {
        byte[] key = getTable().getDescriptorKey();
        database.getTransactionManager().executeBlocking(transaction -> {
            String definition = new String(transaction.getUncertified(key), UTF_8)
                    .replace("\"keyspaceId\":", "\"formerKeyspaceIds\":[" + keyspaceId + "],\"keyspaceId\":");
            transaction.put(key, definition.getBytes(UTF_8), ColumnMask.ALL);
            return true;
        });
    }

    private Table getTable() {
        return database.getEngine().getLocalCatalog().getLatest(true).getTable(new QualifiedName("test", "seat"));
    }
}
