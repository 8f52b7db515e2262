package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.local.LocalNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Inserts rows through every node, reconnects when one goes away, and remembers which inserts were acknowledged. */
final class BookingWriter implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final Queue<SQLException> serverErrors = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastId = new AtomicLong();

    BookingWriter(List<LocalNode> nodes) throws Exception {
        createTable(nodes.getFirst());
        nodes.forEach(node -> executor.execute(() -> insertRows(node)));
        waitForCommits();
    }

    static void createTable(LocalNode node) throws SQLException {
        executeSql(node, "CREATE DATABASE shop");
        executeSql(node, "CREATE TABLE shop.bookings (id BIGINT PRIMARY KEY)");
    }

    void waitForCommits() throws Exception {
        int expectedCount = acknowledgedIds.size() + 100;
        Operator.waitUntil("commits continue", () -> acknowledgedIds.size() >= expectedCount);
    }

    void assertNothingLost(LocalNode node) throws SQLException {
        Set<String> missingIds = new HashSet<>(acknowledgedIds);
        executeSql(node, "SELECT id FROM shop.bookings").forEach(missingIds::remove);
        assertThat(missingIds).isEmpty();
        assertThat(serverErrors).isEmpty();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void insertRows(LocalNode node) {
        while (!executor.isShutdown()) {
            try (Connection connection = Operator.openConnection(node)) {
                while (!executor.isShutdown()) {
                    String id = Long.toString(lastId.incrementAndGet());
                    executeSql(connection, "INSERT INTO shop.bookings VALUES (" + id + ")");
                    acknowledgedIds.add(id);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                }
            } catch (SQLException e) {
                // Code 0 is a closed or refused connection, and 1047 comes from a node that has not joined yet.
                if (e.getErrorCode() != 0 && e.getErrorCode() != 1047) {
                    serverErrors.add(e);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        }
    }
}
