package io.blipdb.server.router;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.blipdb.group.Learner;
import io.blipdb.router.net.RouterOptions;
import io.blipdb.router.net.RouterServer;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.server.admin.AdminServer;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.config.SecretFiles;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The router of this process. */
public final class Router implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

    /** Fewer threads make larger batches, and one serves about 50,000 statements a second. */
    private static final int MAX_DEFAULT_THREAD_COUNT = 4;

    /** Sessions' buffers count too, although they are off the heap, whose limit is also that of direct memory. */
    private static final int HEAP_BYTES_PER_SESSION_BYTE = 3;

    private final Closer closer = Closer.create();

    /** Starts listening. The router connects to the nodes in the background. */
    public Router(RouterConfig config) throws IOException {
        RouterOptions options =
                createOptions(config, new RouterConfig.Pool(Learner.DEFAULT_POOL, config.listenAddress()), 1);
        List<RouterServer> servers = new ArrayList<>(List.of(startServer(options)));
        for (RouterConfig.Pool pool : config.pools()) {
            // The other pools together get half as much memory as the default one.
            servers.add(
                    startServer(createOptions(config, pool, 2 * config.pools().size())));
            LOGGER.info("The sessions of {} run in the pool {}", pool.listenAddress(), pool.name());
        }
        closer.register(AdminServer.start(
                resolveAddress(config.adminAddress()),
                new RouterMonitor(() -> servers.stream()
                        .flatMap(server -> server.collectStatus().stream())
                        .toList())));
        LOGGER.info(
                "Started router {} on {} with {} threads; /ready and /metrics are on {}",
                config.name(),
                config.listenAddress(),
                options.threadCount(),
                config.adminAddress());
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private RouterServer startServer(RouterOptions options) throws IOException {
        RouterServer server = RouterServer.start(options);
        closer.register(server::close);
        return server;
    }

    private static RouterOptions createOptions(RouterConfig config, RouterConfig.Pool pool, int memoryDivisor)
            throws IOException {
        SecretFiles.checkOwnerOnly(config.keyFile());
        return new RouterOptions(
                resolveAddress(pool.listenAddress()),
                config.zone(),
                config.members().stream()
                        .map(member -> new NodeAddress(
                                member.name(),
                                member.zone(),
                                member.host(),
                                member.ports().sql()))
                        .toList(),
                config.threadCount()
                        .orElse(Math.clamp(
                                Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREAD_COUNT)),
                config.maxConnections(),
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SESSION_BYTE / memoryDivisor,
                SslContextBuilder.forServer(
                                config.certificateFile().toFile(),
                                config.keyFile().toFile())
                        .build(),
                config.getCredentials().loadMutualTls().clientContext(),
                pool.name());
    }

    private static InetSocketAddress resolveAddress(HostAndPort address) throws IOException {
        InetSocketAddress resolved = new InetSocketAddress(address.getHost(), address.getPort());
        if (resolved.isUnresolved()) {
            throw new IOException("cannot resolve '" + address.getHost() + "'");
        }
        return resolved;
    }
}
