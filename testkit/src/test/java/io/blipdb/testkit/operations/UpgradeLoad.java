package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.blipdb.server.local.LocalNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sells tickets through routers, on connections that are never reopened, so every error is a failure. A sale uses statements
 * prepared on the server, text in primary, unique and foreign keys, AUTO_INCREMENT, a locking read and a guarded delta.
 */
final class UpgradeLoad implements AutoCloseable {
    private static final int SELLERS_PER_ROUTER = 4;
    private static final int BUYER_COUNT = 1000;
    private static final String TICKET_QUERY = "SELECT CONCAT(id, ' ', code) FROM shop.ticket";

    private interface Client {
        void run(Connection connection) throws SQLException;
    }

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Set<String> acknowledgedTickets = ConcurrentHashMap.newKeySet();
    private final Queue<SQLException> errors = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastCode = new AtomicLong();
    private final AtomicLong auditCount = new AtomicLong();
    private final AtomicLong slowestSaleMillis = new AtomicLong();
    private final List<HostAndPort> routers;

    UpgradeLoad(List<HostAndPort> routers) throws SQLException {
        this.routers = routers;
        try (Connection connection = Operator.openConnection(routers.getFirst())) {
            Operator.executeScript(connection, """
                    CREATE DATABASE shop;
                    USE shop;
                    CREATE TABLE event (id INT PRIMARY KEY, sold INT, capacity INT);
                    INSERT INTO event VALUES (1, 0, 1000000000), (2, 0, 1);
                    CREATE TABLE audit (id INT PRIMARY KEY, audit_count INT);
                    INSERT INTO audit VALUES (1, 0);
                    CREATE TABLE buyer (name VARCHAR(30) PRIMARY KEY, ticket_count INT);
                    INSERT INTO buyer WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d)
                        SELECT CONCAT('Zoë O’Brien ', n), 0 FROM s;
                    CREATE TABLE ticket (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(30) UNIQUE,
                        buyer VARCHAR(30), FOREIGN KEY (buyer) REFERENCES buyer (name))""".formatted(BUYER_COUNT));
        }
        for (int index = 0; index < SELLERS_PER_ROUTER; index++) {
            startClients(this::sellTickets);
        }
    }

    /** Adds clients whose increments only a named lock protects. A session in GET_LOCK does not outlast the crash of its node. */
    void startAudits() {
        startClients(this::countAudits);
    }

    void waitForSales() throws Exception {
        int expectedCount = acknowledgedTickets.size() + 200;
        Operator.waitUntil("tickets are sold", () -> {
            assertThat(errors).isEmpty();
            return acknowledgedTickets.size() >= expectedCount;
        });
    }

    /** Returns the duration of the slowest sale since the previous call. */
    Duration takeSlowestSale() {
        return Duration.ofMillis(slowestSaleMillis.getAndSet(0));
    }

    /** Checks that {@code endpoint} returns every acknowledged commit, and every sale whole. The load may be running. */
    void assertSalesAreIntact(HostAndPort endpoint) throws SQLException {
        Set<String> expectedTickets = Set.copyOf(acknowledgedTickets);
        try (Connection connection = Operator.openConnection(endpoint)) {
            assertThat(Sets.difference(expectedTickets, Set.copyOf(executeSql(connection, TICKET_QUERY))))
                    .isEmpty();
            assertThat(executeSql(
                            connection,
                            "SELECT sold - (SELECT COUNT(*) FROM shop.ticket) FROM shop.event WHERE id = 1"))
                    .containsExactly("0");
            assertThat(executeSql(
                            connection,
                            "SELECT name FROM shop.buyer"
                                    + " WHERE ticket_count <> (SELECT COUNT(*) FROM shop.ticket WHERE buyer = name)"))
                    .isEmpty();
        }
        assertThat(errors).isEmpty();
    }

    /** Also checks that {@code node} has no commit besides the acknowledged ones. The load must be closed. */
    void assertSalesAreExact(LocalNode node) throws SQLException {
        assertSalesAreIntact(node.getMember().getSqlAddress());
        assertThat(Set.copyOf(executeSql(node, TICKET_QUERY))).isEqualTo(acknowledgedTickets);
        assertThat(executeSql(node, "SELECT sold, audit_count FROM shop.event JOIN shop.audit USING (id)"))
                .containsExactly(Integer.toString(acknowledgedTickets.size()), auditCount.toString());
    }

    @Override
    public void close() {
        executor.close();
    }

    private void startClients(Client client) {
        for (HostAndPort router : routers) {
            executor.execute(() -> {
                String url = "jdbc:mysql://" + router + "/shop?socketTimeout=60000&useServerPrepStmts=true";
                try (Connection connection = DriverManager.getConnection(url, "root", Operator.ROOT_PASSWORD)) {
                    client.run(connection);
                } catch (SQLException e) {
                    errors.add(e);
                }
            });
        }
    }

    private void sellTickets(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        try (var lock = connection.prepareStatement("SELECT ticket_count FROM buyer WHERE name = ? FOR UPDATE");
                var update = connection.prepareStatement("UPDATE buyer SET ticket_count = ? WHERE name = ?");
                var insert = connection.prepareStatement("INSERT INTO ticket (code, buyer) VALUES (?, ?)")) {
            while (!executor.isShutdown()) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                String buyer = "ZOE O’BRIEN " + ThreadLocalRandom.current().nextInt(1, BUYER_COUNT + 1);
                String code = "É’" + lastCode.incrementAndGet();
                try (ResultSet counts = bindValues(lock, buyer).executeQuery()) {
                    counts.next();
                    bindValues(update, counts.getInt(1) + 1, buyer).execute();
                }
                bindValues(insert, code, buyer).execute();
                String id = executeSql(connection, "SELECT LAST_INSERT_ID()").getFirst();
                executeSql(connection, "UPDATE event SET sold = sold + 1 WHERE id = 1 AND sold + 1 <= capacity");
                connection.commit();
                acknowledgedTickets.add(id + " " + code);
                slowestSaleMillis.accumulateAndGet(stopwatch.elapsed().toMillis(), Math::max);
            }
        }
    }

    private void countAudits(Connection connection) throws SQLException {
        while (!executor.isShutdown()) {
            if (executeSql(connection, "SELECT GET_LOCK('audit', 0)").contains("1")) {
                String count = executeSql(connection, "SELECT audit_count + 1 FROM audit")
                        .getFirst();
                executeSql(connection, "UPDATE audit SET audit_count = " + count);
                auditCount.incrementAndGet();
                executeSql(connection, "DO RELEASE_LOCK('audit')");
            }
        }
    }

    private static PreparedStatement bindValues(PreparedStatement statement, Object... values) throws SQLException {
        for (int index = 0; index < values.length; index++) {
            statement.setObject(index + 1, values[index]);
        }
        return statement;
    }
}
