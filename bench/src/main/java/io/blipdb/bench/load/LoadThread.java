package io.blipdb.bench.load;

import io.blipdb.bench.client.AsyncConnection;
import io.blipdb.bench.client.Connector;
import io.blipdb.bench.client.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Generates one thread's share of the Poisson arrivals and runs them. All state belongs to the event loop. */
final class LoadThread implements AutoCloseable {
    private static final long MINIMUM_TICK_NANOS = 200_000;
    private static final double INITIAL_RATE_FRACTION = 0.02;

    private final Connector connector;
    private final LoadOptions options;
    private final Workload workload;
    private final RandomGenerator random;
    private final LatencyRecorder recorder = new LatencyRecorder();
    private final List<ConnectionPool<Execution>> pools = new ArrayList<>();
    private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
    private long startNanos;
    private long nextArrivalNanos;
    private long rampNanos;
    private long outstandingCount;
    private boolean stopping;

    LoadThread(Target target, LoadOptions options, Workload workload, RandomGenerator random) throws SSLException {
        this.connector = new Connector(target);
        this.options = options;
        this.workload = workload;
        this.random = random;
        for (int nodeIndex = 0; nodeIndex < target.endpoints().size(); nodeIndex++) {
            pools.add(new ConnectionPool<>(connector, nodeIndex, Execution::runAttempt));
        }
    }

    /** Opens the connections in rounds of one per node, which stays within any server's accept backlog. */
    void openConnections() {
        for (int round = 0; round < getPoolSize(); round++) {
            pools.stream().map(ConnectionPool::addConnection).toList().forEach(CompletableFuture::join);
        }
    }

    void startArrivals(long runStartNanos, Duration ramp) {
        connector.getEventLoop().execute(() -> {
            startNanos = runStartNanos;
            rampNanos = ramp.toNanos();
            nextArrivalNanos = runStartNanos;
            if (options.closedLoop()) {
                for (int index = 0; index < getPoolSize() * pools.size(); index++) {
                    dispatchRequest(runStartNanos, index % pools.size());
                }
            } else {
                dispatchDueRequests();
            }
        });
    }

    /** Ends the arrivals; the future completes once no request is outstanding. */
    CompletableFuture<@Nullable Void> stopArrivals() {
        connector.getEventLoop().execute(() -> {
            stopping = true;
            signalIfDrained();
        });
        return drained;
    }

    boolean hasBacklog() {
        return CompletableFuture.supplyAsync(
                        () -> pools.stream().anyMatch(ConnectionPool::hasBacklog), connector.getEventLoop())
                .join();
    }

    LatencyRecorder getRecorder() {
        return recorder;
    }

    /** Returns the requests that never finished. Valid after {@link #close}. */
    long getOutstandingCount() {
        return outstandingCount;
    }

    @Override
    public void close() {
        connector.close();
    }

    private int getPoolSize() {
        return options.connectionsPerNode() / options.threadCount();
    }

    private void dispatchDueRequests() {
        for (ConnectionPool<Execution> pool : pools) {
            if (!pool.isConnected() && pools.stream().anyMatch(ConnectionPool::isConnected)) {
                pool.drainBacklog(execution -> execution.submitTo(random.nextInt(pools.size())));
            }
        }
        long nowNanos = System.nanoTime();
        double writeRate =
                options.writeRate() * Math.clamp((nowNanos - startNanos) / (rampNanos + 1.0), INITIAL_RATE_FRACTION, 1);
        double meanGapNanos = 1e9 * options.threadCount() / (writeRate * (1 + options.readsPerWrite()));
        while (!stopping && nextArrivalNanos <= nowNanos) {
            recorder.recordDispatchLag(System.nanoTime() - nextArrivalNanos);
            dispatchRequest(nextArrivalNanos, random.nextInt(pools.size()));
            nextArrivalNanos += (long) (random.nextExponential() * meanGapNanos);
        }
        long delayNanos = Math.max(nextArrivalNanos, nowNanos + MINIMUM_TICK_NANOS) - System.nanoTime();
        connector.getEventLoop().schedule(this::dispatchDueRequests, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void dispatchRequest(long arrivalNanos, int nodeIndex) {
        outstandingCount++;
        new Execution(new Request(arrivalNanos, nodeIndex, random.nextDouble(1 + options.readsPerWrite()) < 1))
                .submitTo(nodeIndex);
    }

    private void signalIfDrained() {
        if (stopping && outstandingCount == 0) {
            drained.complete(null);
        }
    }

    /** Takes one request through its attempts. */
    private final class Execution {
        private final Request request;
        private @Nullable Operation operation;
        private int poolIndex;

        Execution(Request request) {
            this.request = request;
        }

        /** Queues at {@code nodeIndex}, or at a random connected node if that one is down, as a proxy would. */
        void submitTo(int nodeIndex) {
            poolIndex = nodeIndex;
            for (int draw = 0; draw < pools.size() && !pools.get(poolIndex).isConnected(); draw++) {
                poolIndex = random.nextInt(pools.size());
            }
            pools.get(poolIndex).submit(this);
        }

        void runAttempt(AsyncConnection connection) {
            if (operation == null) {
                operation = request.write() ? workload.createWrite() : workload.createRead();
            }
            operation.runAttempt(connection, outcome -> handleOutcome(connection, outcome));
        }

        private void handleOutcome(AsyncConnection connection, Operation.Outcome outcome) {
            switch (outcome) {
                case SUCCEEDED -> {
                    recorder.recordSuccess(request, startNanos);
                    pools.get(poolIndex).release(connection);
                    finishRequest();
                }
                case CONFLICT -> {
                    recorder.recordRetry();
                    runAttempt(connection);
                }
                case FAILED -> {
                    connection.abort();
                    submitTo(random.nextInt(pools.size()));
                }
                case ABANDONED -> {
                    connection.close();
                    finishRequest();
                }
            }
        }

        private void finishRequest() {
            outstandingCount--;
            if (options.closedLoop() && !stopping) {
                dispatchRequest(System.nanoTime(), request.nodeIndex());
            }
            signalIfDrained();
        }
    }
}
