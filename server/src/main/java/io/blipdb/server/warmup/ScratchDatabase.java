package io.blipdb.server.warmup;

import com.google.common.io.Closer;
import io.blipdb.mysql.MySqlServer;
import io.blipdb.mysql.MySqlServerOptions;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Store;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import io.blipdb.mysql.RouterAccess;
import io.blipdb.router.net.RouterOptions;
import io.blipdb.router.net.RouterServer;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.server.config.ScratchCredentials;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;

/**
 * A disposable database that runs the node's code from the socket to the store, and shares no state with the node. It
 * listens on free loopback ports, and only this object knows its password.
 */
public final class ScratchDatabase implements Closeable {
    private static final String HOST = "127.0.0.1";
    private static final InetSocketAddress FREE_ADDRESS = new InetSocketAddress(InetAddress.ofLiteral(HOST), 0);
    private static final long STORE_NATIVE_BYTES = 16 << 20;
    private static final long STORE_HEAP_BYTES = 16 << 20;
    private static final int WORKER_THREAD_COUNT = 2;
    private static final int MAX_CONNECTIONS = 64;
    private static final long ROUTER_MEMORY_BYTES = 16 << 20;

    private final Closer closer = Closer.create();
    private final String password = SecretFiles.generateSecret();
    private int port;
    private int routerPort;

    /** Also starts a router. Creates {@code directory}. {@link #close} deletes it, also after a failure of this method. */
    void start(Path directory) throws IOException {
        closer.register(() -> Directories.deleteRecursively(directory));
        var credentials =
                ScratchCredentials.generate(Files.createDirectories(directory), StandaloneReplica.MEMBER_NAME, HOST);
        startNode(
                new BufferedStore(
                        RocksStore.open(directory.resolve("store"), new RocksSettings(STORE_NATIVE_BYTES, 1)),
                        STORE_HEAP_BYTES),
                credentials.nodeTls().serverContext());
        RouterServer router = RouterServer.start(new RouterOptions(
                FREE_ADDRESS,
                "",
                List.of(new NodeAddress(StandaloneReplica.MEMBER_NAME, "", HOST, port)),
                1,
                MAX_CONNECTIONS,
                ROUTER_MEMORY_BYTES,
                credentials.routerTls().serverContext(),
                credentials.routerTls().clientContext(),
                NodeDirectory.DEFAULT_POOL));
        closer.register(router::close);
        routerPort = router.getPort();
    }

    public void startInMemory() throws IOException {
        startNode(new MemoryStore(), null);
    }

    private void startNode(Store store, @Nullable SslContext routerTls) throws IOException {
        StandaloneReplica replica = StandaloneReplica.open(store, new RowDeltaEvaluator());
        closer.register(replica::close);
        var options = new SqlEngineOptions(
                "warm-up",
                password,
                WORKER_THREAD_COUNT,
                Duration.ofDays(1),
                Path.of(System.getProperty("java.io.tmpdir")));
        SqlEngine engine = new SqlEngine(replica.getTransactionManager(), options, Map::of);
        closer.register(engine::close);
        MySqlServer server = MySqlServer.start(
                engine,
                new MySqlServerOptions(
                        FREE_ADDRESS, 1, MAX_CONNECTIONS, null, false, routerTls == null ? null : new RouterAccess(routerTls, replica.getChannels())));
        closer.register(server::close);
        port = server.getPort();
        replica.getChannels().setLocalAddress(HOST, port);
    }

    /** Without {@code preparesOnServer}, the driver sends prepared statements as text with literals. */
    public Connection openConnection(boolean preparesOnServer) throws SQLException {
        return connectToPort(port, preparesOnServer);
    }

    Connection openRoutedConnection(boolean preparesOnServer) throws SQLException {
        return connectToPort(routerPort, preparesOnServer);
    }

    private Connection connectToPort(int targetPort, boolean preparesOnServer) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", "root");
        properties.setProperty("password", password);
        properties.setProperty("useServerPrepStmts", Boolean.toString(preparesOnServer));
        return DriverManager.getConnection("jdbc:mariadb://" + HOST + ":" + targetPort, properties);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
