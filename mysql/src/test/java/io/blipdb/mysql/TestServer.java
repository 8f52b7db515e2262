package io.blipdb.mysql;

import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A server on a free loopback port, over an in-memory node with an empty database called {@code test}. */
final class TestServer implements AutoCloseable {
    static final String ROOT_PASSWORD = "pässword";

    private final StandaloneReplica replica = StandaloneReplica.open(new RowDeltaEvaluator());
    private final SqlEngine engine;
    private final MySqlServer server;

    TestServer(int maxConnections, boolean requireTls, UnaryOperator<TransactionManager> decorator) throws Exception {
        engine = new SqlEngine(
                decorator.apply(replica.getTransactionManager()),
                new SqlEngineOptions(
                        "test-node",
                        ROOT_PASSWORD,
                        2,
                        Duration.ofMinutes(1),
                        Path.of(System.getProperty("java.io.tmpdir"))),
                Map::of);
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        SslContext tlsContext =
                SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build();
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = MySqlServer.start(engine, new MySqlServerOptions(address, 1, maxConnections, tlsContext, requireTls));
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
        return server.getPort();
    }

    /** Connects as root with the Connector/J {@code properties}, which are in URL syntax. */
    JdbcClient connect(String properties) throws SQLException {
        return new JdbcClient(getPort(), "test?" + properties, "root", ROOT_PASSWORD);
    }

    void drain() {
        server.drain(Duration.ofMinutes(1));
    }

    @Override
    public void close() {
        server.close();
        engine.close();
        replica.close();
    }
}
