package io.blipdb.testkit.routing;

import io.blipdb.router.protocol.FrameCodec;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection between a router and a node. Each direction keeps its order, and waits while its gate is closed. */
final class SimulatedChannel {
    private final Scheduler scheduler;
    private final Trace trace;
    private final String name;
    private final SqlProcess node;
    private final End routerEnd;
    private final End nodeEnd;
    private final Gate connectionGate = new Gate();

    /** The id in the registry, or 0 until the router has learned it. */
    private long id;

    SimulatedChannel(
            SimulatedRouter router,
            FrameListener listener,
            SqlProcess node,
            Route route,
            Scheduler scheduler,
            Trace trace) {
        this.scheduler = scheduler;
        this.trace = trace;
        this.node = node;
        name = router + " to node" + route.nodeId();
        routerEnd = new End(router.getThread(), route.responses());
        routerEnd.listener = listener;
        nodeEnd = new End(node.getEventLoop(), route.requests());
        nodeEnd.deliverEvent(() -> {
            routerEnd.deliverEvent(listener::onConnected);
            nodeEnd.listener = node.acceptChannel(router.toString(), nodeEnd);
        });
    }

    /** The path between the routers and one node. */
    record Route(int nodeId, Gate requests, Gate responses) {}

    FrameSink getRouterSink() {
        return routerEnd;
    }

    long getId() {
        return id;
    }

    boolean isNodeRunning() {
        return node.isRunning();
    }

    boolean isClosedAtRouter() {
        return routerEnd.isClosed;
    }

    /** Returns the gate of both directions of this connection alone. */
    Gate getConnectionGate() {
        return connectionGate;
    }

    /** Tells the router, once, if the node's process has ended. */
    void checkNode() {
        if (!node.isRunning()) {
            nodeEnd.close();
        }
    }

    /** The router notices at once. The node may first receive what is in flight. */
    void resetAtRouter() {
        routerEnd.close();
    }

    private final class End implements FrameSink {
        private final Executor thread;
        private final Gate inboundGate;
        private final Queue<Runnable> inboundEvents = new ArrayDeque<>();
        private @Nullable FrameListener listener;
        private boolean isClosed;

        End(Executor thread, Gate inboundGate) {
            this.thread = thread;
            this.inboundGate = inboundGate;
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            if (!isClosed) {
                ByteBuf frame = Unpooled.buffer();
                FrameCodec.writeFrame(frame, type, streamId, bodyWriter);
                if (type != FrameType.PING && type != FrameType.PONG) {
                    trace.recordEvent("frame " + type, name, streamId);
                }
                getPeer().deliverEvent(() -> getPeer().receiveFrame(type, frame));
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                thread.execute(() -> {
                    if (listener != null) {
                        listener.onClosed();
                    }
                });
                getPeer().deliverEvent(getPeer()::close);
            }
        }

        private void receiveFrame(FrameType type, ByteBuf frame) {
            if (!isClosed && listener != null) {
                if (type == FrameType.READY) {
                    id = frame.getLong(frame.writerIndex() - 2 * Long.BYTES);
                }
                FrameCodec.readFrame(frame, listener);
            }
        }

        private void deliverEvent(Runnable event) {
            inboundEvents.add(event);
            scheduler.scheduleAfter(
                    scheduler.drawNanos(0.1, 2),
                    () -> connectionGate.runWhenOpen(
                            () -> inboundGate.runWhenOpen(() -> thread.execute(inboundEvents.remove()))));
        }

        private End getPeer() {
            return equals(routerEnd) ? nodeEnd : routerEnd;
        }
    }
}
