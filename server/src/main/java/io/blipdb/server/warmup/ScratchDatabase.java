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
 * listens on a free loopback port, and only this object knows its password.
 */
public final class ScratchDatabase implements Closeable {
    private static final String HOST = "127.0.0.1";
    private static final long STORE_NATIVE_BYTES = 16 << 20;
    private static final long STORE_HEAP_BYTES = 16 << 20;
    private static final int WORKER_THREAD_COUNT = 2;
    private static final int MAX_CONNECTIONS = 64;

    private final Closer closer = Closer.create();
    private final String password = SecretFiles.generateSecret();
    private int port;

    /** Creates {@code directory}. {@link #close} deletes it, also after a failure of this method. */
    void start(Path directory) throws IOException {
        closer.register(() -> Directories.deleteRecursively(directory));
        start(new BufferedStore(
                RocksStore.open(directory.resolve("store"), new RocksSettings(STORE_NATIVE_BYTES, 1)),
                STORE_HEAP_BYTES));
    }

    public void startInMemory() throws IOException {
        start(new MemoryStore());
    }

    private void start(Store store) throws IOException {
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
                        new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 1, MAX_CONNECTIONS, null, false, null));
        closer.register(server::close);
        port = server.getPort();
    }

    /** Without {@code preparesOnServer}, the driver sends prepared statements as text with literals. */
    public Connection openConnection(boolean preparesOnServer) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", "root");
        properties.setProperty("password", password);
        properties.setProperty("useServerPrepStmts", Boolean.toString(preparesOnServer));
        return DriverManager.getConnection("jdbc:mariadb://" + HOST + ":" + port, properties);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
