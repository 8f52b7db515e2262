package io.blipdb.router.model;

import io.blipdb.router.core.ClientLink;
import io.blipdb.router.core.RoutedSession;
import io.blipdb.router.core.RouterCore;
import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;

/** The on-sale on one router thread. As most pools do, it takes the most recently used connection. */
final class ModelApplication {
    static final Duration LOGIN_DURATION = Duration.ofSeconds(5);

    private static final long TURNAROUND_NANOS = 200_000;
    private static final List<ModelStatement> READ = List.of(ModelStatement.READ);
    private static final List<ModelStatement> WRITE = List.of(
            ModelStatement.BEGIN,
            ModelStatement.CLAIM,
            ModelStatement.WRITE,
            ModelStatement.WRITE,
            ModelStatement.WRITE,
            ModelStatement.COMMIT);

    private record Arrival(long nanos, boolean isWrite) {}

    private final VirtualClock clock;
    private final ModelLoad load;
    private final LongConsumer writeListener;
    private final Deque<PooledConnection> idleConnections = new ArrayDeque<>();
    private final Queue<Arrival> backlog = new ArrayDeque<>();
    private boolean isClosedLoopRunning;

    /** {@code writeListener} gets the arrival time of each write transaction that has finished. */
    ModelApplication(VirtualClock clock, RouterCore router, ModelLoad load, LongConsumer writeListener) {
        this.clock = clock;
        this.load = load;
        this.writeListener = writeListener;
        for (int index = 0; index < load.getConnectionsPerThread(); index++) {
            var connection = new PooledConnection();
            clock.scheduleAction(
                    clock.getRandom().nextLong(LOGIN_DURATION.toNanos()),
                    () -> connection.session = router.acceptClient(connection));
        }
    }

    void startArrivals() {
        isClosedLoopRunning = load.isClosedLoop();
        if (isClosedLoopRunning) {
            while (!idleConnections.isEmpty()) {
                addArrival();
            }
        } else {
            double meanGapNanos = load.computeMeanArrivalGapNanos();
            clock.repeatAction(
                    () -> VirtualClock.drawExponentialNanos(clock.getRandom(), meanGapNanos), this::addArrival);
        }
    }

    private void addArrival() {
        backlog.add(new Arrival(clock.read(), clock.getRandom().nextDouble(1 + load.readsPerWrite()) < 1));
        dispatchArrival();
    }

    private void dispatchArrival() {
        if (!backlog.isEmpty() && !idleConnections.isEmpty()) {
            idleConnections.removeLast().startTransaction(backlog.remove());
        }
    }

    private final class PooledConnection implements ClientLink {
        private RoutedSession session;
        private Arrival arrival = new Arrival(0, false);
        private Iterator<ModelStatement> statements = Collections.emptyIterator();

        void startTransaction(Arrival newArrival) {
            arrival = newArrival;
            statements = (arrival.isWrite() ? WRITE : READ).iterator();
            continueTransaction();
        }

        private void continueTransaction() {
            if (statements.hasNext()) {
                session.onInput(statements.next().encodePacket());
                return;
            }
            if (arrival.isWrite()) {
                writeListener.accept(arrival.nanos());
            }
            idleConnections.add(this);
            if (isClosedLoopRunning) {
                addArrival();
            } else {
                dispatchArrival();
            }
        }

        @Override
        public void writeOutput(ByteBuf bytes) {
            clock.scheduleAction(TURNAROUND_NANOS, this::continueTransaction);
        }

        @Override
        public InetSocketAddress getAddress() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        }

        @Override
        public long getPendingBytes() {
            return 0;
        }

        @Override
        public void setReading(boolean isReading) {}

        @Override
        public void startTls(ByteBuf pendingInput) {
            throw new UnsupportedOperationException("the model has no TLS");
        }

        @Override
        public void close() {
            throw new IllegalStateException("the router has closed a client");
        }
    }
}
