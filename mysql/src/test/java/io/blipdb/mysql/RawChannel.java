package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Sends arbitrary frames to a {@link ChannelEndpoint}, which no router would. */
final class RawChannel implements FrameSink {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

    record Frame(FrameType type, ByteBuf body) {}

    private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    private final EventLoop eventLoop;
    private final ChannelEndpoint endpoint;
    private final long id;

    RawChannel(String subject, EventLoop eventLoop, LoopConnections loop, ChannelService channels) throws Exception {
        this.eventLoop = eventLoop;
        endpoint = eventLoop
                .submit(() -> new ChannelEndpoint(
                        this, new ChannelEndpoint.Router(subject, ADDRESS), eventLoop, loop, channels))
                .get();
        id = readFrame(FrameType.READY).body().readLong();
    }

    long getId() {
        return id;
    }

    /** Returns once the endpoint has handled the frame, and throws what that has thrown. */
    void deliverFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
        ByteBuf body = Unpooled.buffer();
        bodyWriter.accept(body);
        eventLoop.submit(() -> endpoint.onFrame(type, streamId, body)).syncUninterruptibly();
    }

    void deliverPayload(int streamId, byte[] payload) {
        deliverFrame(FrameType.INPUT, streamId, body -> body.writeBytes(RawClient.encodePacket(payload)));
    }

    void openStream(int streamId, byte[] ticket) {
        deliverFrame(FrameType.OPEN, streamId, body -> {
            Fields.writeAddress(body, ADDRESS);
            body.writeBytes(ticket);
        });
    }

    /** Logs in as {@code guest}. */
    Progress logIn(int streamId) throws InterruptedException {
        openStream(streamId, Fields.NO_BYTES);
        readFrame(FrameType.READ_PAYLOAD);
        return executeRequest(streamId, RawClient.encodeLogin());
    }

    /** The request must not fail. */
    Progress executeRequest(int streamId, byte[] payload) throws InterruptedException {
        deliverPayload(streamId, payload);
        ByteBuf body = readFrame(FrameType.RESPONSE).body();
        Progress progress = Progress.readFrom(body);
        assertThat(body.getUnsignedByte(body.readerIndex() + 4)).isNotEqualTo((short) 0xFF);
        return progress;
    }

    /** Skips frames up to the next of any of {@code types}. */
    Frame readFrame(FrameType... types) throws InterruptedException {
        Frame frame = frames.take();
        while (!List.of(types).contains(frame.type())) {
            frame = frames.take();
        }
        return frame;
    }

    @Override
    public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
        ByteBuf body = Unpooled.buffer();
        bodyWriter.accept(body);
        frames.add(new Frame(type, body));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close() {
        eventLoop.execute(endpoint::onClosed);
    }
}
