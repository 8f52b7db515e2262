package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Sells tickets through every node. A sale uses what the cluster version changes: text in primary, unique and foreign
 * keys, AUTO_INCREMENT, a locking read and a guarded delta.
 */
final class UpgradeLoad implements AutoCloseable {
    private static final int CONNECTIONS_PER_NODE = 2;
    private static final int BUYER_COUNT = 1000;

    /** A closed or refused connection, a node that has not joined yet, a conflict, and a table newer than a snapshot. */
    private static final Set<Integer> EXPECTED_ERRORS = Set.of(0, 1047, 1213, 1412);

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Set<String> acknowledgedTickets = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> saleCountsByNode = new ConcurrentHashMap<>();
    private final Queue<SQLException> unexpectedErrors = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastCode = new AtomicLong();

    UpgradeLoad(List<LocalNode> nodes) throws SQLException {
        try (Connection connection = Operator.openConnection(nodes.getFirst())) {
            for (String sql : List.of(
                    "CREATE DATABASE shop",
                    "USE shop",
                    "CREATE TABLE event (id INT PRIMARY KEY, sold INT, capacity INT)",
                    "INSERT INTO event VALUES (1, 0, 1000000000)",
                    "CREATE TABLE buyer (name VARCHAR(30) PRIMARY KEY, ticket_count INT)",
                    "INSERT INTO buyer WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < "
                            + BUYER_COUNT + ") SELECT CONCAT('Zoë O’Brien ', n), 0 FROM s",
                    "CREATE TABLE ticket (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(30) UNIQUE,"
                            + " buyer VARCHAR(30), FOREIGN KEY (buyer) REFERENCES buyer (name))")) {
                executeSql(connection, sql);
            }
        }
        for (int index = 0; index < CONNECTIONS_PER_NODE; index++) {
            nodes.forEach(node -> executor.execute(() -> sellTickets(node)));
        }
    }

    void waitForSales(List<LocalNode> nodes) throws Exception {
        saleCountsByNode.clear();
        Operator.waitUntil("every node sells tickets", () -> {
            assertThat(unexpectedErrors).isEmpty();
            return nodes.stream().allMatch(node -> saleCountsByNode.getOrDefault(node.getName(), 0) >= 50);
        });
    }

    /** Checks that {@code node} has every acknowledged sale, and every sale whole. */
    void assertSalesAreIntact(LocalNode node) throws SQLException {
        Set<String> expectedTickets = Set.copyOf(acknowledgedTickets);
        Set<String> storedTickets = Set.copyOf(executeSql(node, "SELECT CONCAT(id, ' ', code) FROM shop.ticket"));
        assertThat(expectedTickets)
                .filteredOn(ticket -> !storedTickets.contains(ticket))
                .isEmpty();
        assertThat(executeSql(node, "SELECT sold - (SELECT COUNT(*) FROM shop.ticket) FROM shop.event"))
                .containsExactly("0");
        assertThat(executeSql(
                        node,
                        "SELECT name FROM shop.buyer"
                                + " WHERE ticket_count <> (SELECT COUNT(*) FROM shop.ticket WHERE buyer = name)"))
                .isEmpty();
        assertThat(unexpectedErrors).isEmpty();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void sellTickets(LocalNode node) {
        while (!executor.isShutdown()) {
            try (Connection connection = Operator.openConnection(node)) {
                connection.setCatalog("shop");
                connection.setAutoCommit(false);
                while (!executor.isShutdown()) {
                    acknowledgedTickets.add(sellTicket(connection));
                    saleCountsByNode.merge(node.getName(), 1, Integer::sum);
                }
            } catch (SQLException e) {
                if (!EXPECTED_ERRORS.contains(e.getErrorCode())) {
                    unexpectedErrors.add(e);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        }
    }

    /** Returns the id and the code of the committed ticket. */
    private String sellTicket(Connection connection) throws SQLException {
        String buyer = "'ZOE O’BRIEN " + ThreadLocalRandom.current().nextInt(1, BUYER_COUNT + 1) + "'";
        String code = "É’" + lastCode.incrementAndGet();
        List<String> counts =
                executeSql(connection, "SELECT ticket_count FROM buyer WHERE name = " + buyer + " FOR UPDATE");
        if (counts.size() != 1) {
            throw new SQLException("The lookup of " + buyer + " returned " + counts, "HY000", -1);
        }
        int ticketCount = Integer.parseInt(counts.getFirst()) + 1;
        executeSql(connection, "UPDATE buyer SET ticket_count = " + ticketCount + " WHERE name = " + buyer);
        executeSql(connection, "INSERT INTO ticket (code, buyer) VALUES ('" + code + "', " + buyer + ")");
        String id = executeSql(connection, "SELECT LAST_INSERT_ID()").getFirst();
        executeSql(connection, "UPDATE event SET sold = sold + 1 WHERE id = 1 AND sold + 1 <= capacity");
        connection.commit();
        return id + " " + code;
    }
}
