package io.blipdb.group.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.protocol.HostedProtocol;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.RoutingTransport;
import io.blipdb.group.transport.TransferPath;
import io.blipdb.group.transport.Transport;
import io.blipdb.group.transport.TransportListener;
import io.blipdb.group.transport.tcp.PeerTls;
import io.blipdb.group.transport.tcp.SocketBackend;
import io.blipdb.group.transport.tcp.TcpLearnerLinks;
import io.blipdb.group.transport.tcp.TcpLinks;
import io.blipdb.group.transport.tcp.TransferLinks;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that performs all peer I/O and runs the protocol, so a frame crosses no queue on its way in or out.
 * Each iteration reads what is available, runs queued tasks, and then writes once per connection.
 *
 * <p>An exception from the protocol ends the loop before anything more is sent, because its state may be inconsistent.
 */
public final class ProtocolLoop implements Executor, AutoCloseable {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_TASK_BATCH_NANOS = MILLISECONDS.toNanos(1);

    private final Thread thread;
    private final ManualIoEventLoop eventLoop;
    private final TcpLinks links;
    private final TransferLinks transferLinks;
    private final TcpLearnerLinks learnerLinks;
    private final RoutingTransport transport;
    private final Consumer<Throwable> onFailure;
    private @Nullable HostedProtocol protocol;
    private volatile boolean isRunning = true;
    private int port;
    private Executor companionThread = _ -> {};
    private boolean isBatching;
    private boolean isPrioritized;

    private ProtocolLoop(int localId, InetSocketAddress address, PeerTls tls, Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        thread = new FastThreadLocalThread(this::runLoop, "group");
        eventLoop = new ManualIoEventLoop(thread, SocketBackend.createIoHandlerFactory());
        transferLinks = new TransferLinks(tls, address.getAddress());
        links = new TcpLinks(localId, tls, eventLoop, transferLinks);
        learnerLinks = new TcpLearnerLinks(tls, eventLoop, address.getAddress(), transferLinks, new GuardedListener());
        // A learner has no place in the topology: it never sets peers, and refuses their handshakes.
        transport = new RoutingTransport(localId % Transport.MAX_MEMBER_COUNT, links);
        transport.setListener(new GuardedListener());
    }

    /** Starts the thread and listens on {@code address}. Frames are dropped until {@link #attachProtocol}. */
    public static ProtocolLoop start(int localId, InetSocketAddress address, PeerTls tls, Consumer<Throwable> onFailure)
            throws IOException {
        ProtocolLoop loop = new ProtocolLoop(localId, address, tls, onFailure);
        ChannelFuture binding = loop.links.bind(address, loop.transport, loop.learnerLinks);
        loop.thread.start();
        if (!binding.awaitUninterruptibly().isSuccess()) {
            loop.close();
            throw new IOException(
                    "cannot listen for peers on " + address + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        loop.port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
        return loop;
    }

    public int getPort() {
        return port;
    }

    public RoutingTransport getTransport() {
        return transport;
    }

    public LearnerLinks getLearnerLinks() {
        return learnerLinks;
    }

    public TransferPath getTransferPath() {
        return transferLinks;
    }

    /** Starts driving {@code hostedProtocol}. */
    public void attachProtocol(HostedProtocol hostedProtocol) {
        execute(() -> protocol = hostedProtocol);
    }

    /** Makes the single thread of {@code executor}, which the loop wakes in most iterations, batch whenever the loop does. */
    void shareSchedulingPolicy(Executor executor) {
        execute(() -> companionThread = executor);
    }

    /** Makes the loop and its companion always preempt, and runs {@code priorityRaiser} on each. */
    void prioritizeThreads(Runnable priorityRaiser) {
        execute(() -> {
            setBatching(false);
            isPrioritized = true;
            priorityRaiser.run();
            companionThread.execute(priorityRaiser);
        });
    }

    /** Runs {@code task} on the loop, or drops it if the loop has stopped. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            if (isRunning) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        isRunning = false;
        Uninterruptibles.joinUninterruptibly(thread);
        transferLinks.close();
    }

    private void runLoop() {
        runGuarded(this::runIterations);
        eventLoop.shutdownGracefully(0, 0, MILLISECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    private void runIterations() {
        // Linking the native calls takes longer than a link's timeout, so it must precede the first peer.
        setBatching(true);
        long nextTickNanos = System.nanoTime();
        long inputNanos = nextTickNanos;
        while (isRunning) {
            boolean canSendMore = links.flush(System.nanoTime());
            canSendMore |= learnerLinks.flushFrames();
            long intervalNanos = protocol == null ? 0 : protocol.getBatchingIntervalNanos();
            setBatching(intervalNanos > 0 && !isPrioritized);
            if (!canSendMore) {
                LockSupport.parkNanos(inputNanos + intervalNanos - System.nanoTime());
            }
            inputNanos = System.nanoTime();
            long waitNanos = nextTickNanos - inputNanos;
            if (canSendMore || waitNanos <= 0) {
                eventLoop.runNow(MAX_TASK_BATCH_NANOS);
            } else {
                eventLoop.run(waitNanos, MAX_TASK_BATCH_NANOS);
            }
            long nowNanos = System.nanoTime();
            if (nowNanos - nextTickNanos >= 0) {
                nextTickNanos = nowNanos + TICK_NANOS;
                transport.onTick(nowNanos);
                links.onTick(nowNanos);
                learnerLinks.onTick(nowNanos);
                if (protocol != null) {
                    protocol.onTick(nowNanos);
                }
            }
            transport.flushOutput();
            if (protocol != null) {
                protocol.flushOutput();
            }
        }
    }

    private void setBatching(boolean shouldBatch) {
        if (isBatching != shouldBatch) {
            isBatching = shouldBatch;
            WakeUpPreemption.setEnabled(!shouldBatch);
            companionThread.execute(() -> WakeUpPreemption.setEnabled(!shouldBatch));
        }
    }

    /** Netty would log an exception and continue. */
    private void runGuarded(Runnable action) {
        try {
            if (isRunning) {
                action.run();
            }
        } catch (RuntimeException | Error e) {
            isRunning = false;
            protocol = null;
            onFailure.accept(e);
        }
    }

    private final class GuardedListener implements TransportListener, LearnerLinks.Listener {
        @Override
        public void onSourceFrame(int nodeId, ByteBuffer frame) {
            HostedProtocol target = protocol;
            if (target != null) {
                runGuarded(() -> target.onSourceFrame(nodeId, frame));
            }
        }

        @Override
        public void onLearnerFrame(LearnerLinks.Downlink link, ByteBuffer frame) {
            HostedProtocol target = protocol;
            if (target != null) {
                runGuarded(() -> target.onLearnerFrame(link, frame));
            }
        }

        @Override
        public void onFrame(int senderId, ByteBuffer frame) {
            HostedProtocol target = protocol;
            if (target != null) {
                runGuarded(() -> target.onFrame(senderId, frame));
            }
        }

        @Override
        public void onPathChanged(int memberId) {
            if (protocol != null) {
                protocol.onPathChanged(memberId);
            }
        }
    }
}
