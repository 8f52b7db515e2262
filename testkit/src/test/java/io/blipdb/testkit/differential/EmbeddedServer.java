package io.blipdb.testkit.differential;

import com.google.common.io.Closer;
import io.blipdb.mysql.MySqlServer;
import io.blipdb.mysql.MySqlServerOptions;
import io.blipdb.mysql.RouterAccess;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.node.StandaloneReplica;
import io.blipdb.router.net.RouterServer;
import io.blipdb.sql.executor.write.delta.RowDeltaEvaluator;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.storage.Store;
import io.blipdb.storage.memory.MemoryStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A single in-memory node in the test's process, on a free loopback port and with an empty root password. */
final class EmbeddedServer implements AutoCloseable {
    private final Closer closer = Closer.create();
    private final TransactionManager manager;
    private final SqlEngine engine;
    private final int port;

    /** With a {@code schedule}, the statements take the fallbacks that it forces. */
    EmbeddedServer(Path spillDirectory, @Nullable FallbackSchedule schedule, boolean isRouted) throws Exception {
        this(spillDirectory, schedule, isRouted, UnaryOperator.identity());
    }

    EmbeddedServer(Path spillDirectory, UnaryOperator<TransactionManager> managerDecorator) throws Exception {
        this(spillDirectory, null, false, managerDecorator);
    }

    private EmbeddedServer(
            Path spillDirectory,
            @Nullable FallbackSchedule schedule,
            boolean isRouted,
            UnaryOperator<TransactionManager> managerDecorator)
            throws Exception {
        InterruptingLayers layers = schedule == null ? null : new InterruptingLayers(schedule);
        Store store = layers == null ? new MemoryStore() : layers.decorateStore(new MemoryStore());
        StandaloneReplica replica = StandaloneReplica.open(store, new RowDeltaEvaluator());
        closer.register(replica::close);
        manager = managerDecorator.apply(replica.getTransactionManager());
        engine = new SqlEngine(
                layers == null ? manager : layers.decorateManager(manager),
                new SqlEngineOptions("embedded", "", 2, Duration.ofDays(1), spillDirectory),
                Map::of);
        closer.register(engine::close);
        if (schedule != null) {
            engine.forceFallbacks(schedule::isForced);
        }
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        EmbeddedRouter router = isRouted ? new EmbeddedRouter() : null;
        RouterAccess access = router == null ? null : router.createAccess(replica.getChannels());
        MySqlServer server = MySqlServer.start(engine, new MySqlServerOptions(address, 1, 16, null, false, access));
        closer.register(server::close);
        if (router == null) {
            port = server.getPort();
        } else {
            engine.admitEveryShape();
            RouterServer routerServer = router.startRouter(server.getPort());
            closer.register(routerServer::close);
            port = routerServer.getPort();
        }
    }

    long getBatchedQueryCount() {
        return Long.parseLong(engine.getStatusVariables().get("blipdb_batched_queries"));
    }

    boolean hasLockWait() {
        return !manager.listLockWaits(1).isEmpty();
    }

    int getPort() {
        return port;
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
