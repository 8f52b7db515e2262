package io.blipdb.testkit.interleaving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.audit.LineSink;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A change of {@code blipdb_audit_users} that a node learns only from a statement's read barrier. */
class AuditedUsersTest {
    private static final int LAGGING_NODE_ID = 2;

    private record ListSink(List<String> lines) implements LineSink {
        @Override
        public void appendLine(byte[] line) {
            lines.add(new String(line, UTF_8));
        }

        @Override
        public void syncLines() {}

        @Override
        public void close() {}
    }

    private final List<String> lines = new CopyOnWriteArrayList<>();

    @AutoClose
    private final SqlCluster cluster =
            new SqlCluster(1, UnaryOperator.identity(), Duration.ofMinutes(1), _ -> new ListSink(lines));

    @Test
    void statementIsRecordedByTheValueAtItsSnapshot() {
        String sql = "SELECT * FROM d.t";
        SimulatedConnection administrator = cluster.openConnection(1);
        cluster.executeScript(administrator, """
                CREATE DATABASE d; CREATE TABLE d.t (id INT PRIMARY KEY); INSERT INTO d.t VALUES (1);
                CREATE USER clerk; GRANT ALL ON d.* TO clerk""");
        SimulatedConnection clerk = cluster.openConnection(LAGGING_NODE_ID, "clerk");
        cluster.executeStatement(clerk, "SELECT 1 FROM d.t");
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> change =
                cluster.submitUntilCatalogChanges(administrator, 1, "SET GLOBAL blipdb_audit_users = 'clerk'");
        CompletableFuture<Response> response = cluster.startStatement(clerk, sql);

        resume.run();

        assertThat(cluster.waitInRealTime(() -> response.isDone() && change.isDone()))
                .isTrue();
        assertThat(response.join().errorNumber()).isZero();
        assertThat(lines).anyMatch(line -> line.contains(sql));
    }
}
