package io.blipdb.mysql;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.router.net.RouterServer;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A server on a free loopback port, over an in-memory node with an empty database called {@code test}. With the system
 * property {@code blipdb.routed}, clients reach it through a router.
 */
final class TestServer implements AutoCloseable {
    static final String ROOT_PASSWORD = "pässword";

    private final StandaloneReplica replica = StandaloneReplica.open(new RowDeltaEvaluator());
    private final TestNode node;
    private final RouterServer router;

    TestServer(int maxConnections, boolean requireTls, UnaryOperator<TransactionManager> decorator) throws Exception {
        TestCredentials credentials = new TestCredentials();
        node = new TestNode(
                "test-node",
                decorator.apply(replica.getTransactionManager()),
                replica.getChannels(),
                credentials,
                maxConnections,
                requireTls);
        router = Boolean.getBoolean("blipdb.routed")
                ? TestRouter.startRouter(credentials, Map.of("test-node", node.getPort()))
                : null;
        try (JdbcClient client = new JdbcClient(getPort(), "?allowMultiQueries=true", "root", ROOT_PASSWORD)) {
            client.execute("CREATE DATABASE test; CREATE USER guest; GRANT ALL ON test.* TO guest");
        }
    }

    TestServer(int maxConnections, boolean requireTls) throws Exception {
        this(maxConnections, requireTls, UnaryOperator.identity());
    }

    TestServer() throws Exception {
        this(1000, false);
    }

    int getPort() {
        return router == null ? node.getPort() : router.getPort();
    }

    /** Connects as root with the Connector/J {@code properties}, which are in URL syntax. */
    JdbcClient connect(String properties) throws SQLException {
        return new JdbcClient(getPort(), "test?" + properties, "root", ROOT_PASSWORD);
    }

    SqlEngine getEngine() {
        return node.getEngine();
    }

    long getLockRequestCount() {
        return requireNonNull(
                replica.getTransactionManager().getStatus().counters().get("cluster_lock_requests"));
    }

    RequestStatistics pollRequests() {
        return node.pollRequests();
    }

    void drain() {
        node.drain();
    }

    @Override
    public void close() {
        if (router != null) {
            router.close();
        }
        node.close();
        replica.close();
    }
}
