package io.blipdb.testkit.routing;

import static java.util.Objects.requireNonNull;

import io.blipdb.mysql.SocketlessServer;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.SqlEngineOptions;
import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The production SQL and protocol layers of one run of a simulated node. */
final class SqlProcess {
    private static final long WORKER_POLL_NANOS = 20_000;

    private final SimulatedNode node;
    private final NodeProcess process;
    private final SqlEngine engine;
    private final SimulatedEventLoop eventLoop;
    private @Nullable SocketlessServer server;

    SqlProcess(SimulatedNode node, Scheduler scheduler) {
        this.node = node;
        process = node.getProcess();
        engine = new SqlEngine(
                process.getTransactionManager(),
                new SqlEngineOptions(
                        node.toString(), "", 2, Duration.ofHours(1), Path.of(System.getProperty("java.io.tmpdir"))),
                Map::of);
        eventLoop = new SimulatedEventLoop(scheduler, process.getClientThread());
        eventLoop.execute(() -> server = new SocketlessServer(engine, process.getChannels(), eventLoop));
    }

    boolean isRunning() {
        return node.isRunning() && node.getProcess().equals(process);
    }

    SqlEngine getEngine() {
        return engine;
    }

    Executor getEventLoop() {
        return eventLoop;
    }

    /** Must be called on the event loop. */
    FrameListener acceptChannel(String subject, FrameSink sink) {
        return requireNonNull(server).acceptChannel(subject, sink);
    }

    /** Starts the first step of a graceful stop. */
    void startDraining() {
        eventLoop.execute(() -> requireNonNull(server).startDraining());
    }

    void exhaustConnectionLimit() {
        server.exhaustConnectionLimit();
    }

    int getConnectionCount() {
        return server == null ? 0 : server.getConnectionCount();
    }

    /** A statement on a worker thread takes no virtual time. */
    void waitForWorkers() {
        while (engine.hasRunningWorker()) {
            LockSupport.parkNanos(WORKER_POLL_NANOS);
        }
    }

    /** Does not wait, because the engine's threads may wait for a process that is gone. */
    void closeEngine() {
        Thread.startVirtualThread(engine::close);
    }
}
