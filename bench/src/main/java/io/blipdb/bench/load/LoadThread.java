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
import java.util.stream.IntStream;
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
    private final List<ConnectionPool> pools = new ArrayList<>();
    private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
    private final int poolSize;
    private double writeRate;
    private final int loginsPerRound;
    private long startNanos;
    private long nextArrivalNanos;
    private long rampNanos;
    private long outstandingCount;
    private boolean stopping;

    LoadThread(Target target, LoadOptions options, int threadIndex, Workload workload, RandomGenerator random)
            throws SSLException {
        this.connector = new Connector(target);
        this.options = options;
        this.workload = workload;
        this.random = random;
        writeRate = options.writeRate();
        int nodeCount = target.endpoints().size();
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            if (options.threadCount() % nodeCount != 0 || threadIndex % nodeCount == nodeIndex) {
                pools.add(new ConnectionPool(connector, nodeIndex, nodeCount));
            }
        }
        this.poolSize = options.computePoolSize(threadIndex, nodeCount);
        this.loginsPerRound = Math.max(1, Target.MAX_PENDING_LOGINS_PER_NODE / options.countThreadsPerNode(nodeCount));
    }

    /** Opens the connections in rounds, each with this thread's share of the pending logins of each node. */
    void openConnections() {
        for (int openCount = 0; openCount < poolSize; openCount += loginsPerRound) {
            IntStream.range(0, Math.min(loginsPerRound, poolSize - openCount) * pools.size())
                    .mapToObj(index -> pools.get(index % pools.size()).addConnection())
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    void startArrivals(long runStartNanos, Duration ramp) {
        connector.getEventLoop().execute(() -> {
            startNanos = runStartNanos;
            rampNanos = ramp.toNanos();
            nextArrivalNanos = runStartNanos;
            if (options.closedLoop()) {
                for (int index = 0; index < poolSize * pools.size(); index++) {
                    dispatchRequest(runStartNanos, pools.get(index % pools.size()));
                }
            } else {
                dispatchDueRequests();
            }
        });
    }

    void setWriteRate(double newWriteRate) {
        connector.getEventLoop().execute(() -> writeRate = newWriteRate);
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

    private void dispatchDueRequests() {
        long nowNanos = System.nanoTime();
        double rampFraction = Math.clamp((nowNanos - startNanos) / (rampNanos + 1.0), INITIAL_RATE_FRACTION, 1);
        double meanGapNanos = 1e9 * options.threadCount() / (rampFraction * writeRate * (1 + options.readsPerWrite()));
        while (!stopping && nextArrivalNanos <= nowNanos) {
            recorder.recordDispatchLag(System.nanoTime() - nextArrivalNanos);
            dispatchRequest(nextArrivalNanos, pools.get(random.nextInt(pools.size())));
            nextArrivalNanos += (long) (random.nextExponential() * meanGapNanos);
        }
        long delayNanos = Math.max(nextArrivalNanos, nowNanos + MINIMUM_TICK_NANOS) - System.nanoTime();
        connector.getEventLoop().schedule(this::dispatchDueRequests, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void dispatchRequest(long arrivalNanos, ConnectionPool pool) {
        outstandingCount++;
        Request request =
                new Request(arrivalNanos, pool.getHomeIndex(), random.nextDouble(1 + options.readsPerWrite()) < 1);
        pool.acquireConnection(new Execution(request, pool)::runAttempt);
    }

    private void signalIfDrained() {
        if (stopping && outstandingCount == 0) {
            drained.complete(null);
        }
    }

    /** Takes one request through its attempts. */
    private final class Execution {
        private final Request request;
        private final ConnectionPool pool;
        private @Nullable Operation operation;

        Execution(Request request, ConnectionPool pool) {
            this.request = request;
            this.pool = pool;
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
                    pool.releaseConnection(connection);
                    finishRequest();
                }
                case CONFLICT -> {
                    recorder.recordRetry();
                    runAttempt(connection);
                }
                case FAILED -> {
                    pool.discardConnection(connection);
                    pool.acquireConnection(this::runAttempt);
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
                dispatchRequest(System.nanoTime(), pool);
            }
            signalIfDrained();
        }
    }
}
