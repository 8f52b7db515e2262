package io.blipdb.testkit.client;

import com.google.common.io.MoreFiles;
import io.blipdb.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Gives each test a {@link ClientDatabase} of its own on one three-node cluster, which runs until all tests end. */
public final class SharedCluster extends TypeBasedParameterResolver<ClientDatabase> {
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    private record RunningCluster(Path directory, LocalCluster cluster) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            cluster.close();
            MoreFiles.deleteRecursively(directory);
        }
    }

    @Override
    public ClientDatabase resolveParameter(ParameterContext parameter, ExtensionContext context) {
        LocalCluster cluster = context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(RunningCluster.class, _ -> createCluster(), RunningCluster.class)
                .cluster();
        try {
            cluster.start();
            return new ClientDatabase(cluster, "client" + DATABASE_COUNT.incrementAndGet());
        } catch (IOException | SQLException failure) {
            throw new IllegalStateException("Cannot create a database on the shared cluster", failure);
        }
    }

    private static RunningCluster createCluster() {
        try {
            Path directory = Files.createTempDirectory("blipdb-clients");
            return new RunningCluster(directory, LocalCluster.create(directory, 3));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
