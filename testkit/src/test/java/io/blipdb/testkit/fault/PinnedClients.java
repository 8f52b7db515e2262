package io.blipdb.testkit.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.bench.client.Target;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One reader and one writer on each node that never fail over, unlike the clients of the on-sale. They observe a node
 * while it refuses requests, and at the moment when it serves again.
 */
final class PinnedClients implements Closeable {
    private static final int NOT_PRIMARY_ERROR = 1047;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);

    enum RequestKind {
        READ,
        WRITE
    }

    enum Outcome {
        SUCCEEDED,
        STALE,
        REFUSED,
        DISCONNECTED,
        OTHER_ERROR
    }

    private record Answer(int nodeIndex, RequestKind kind, Outcome outcome) {}

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final AtomicLong acknowledgedWriteCount = new AtomicLong();

    /** Returns a launcher whose cluster has these clients until its hosts are closed. */
    ClusterUnderTest.Launcher attachTo(ClusterUnderTest.Launcher launcher) {
        return (hosts, separateVolumes) -> {
            ClusterUnderTest cluster = launcher.startCluster(hosts, separateVolumes);
            hosts.registerTeardown(this);
            startClients(cluster.target());
            return cluster;
        };
    }

    /** Returns the outcomes of one client, in order. */
    List<Outcome> getOutcomes(int nodeIndex, RequestKind kind) {
        return answers.stream()
                .filter(answer -> answer.nodeIndex() == nodeIndex && answer.kind() == kind)
                .map(Answer::outcome)
                .toList();
    }

    @Override
    public void close() {
        executor.close();
    }

    private void startClients(Target target) throws IOException {
        try {
            target.createDatabase();
            try (Connection connection = target.openConnection(0);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE pinned_writes (id BIGINT AUTO_INCREMENT PRIMARY KEY)");
            }
        } catch (SQLException failure) {
            throw new IOException(failure);
        }
        for (int index = 0; index < target.endpoints().size(); index++) {
            int nodeIndex = index;
            for (RequestKind kind : RequestKind.values()) {
                executor.execute(() -> runClient(target, nodeIndex, kind));
            }
        }
    }

    /** Sends its last request after {@link #close} was called, and thus after every fault. */
    private void runClient(Target target, int nodeIndex, RequestKind kind) {
        boolean isLastRequest = false;
        while (!isLastRequest) {
            isLastRequest = executor.isShutdown();
            try (Connection connection = target.openConnection(nodeIndex);
                    Statement statement = connection.createStatement()) {
                do {
                    isLastRequest = executor.isShutdown();
                    Outcome outcome = sendRequest(statement, kind);
                    answers.add(new Answer(nodeIndex, kind, outcome));
                    Uninterruptibles.sleepUninterruptibly(
                            outcome == Outcome.REFUSED ? RETRY_INTERVAL : REQUEST_INTERVAL);
                } while (!isLastRequest);
            } catch (SQLException failure) {
                System.out.printf("The pinned %s on node index %d failed: %s%n", kind, nodeIndex, failure);
                answers.add(new Answer(
                        nodeIndex, kind, failure.getErrorCode() > 0 ? Outcome.OTHER_ERROR : Outcome.DISCONNECTED));
                Uninterruptibles.sleepUninterruptibly(REQUEST_INTERVAL);
            }
        }
    }

    private Outcome sendRequest(Statement statement, RequestKind kind) throws SQLException {
        try {
            if (kind == RequestKind.WRITE) {
                statement.execute("INSERT INTO pinned_writes VALUES (NULL)");
                acknowledgedWriteCount.incrementAndGet();
                return Outcome.SUCCEEDED;
            }
            long expectedRowCount = acknowledgedWriteCount.get();
            try (ResultSet rows = statement.executeQuery("SELECT COUNT(*) FROM pinned_writes")) {
                return rows.next() && rows.getLong(1) >= expectedRowCount ? Outcome.SUCCEEDED : Outcome.STALE;
            }
        } catch (SQLException failure) {
            if (failure.getErrorCode() != NOT_PRIMARY_ERROR) {
                throw failure;
            }
            return Outcome.REFUSED;
        }
    }
}
