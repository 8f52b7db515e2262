package io.blipdb.server.command;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.node.Node;
import io.blipdb.sql.ddl.online.ExecutionMarkers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node in this process. */
final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    private static final Duration RESOLVE_INTERVAL = Duration.ofMillis(500);
    private static final int ATTEMPTS_PER_WARNING = 60;

    private NodeProcess() {}

    static void runNode(NodeConfig config) throws IOException {
        ServiceProcess.prepareProcess();
        waitForBindAddress(config.bindAddress());
        Node node = startNode(config);
        ServiceProcess.runUntilSignal(node::shutDown, node.getFailure());
    }

    /** A new machine or container may start before its name is published. */
    private static void waitForBindAddress(String host) {
        for (int attemptCount = 0; new InetSocketAddress(host, 0).isUnresolved(); attemptCount++) {
            if (attemptCount % ATTEMPTS_PER_WARNING == 0) {
                LOGGER.warn("Waiting until '{}' resolves; correct DNS or the member's host, or set bind_address", host);
            }
            Uninterruptibles.sleepUninterruptibly(RESOLVE_INTERVAL);
        }
    }

    private static Node startNode(NodeConfig config) throws IOException {
        try {
            OutOfMemoryHook.setFile(ExecutionMarkers.getOutOfMemoryFile(config.dataDirectory()));
            return Node.start(config);
        } catch (IOException e) {
            // The message of a FileSystemException is only the path.
            String reason = e instanceof FileSystemException ? e.toString() : e.getMessage();
            throw new IOException(
                    "cannot start " + config.local().name() + " in " + config.dataDirectory() + ": " + reason, e);
        }
    }
}
