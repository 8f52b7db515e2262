package io.blipdb.testkit.client;

import com.google.common.io.MoreFiles;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.LocalRouters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Gives each test a {@link ClientDatabase} of its own on one three-node cluster, which runs until all tests end. */
public final class SharedCluster extends TypeBasedParameterResolver<ClientDatabase> {
    /**
     * The clients of a test with this tag connect to a router in front of one node. A move to another node may give error
     * 1213 or skip generated ids, which client programs do not expect.
     */
    static final String ROUTED_TAG = "routed";

    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    private record RunningCluster(Path directory, LocalCluster cluster, LocalRouters routers) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            routers.close();
            cluster.close();
            MoreFiles.deleteRecursively(directory);
        }
    }

    @Override
    public ClientDatabase resolveParameter(ParameterContext parameter, ExtensionContext context) {
        boolean isRouted = context.getTags().contains(ROUTED_TAG);
        RunningCluster running = context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(
                        List.of(RunningCluster.class, isRouted), _ -> createCluster(isRouted), RunningCluster.class);
        try {
            running.cluster().start();
            running.routers().start();
            return new ClientDatabase(
                    running.cluster(),
                    running.routers().listClientEndpoints(),
                    "client" + DATABASE_COUNT.incrementAndGet());
        } catch (IOException | SQLException failure) {
            throw new IllegalStateException("Cannot create a database on the shared cluster", failure);
        }
    }

    private static RunningCluster createCluster(boolean isRouted) {
        try {
            Path directory = Files.createTempDirectory("blipdb-clients");
            LocalCluster cluster = LocalCluster.create(directory, isRouted ? 1 : 3);
            return new RunningCluster(directory, cluster, new LocalRouters(cluster, isRouted ? 1 : 0));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
