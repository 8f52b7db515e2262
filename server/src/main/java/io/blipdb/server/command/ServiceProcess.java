package io.blipdb.server.command;

import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import io.blipdb.sql.error.RedactedFailure;
import java.io.Closeable;
import java.io.IOException;
import java.security.Security;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node or router until a signal, which ends the process with code 0, or a fatal error, which ends it with code 1. */
final class ServiceProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServiceProcess.class);
    private static final LoggerContext LOGGING = (LoggerContext) LoggerFactory.getILoggerFactory();

    private ServiceProcess() {}

    static void prepareProcess() {
        LOGGING.getLogger("io.blipdb").setLevel(Level.INFO);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) ->
                LOGGER.error("Thread {} has failed", thread.getName(), new RedactedFailure(failure)));
        // The JVM's defaults of 30 and 10 seconds would hide a node's new address.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // Netty passes each TLS key through a key store in memory. Its 10,000 rounds of key derivation delay a start by
        // 0.3 s.
        System.setProperty("keystore.pkcs12.keyPbeIterationCount", "1");
    }

    /** Closes {@code service} on a signal. {@code failure} never succeeds. */
    static void runUntilSignal(Closeable service, CompletableFuture<Void> failure) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownService(service), "shutdown"));
        try {
            failure.join();
        } catch (CompletionException e) {
            Throwable cause = requireNonNullElse(e.getCause(), e);
            LOGGER.error("Fatal error", cause);
            // The reason comes last, because `systemctl status` and `cluster start` show only the end of the log.
            LOGGER.error("Stopping: {}", cause.getMessage());
            haltProcess(1);
        }
    }

    private static void shutDownService(Closeable service) {
        try {
            service.close();
            haltProcess(0);
        } catch (IOException | RuntimeException e) {
            LOGGER.error("The shutdown was not clean; a node recovers from its log at the next start", e);
            haltProcess(1);
        }
    }

    private static void haltProcess(int exitCode) {
        LOGGING.stop();
        Runtime.getRuntime().halt(exitCode);
    }
}
