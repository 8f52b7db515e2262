package io.blipdb.group.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.protocol.HostedProtocol;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.tcp.PeerTls;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A {@link ProtocolLoop} on a loopback port whose protocol records frames, and throws on an empty one. */
final class LoopbackMember implements HostedProtocol, AutoCloseable {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final ProtocolLoop loop;
    volatile long batchingIntervalNanos;
    private final Semaphore ticks = new Semaphore(0);
    private final int id;

    LoopbackMember(int id, String certificateName, X509Bundle issuer, X509Bundle trustedAuthority, Path directory)
            throws Exception {
        this.id = id;
        X509Bundle bundle =
                new CertificateBuilder().subject("CN=" + certificateName).buildIssuedBy(issuer);
        PeerTls tls = PeerTls.load(
                Files.writeString(directory.resolve("ca.pem"), trustedAuthority.getCertificatePEM()),
                Files.writeString(directory.resolve("node.pem"), bundle.getCertificatePEM()),
                Files.writeString(directory.resolve("node.key"), bundle.getPrivateKeyPEM()));
        loop = ProtocolLoop.start(
                id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls, failure::complete);
        loop.attachProtocol(this);
    }

    void setPeer(int peerId, int port) {
        loop.execute(() ->
                loop.getTransport().setPeers(List.of(new PeerAddress(peerId, "node" + peerId, "localhost", port))));
    }

    void sendFrame(int peerId, TrafficClass trafficClass, byte[] frame) {
        loop.execute(() -> loop.getTransport().send(peerId, trafficClass, frame));
    }

    /** Repeats {@code frame}, since delivery is best-effort, until {@code receiver} has it. */
    void sendUntilReceived(LoopbackMember receiver, TrafficClass trafficClass, byte[] frame)
            throws InterruptedException {
        while (receiver.frames.stream().noneMatch(received -> Arrays.equals(received, frame))) {
            sendFrame(receiver.id, trafficClass, frame);
            awaitTicks(20);
        }
    }

    void awaitTicks(int tickCount) throws InterruptedException {
        ticks.drainPermits();
        assertThat(ticks.tryAcquire(tickCount, 1, TimeUnit.MINUTES)).isTrue();
    }

    @Override
    public void onFrame(int senderId, ByteBuffer frame) {
        if (!frame.hasRemaining()) {
            throw new IllegalStateException("empty frame");
        }
        byte[] bytes = new byte[frame.remaining()];
        frame.get(bytes);
        frames.add(bytes);
    }

    @Override
    public void onPathChanged(int memberId) {}

    @Override
    public void onTick(long nowNanos) {
        ticks.release();
    }

    @Override
    public void flushOutput() {}

    @Override
    public long getBatchingIntervalNanos() {
        return batchingIntervalNanos;
    }

    @Override
    public void close() {
        loop.close();
    }
}
