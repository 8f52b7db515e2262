package io.blipdb.testkit.operations;

import static io.blipdb.testkit.onsale.NodeCrashTest.waitForCommits;
import static io.blipdb.testkit.operations.Operator.executeSql;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.onsale.OnSale;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.testkit.fault.BlipDbLauncher;
import io.debezium.embedded.Connect;
import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import java.io.PrintStream;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Debezium's embedded engine keeps a copy of the on-sale's rows, and each before-image must equal that copy. */
class DebeziumTest {
    private static final Map<String, String> SUMMED_COLUMNS =
            Map.of("events", "id", "seats", "version", "bookings", "version", "tickets", "seat_number", "ledger", "id");

    private final Map<String, Map<String, Struct>> rowsByTable = new ConcurrentHashMap<>();
    private final List<String> mismatches = new CopyOnWriteArrayList<>();
    private final AtomicLong changeCount = new AtomicLong();
    private CompletableFuture<String> engineEnd;

    @Test
    void theEngineFollowsAnOnSaleThroughANodeKill(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = Operator.createCluster(directory.resolve("cluster"), 3)) {
            cluster.start();

            LocalNode killed = cluster.getNode("node1");
            LocalNode survivor = cluster.getNode("node2");
            try (Connection connection = Operator.openConnection(survivor)) {
                Operator.executeScript(connection, """
                        SET GLOBAL max_binlog_size = 1000000, log_bin = ON; CREATE USER capture IDENTIFIED BY 'capture-secret';
                        GRANT SELECT, RELOAD, SHOW DATABASES, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO capture""");
            }
            PrintStream output = System.out;
            try (OnSale onSale = OnSale.loadData(
                    BlipDbLauncher.describeCluster(cluster).target(),
                    new LoadOptions(300, 1, false, 8, 1, 1),
                    Duration.ofMinutes(2),
                    0,
                    output)) {
                LoadGenerator generator = onSale.startLoad(Duration.ZERO);
                waitForCommits(generator);
                try (var _ = startEngine(killed, directory)) {
                    waitForChanges();
                    killed.kill();
                    waitForCommits(generator);
                }

                executeSql(survivor, "ALTER TABLE onsale.events ADD note VARCHAR(10) FIRST");
                try (var _ = startEngine(survivor, directory)) {
                    waitForChanges();
                    cluster.start();
                    generator.stop();
                    executeSql(killed, "INSERT INTO onsale.events VALUES ('last', -1, '', '', NOW())");
                    waitUntil("the last row arrives", () -> {
                        assertThat(engineEnd).isNotDone();
                        return listRows("events")
                                .anyMatch(row -> row.getInt32("id") == -1 && "last".equals(row.get("note")));
                    });
                }
            }
            assertThat(mismatches).isEmpty();
            for (Map.Entry<String, String> summed : SUMMED_COLUMNS.entrySet()) {
                long sum = listRows(summed.getKey())
                        .mapToLong(row -> ((Number) row.get(summed.getValue())).longValue())
                        .sum();
                assertThat(executeSql(
                                survivor,
                                "SELECT COUNT(*), SUM(%s) FROM onsale.%s"
                                        .formatted(summed.getValue(), summed.getKey())))
                        .containsExactly(Long.toString(listRows(summed.getKey()).count()), Long.toString(sum));
            }
        }
    }

    /** An engine continues from the offset that the previous one has stored. */
    private AutoCloseable startEngine(LocalNode node, Path directory) throws Exception {
        var properties = new Properties();
        properties.load(
                new StringReader("""
                name=onsale
                topic.prefix=blipdb
                connector.class=io.debezium.connector.mysql.MySqlConnector
                database.hostname=127.0.0.1
                database.port=%d
                database.user=capture
                database.password=capture-secret
                database.server.id=7
                database.include.list=onsale
                include.schema.changes=false
                tombstones.on.delete=false
                errors.max.retries=0
                connect.keep.alive=false
                snapshot.lock.timeout.ms=50000
                poll.interval.ms=20
                offset.flush.interval.ms=0
                offset.storage.file.filename=%s/offsets
                schema.history.internal=io.debezium.storage.file.history.FileSchemaHistory
                schema.history.internal.file.filename=%<s/schemas
                """.formatted(node.getMember().getSqlAddress().getPort(), directory)));
        var end = new CompletableFuture<String>();
        DebeziumEngine<?> engine = DebeziumEngine.create(Connect.class)
                .using(properties)
                .notifying((events, committer) -> {
                    for (ChangeEvent<SourceRecord, SourceRecord> event : events) {
                        applyChange(event);
                        committer.markProcessed(event);
                    }
                    committer.markBatchFinished();
                })
                .using((isSuccess, message, _) -> end.complete(isSuccess ? "" : message))
                .build();
        engineEnd = end;
        Thread.ofPlatform().daemon().start(engine);
        return () -> {
            try {
                engine.close();
            } catch (IllegalStateException _) {
                // A reset connection has already stopped it.
            }
            end.get(1, TimeUnit.MINUTES);
        };
    }

    private void applyChange(ChangeEvent<SourceRecord, SourceRecord> event) {
        var change = (Struct) event.value().value();
        Map<String, Struct> rows = getRows(change.getStruct("source").getString("table"));
        String key = event.value().key().toString();
        Struct after = change.getStruct("after");
        Struct previous = after == null ? rows.remove(key) : rows.put(key, after);
        if (!Objects.toString(previous).equals(Objects.toString(change.getStruct("before")))
                && mismatches.size() < 10) {
            mismatches.add("The copy had " + previous + " before " + change);
        }
        if (!change.getString("op").equals("r")) {
            changeCount.incrementAndGet();
        }
    }

    private void waitForChanges() throws Exception {
        long expectedCount = changeCount.get() + 3000;
        waitUntil("changes arrive", () -> {
            assertThat(engineEnd).isNotDone();
            return changeCount.get() >= expectedCount;
        });
    }

    private Stream<Struct> listRows(String table) {
        return getRows(table).values().stream();
    }

    private Map<String, Struct> getRows(String table) {
        return rowsByTable.computeIfAbsent(table, _ -> new ConcurrentHashMap<>());
    }
}
