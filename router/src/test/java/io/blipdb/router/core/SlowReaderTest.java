package io.blipdb.router.core;

import static io.blipdb.router.protocol.FrameSink.MAX_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameListener;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Heartbeat;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.blipdb.router.protocol.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A router core with the default memory limit, and a fake node that answers each request with a large result. */
class SlowReaderTest {
    private static final int CLIENT_COUNT = 1000;
    private static final long MEMORY_LIMIT_BYTES = (256 << 20) / 3;
    private static final int SOCKET_BUFFER_BYTES = 3 * MAX_CHUNK_BYTES;
    private static final int RESULT_BYTES = 20 * MAX_CHUNK_BYTES;
    private static final byte[] CHUNK = new byte[MAX_CHUNK_BYTES];
    private static final Progress CHECKPOINT =
            new Progress(Progress.MOVABLE | Progress.CLEARS_RECORD, List.of(), Fields.NO_BYTES, Fields.NO_BYTES);

    private final Queue<Runnable> replies = new ArrayDeque<>();
    private final RouterCore core = new RouterCore(
            new RouterCore.Options(
                    "zone",
                    List.of(new NodeAddress("node", "zone", "host", 1)),
                    1,
                    CLIENT_COUNT,
                    MEMORY_LIMIT_BYTES,
                    NodeDirectory.DEFAULT_POOL),
            (_, listener) -> new StreamingNode(listener),
            new Ticker() {
                @Override
                public long read() {
                    return 0;
                }
            },
            new SplittableRandom(1));

    @Test
    void thousandClientsThatStopReadingStayConnectedAndGetTheirWholeResults() {
        for (int index = 0; index < 2; index++) {
            core.onTick();
            deliverReplies();
        }
        List<SlowClient> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            var client = new SlowClient();
            clients.add(client);
            deliverReplies();
            client.session.onInput(Unpooled.buffer(5).writeIntLE(1).writeByte(0));
            deliverReplies();
        }
        assertThat(clients).allMatch(client -> client.getPendingBytes() > 0);
        assertThat(core.getStatus().counters()).containsEntry(RouterCounter.MEMORY_LIMIT_HITS, 0L);

        for (SlowClient client : clients) {
            client.readableBytes = RESULT_BYTES;
            client.session.onOutputDrained();
            deliverReplies();
        }

        assertThat(clients).allMatch(client -> client.writtenBytes == RESULT_BYTES);
    }

    private void deliverReplies() {
        while (!replies.isEmpty()) {
            replies.remove().run();
        }
    }

    private final class SlowClient extends DiscardingClient {
        private long readableBytes = SOCKET_BUFFER_BYTES;
        private long writtenBytes;
        private final RoutedSession session = core.acceptClient(this);

        @Override
        public void writeOutput(ByteBuf bytes) {
            writtenBytes += bytes.readableBytes();
        }

        @Override
        public long getPendingBytes() {
            return Math.max(0, writtenBytes - readableBytes);
        }
    }

    private final class StreamingNode implements FrameSink {
        private final FrameListener listener;
        private final Map<Integer, Integer> unsentBytesByStreamId = new HashMap<>();

        StreamingNode(FrameListener listener) {
            this.listener = listener;
            addReply(FrameType.READY, 0, body -> body.writeLong(1).writeLong(0));
        }

        @Override
        public void sendFrame(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            switch (type) {
                case PING -> addReply(FrameType.PONG, 0, new Heartbeat(true, false, 0, 0, 0)::writeTo);
                case OPEN -> addReply(FrameType.RESPONSE, streamId, CHECKPOINT::writeTo);
                case INPUT -> {
                    unsentBytesByStreamId.put(streamId, RESULT_BYTES);
                    sendOutput(streamId, WINDOW_BYTES);
                }
                case CREDIT -> sendOutput(streamId, encodeBody(bodyWriter).readInt());
                default -> {}
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {}

        private void sendOutput(int streamId, int creditBytes) {
            int sizeBytes = Math.min(creditBytes, unsentBytesByStreamId.getOrDefault(streamId, 0));
            unsentBytesByStreamId.merge(streamId, -sizeBytes, Integer::sum);
            for (int offset = 0; offset < sizeBytes; offset += MAX_CHUNK_BYTES) {
                replies.add(() -> listener.onFrame(FrameType.OUTPUT, streamId, Unpooled.wrappedBuffer(CHUNK)));
            }
        }

        private void addReply(FrameType type, int streamId, Consumer<ByteBuf> bodyWriter) {
            replies.add(() -> listener.onFrame(type, streamId, encodeBody(bodyWriter)));
        }

        private static ByteBuf encodeBody(Consumer<ByteBuf> bodyWriter) {
            ByteBuf body = Unpooled.buffer();
            bodyWriter.accept(body);
            return body;
        }
    }
}
