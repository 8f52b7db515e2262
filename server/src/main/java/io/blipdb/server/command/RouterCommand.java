package io.blipdb.server.command;

import com.google.common.io.Closer;
import io.blipdb.server.config.DataDirectoryLock;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.router.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code blipdb router}. */
@Command(name = "router", description = "Run a router, which hides the blips and restarts of nodes from its clients.")
public final class RouterCommand {
    @Command(name = "start", description = "Run a router in the foreground. SIGTERM closes its connections.")
    void startRouter(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The router.toml.")
                    Path file,
            @Option(names = "--lock-dir", hidden = true, description = "Where `cluster stop` finds the process id.")
                    @Nullable
                    Path lockDirectory)
            throws IOException {
        RouterConfig config = RouterConfig.read(file);
        ServiceProcess.prepareProcess();
        Closer closer = Closer.create();
        if (lockDirectory != null) {
            closer.register(DataDirectoryLock.acquire(lockDirectory));
        }
        closer.register(new Router(config));
        ServiceProcess.runUntilSignal(closer, new CompletableFuture<>());
    }
}
