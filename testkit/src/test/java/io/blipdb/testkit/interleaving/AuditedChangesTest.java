package io.blipdb.testkit.interleaving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.audit.AuditCategory;
import io.blipdb.sql.audit.LineSink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit log keeps the record of each change. */
@Timeout(300)
class AuditedChangesTest {
    private static final int ERROR_ON_WRITE = 1026;
    private static final int TABLE_ACCESS_DENIED = 1142;
    private static final int LAGGING_NODE_ID = 2;

    private final List<String> changeRecords = new CopyOnWriteArrayList<>();
    private volatile boolean isDiskFailing;

    @AutoClose
    private final SqlCluster cluster =
            new SqlCluster(1, UnaryOperator.identity(), Duration.ofMinutes(1), this::createSink);

    private final SimulatedConnection administrator = cluster.openConnection(0);

    @BeforeEach
    void createSchema() {
        for (String sql : List.of("CREATE DATABASE shop", "CREATE TABLE shop.seat (id INT)", "CREATE USER clerk")) {
            assertThat(tryStatement(administrator, sql)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GRANT ALL ON shop.* TO clerk", "CREATE TABLE shop.sale (id INT)"})
    void changeFailsIfItsRecordCannotBeWritten(String sql) {
        isDiskFailing = true;

        int errorNumber = tryStatement(administrator, sql);

        assertThat(changeRecords).noneMatch(line -> line.contains(sql));
        assertThat(errorNumber).as("the error of the unrecorded change").isEqualTo(ERROR_ON_WRITE);
    }

    @Test
    void deniedStatementUsesNoRetentionOfChanges() {
        String sql = "DROP TABLE shop.seat";

        assertThat(tryStatement(cluster.openConnection(0, "clerk"), sql)).isEqualTo(TABLE_ACCESS_DENIED);
        // A node writes the records of a category in order, and this statement waits for its own.
        assertThat(tryStatement(administrator, "CREATE DATABASE archive")).isZero();

        assertThat(changeRecords).as("the records of changes").noneMatch(line -> line.contains(sql));
    }

    @Test
    void changeIsRecordedWithThePrivilegeThatItsReadBarrierBrings() {
        String sql = "DROP TABLE shop.seat";
        SimulatedConnection clerk = cluster.openConnection(LAGGING_NODE_ID, "clerk");
        assertThat(tryStatement(clerk, "SHOW DATABASES")).isZero();
        Runnable resume = cluster.stallApply(LAGGING_NODE_ID);
        CompletableFuture<Response> grant =
                cluster.submitUntilCatalogChanges(administrator, 0, "GRANT DROP ON *.* TO clerk");
        CompletableFuture<Response> response = cluster.startStatement(clerk, sql);

        resume.run();

        assertThat(cluster.waitInRealTime(() -> response.isDone() && grant.isDone()))
                .isTrue();
        assertThat(response.join().errorNumber()).isZero();
        assertThat(changeRecords).anyMatch(line -> line.contains(sql));
    }

    /** The audit log has its own threads, so virtual time must not run ahead of them. */
    private int tryStatement(SimulatedConnection connection, String sql) {
        CompletableFuture<Response> response = connection.submitStatement(sql);
        assertThat(cluster.waitInRealTime(response::isDone)).isTrue();
        return response.join().errorNumber();
    }

    private LineSink createSink(AuditCategory category) {
        return new LineSink() {
            @Override
            public void appendLine(byte[] line) throws IOException {
                if (isDiskFailing) {
                    throw new IOException("Input/output error");
                }
                if (category == AuditCategory.CHANGES) {
                    changeRecords.add(new String(line, UTF_8));
                }
            }

            @Override
            public void syncLines() {}

            @Override
            public void close() {}
        };
    }
}
