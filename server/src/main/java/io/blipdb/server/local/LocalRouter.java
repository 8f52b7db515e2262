package io.blipdb.server.local;

import com.google.common.net.HostAndPort;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.config.RouterConfigGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A router of a {@link LocalCluster}. */
public final class LocalRouter extends LocalProcess {
    private final RouterConfig config;

    public LocalRouter(RouterConfig config) {
        super(
                config.name(),
                List.of(
                        "router",
                        "start",
                        "--config",
                        config.file().toString(),
                        "--lock-dir",
                        getLockDirectory(config).toString()),
                config.file(),
                getLockDirectory(config),
                config.adminAddress());
        this.config = config;
    }

    /** Generates a router on 127.0.0.1 for the cluster in {@code clusterDirectory}. Starts nothing. */
    public static LocalRouter create(Path clusterDirectory, String name, int sqlPort, int adminPort)
            throws IOException {
        return create(clusterDirectory, name, sqlPort, adminPort, List.of());
    }

    public static LocalRouter create(
            Path clusterDirectory, String name, int sqlPort, int adminPort, List<RouterConfig.Pool> pools)
            throws IOException {
        return new LocalRouter(RouterConfig.read(RouterConfigGenerator.generateRouter(
                clusterDirectory,
                name,
                MemberConfig.DEFAULT_ZONE,
                HostAndPort.fromParts("127.0.0.1", sqlPort),
                HostAndPort.fromParts("127.0.0.1", adminPort),
                pools)));
    }

    /** Generates a router on free ports. Starts nothing. */
    public static LocalRouter create(Path clusterDirectory, String name) throws IOException {
        return create(clusterDirectory, name, FreePorts.findPort(), FreePorts.findPort());
    }

    public RouterConfig getConfig() {
        return config;
    }

    private static Path getLockDirectory(RouterConfig config) {
        return config.file().resolveSibling("run");
    }
}
