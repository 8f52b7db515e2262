package io.blipdb.server.command;

import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.node.Node;
import io.blipdb.server.warmup.ClassPreloader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.security.Security;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node until a signal, which ends the process with code 0, or a fatal error, which ends it with code 1. */
final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    private static final LoggerContext LOGGING = (LoggerContext) LoggerFactory.getILoggerFactory();
    private static final Duration RESOLVE_INTERVAL = Duration.ofMillis(500);
    private static final int ATTEMPTS_PER_WARNING = 60;

    private NodeProcess() {}

    static void runNode(NodeConfig config) throws IOException {
        LOGGING.getLogger("io.blipdb").setLevel(Level.INFO);
        // The JVM's defaults of 30 and 10 seconds would hide a peer's new address.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        waitForBindAddress(config.bindAddress());
        Node node = startNode(config);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(node), "shutdown"));
        try {
            node.getFailure().join();
        } catch (CompletionException e) {
            Throwable cause = requireNonNullElse(e.getCause(), e);
            LOGGER.error("Fatal error", cause);
            // The reason comes last, because `systemctl status` and `cluster start` show only the end of the log.
            LOGGER.error("Stopping: {}", cause.getMessage());
            haltProcess(1);
        }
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
            ClassPreloader.initializeClasses();
            return new Node(config);
        } catch (IOException e) {
            // The message of a FileSystemException is only the path.
            String reason = e instanceof FileSystemException ? e.toString() : e.getMessage();
            throw new IOException(
                    "cannot start " + config.local().name() + " in " + config.dataDirectory() + ": " + reason, e);
        }
    }

    private static void shutDownNode(Node node) {
        try {
            node.shutDown();
            haltProcess(0);
        } catch (IOException | RuntimeException e) {
            LOGGER.error("The shutdown was not clean; the next start recovers from the log", e);
            haltProcess(1);
        }
    }

    private static void haltProcess(int exitCode) {
        LOGGING.stop();
        Runtime.getRuntime().halt(exitCode);
    }
}
