package io.blipdb.group.transport.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.transport.PeerAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts overlapping connection attempts at a short interval. TCP doubles its retransmission timeout during a cut, so
 * an old connection may stay silent for as long again after the heal, whereas the next new one succeeds at once.
 */
final class Dialer {
    private static final long DIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

    /** Applies after a TCP connect, which a paused process also completes, and to outages longer than a blip. */
    private static final long SLOW_DIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final int FAST_DIAL_COUNT = 400;
    private static final int MAX_HANDSHAKE_COUNT = 3;

    private final Bootstrap bootstrap;
    private final HostResolver resolver;
    private final Consumer<Channel> onConnected;
    private final List<Channel> attempts = new ArrayList<>();
    private long dialCount;
    private long lastDialNanos;
    private long intervalNanos;

    Dialer(LinkContext context, Supplier<ChannelHandler> handlerFactory, Consumer<Channel> onConnected) {
        this.onConnected = onConnected;
        bootstrap = context.bootstrap()
                .clone()
                .handler(Channels.createInitializer(context.tls().clientContext(), handlerFactory));
        resolver = new HostResolver(context.resolver(), context.warnings());
    }

    void dialIfDue(PeerAddress peer, long nowNanos) {
        if (dialCount > 0 && nowNanos - lastDialNanos < intervalNanos) {
            return;
        }
        lastDialNanos = nowNanos;
        intervalNanos = ++dialCount < FAST_DIAL_COUNT ? DIAL_INTERVAL_NANOS : SLOW_DIAL_INTERVAL_NANOS;
        attempts.removeIf(channel -> !channel.isOpen());
        InetAddress address = resolver.refreshAddress(peer.host());
        if (address != null) {
            ChannelFuture connecting = bootstrap.connect(address, peer.port());
            attempts.add(connecting.channel());
            connecting.addListener(result -> {
                if (result.isSuccess()) {
                    startHandshake(connecting.channel());
                }
            });
        }
    }

    /** Releases {@code channel} to the caller and cancels the other attempts. */
    void completeAttempt(Channel channel) {
        attempts.remove(channel);
        cancelAttempts();
    }

    void cancelAttempts() {
        while (!attempts.isEmpty()) {
            Channels.abortChannel(attempts.removeLast());
        }
        dialCount = 0;
    }

    private void startHandshake(Channel channel) {
        intervalNanos = SLOW_DIAL_INTERVAL_NANOS;
        List<Channel> handshakes = attempts.stream().filter(Channel::isActive).toList();
        onConnected.accept(channel);
        if (handshakes.size() > MAX_HANDSHAKE_COUNT) {
            // The oldest keeps its full timeout, so that a peer that is merely slow can finish one.
            Channels.abortChannel(handshakes.get(1));
        }
    }
}
