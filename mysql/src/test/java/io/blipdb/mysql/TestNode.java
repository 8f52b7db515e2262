package io.blipdb.mysql;

import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** The SQL engine and the server of one node, on a free loopback port. */
final class TestNode implements AutoCloseable {
    private final SqlEngine engine;
    private final MySqlServer server;

    TestNode(
            String name,
            TransactionManager transactionManager,
            ChannelService channels,
            TestCredentials credentials,
            int maxConnections,
            boolean requireTls)
            throws Exception {
        Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        engine = new SqlEngine(
                transactionManager,
                new SqlEngineOptions(name, TestServer.ROOT_PASSWORD, 2, Duration.ofMinutes(1), spillDirectory),
                Map::of);
        server = MySqlServer.start(
                engine,
                new MySqlServerOptions(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        1,
                        maxConnections,
                        credentials.createClientFacingContext(),
                        requireTls,
                        new RouterAccess(credentials.createNodeContext(name), channels)));
    }

    int getPort() {
        return server.getPort();
    }

    SqlEngine getEngine() {
        return engine;
    }

    RequestStatistics pollRequests() {
        return server.pollRequests();
    }

    void drain() {
        server.drain(Duration.ofMinutes(1));
    }

    @Override
    public void close() {
        server.close();
        engine.close();
    }
}
