package io.blipdb.group.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.tcp.StripedConnection.Header;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripedConnectionTest {
    private static final int STRIPE_COUNT = 4;
    private static final int LARGE_FRAME_BYTES = 256 << 10;

    private final List<Integer> receivedIds = new ArrayList<>();
    private final StripedConnection sender = new StripedConnection(STRIPE_COUNT, _ -> {});
    private final StripedConnection receiver =
            new StripedConnection(STRIPE_COUNT, frame -> receivedIds.add(frame.getInt()));
    private final List<FakeStripe> stripes =
            IntStream.range(0, STRIPE_COUNT).mapToObj(FakeStripe::new).toList();

    @Test
    void framesKeepTheirOrderWhateverTheStripesDelayOrRefuse() {
        stripes.forEach(FakeStripe::accept);
        var random = new SplittableRandom(1);
        List<Integer> expectedIds = new ArrayList<>();
        for (int id = 0; id < 2000; id++) {
            boolean isRefused = random.nextInt(10) == 0;
            stripes.forEach(stripe -> stripe.isFull = isRefused);
            sendFrame(id, Integer.BYTES + random.nextInt(1 << random.nextInt(18)));
            if (!isRefused) {
                expectedIds.add(id);
            }
            if (random.nextInt(8) == 0) {
                stripes.get(random.nextInt(STRIPE_COUNT)).deliverFrames();
            }
        }
        stripes.forEach(FakeStripe::deliverFrames);

        assertThat(receivedIds).isEqualTo(expectedIds);
    }

    @Test
    void alternatingLargeAndSmallFramesUseAllStripesEqually() {
        for (int id = 0; id < 4 * STRIPE_COUNT; id++) {
            sendFrame(id, id % 2 == 0 ? 100 : LARGE_FRAME_BYTES);
        }

        assertThat(stripes)
                .allMatch(stripe ->
                        stripe.frames.stream().mapToInt(frame -> frame.length).sum() == 2 * (100 + LARGE_FRAME_BYTES));
    }

    @Test
    void framesWaitUntilTheLastStripeIsAccepted() {
        stripes.getFirst().accept();
        sendFrame(7, 100);
        stripes.getFirst().deliverFrames();
        assertThat(receivedIds).isEmpty();

        stripes.stream().skip(1).forEach(FakeStripe::accept);
        assertThat(receivedIds).containsExactly(7);
    }

    @Test
    void stalledStripeCountsAsSilenceAndThenOverflowsWithoutAGap() {
        stripes.forEach(FakeStripe::accept);
        for (int id = 0; id < 2 * StripedConnection.MAX_REORDER_BYTES / LARGE_FRAME_BYTES; id++) {
            sendFrame(id, LARGE_FRAME_BYTES);
            stripes.stream().skip(1).forEach(FakeStripe::deliverFrames);
            assertThat(receiver.pollReceipt()).isFalse();
        }
        stripes.getFirst().deliverFrames();

        assertThat(stripes).noneMatch(FakeStripe::isOpen);
        assertThat(receivedIds).isEmpty();
    }

    @Test
    void closingOneStripeClosesAll() {
        assertThat(sender.closeIfBroken()).isFalse();
        stripes.getLast().close();

        assertThat(sender.closeIfBroken()).isTrue();
        assertThat(stripes).noneMatch(FakeStripe::isOpen);
    }

    @Test
    void invalidHeadersAreRefused() {
        assertThatThrownBy(() -> Header.decode(ByteBuffer.allocate(3))).isInstanceOf(MalformedPacketException.class);
        assertThatThrownBy(() -> Header.decode(ByteBuffer.allocate(10)))
                .hasMessage("invalid stripe index 0 or count 0");
        assertThatThrownBy(() -> sender.addStripe(new Header(1, 0, STRIPE_COUNT), stripes.getFirst()))
                .hasMessageContaining("repeats an index");
    }

    private void sendFrame(int id, int sizeBytes) {
        sender.sendFrame(ByteBuffer.allocate(sizeBytes).putInt(id).array());
    }

    /** Both ends of one TCP connection. */
    private final class FakeStripe implements StripedConnection.Stripe {
        private final Queue<byte[]> frames = new ArrayDeque<>();
        private final Header header;
        private Consumer<ByteBuffer> frameConsumer = _ -> {};
        private boolean isOpen = true;
        private boolean isFull;
        private boolean hasReceived;

        FakeStripe(int index) {
            header = new Header(1, index, STRIPE_COUNT);
            sender.addStripe(header, this);
        }

        void accept() {
            frameConsumer = receiver.addStripe(Header.decode(ByteBuffer.wrap(header.encode())), this);
        }

        void deliverFrames() {
            while (!frames.isEmpty()) {
                byte[] frame = frames.remove();
                hasReceived = true;
                frameConsumer.accept(ByteBuffer.wrap(frame));
                // A frame is valid only during the call.
                Arrays.fill(frame, (byte) -1);
            }
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public boolean isWritable() {
            return !isFull;
        }

        @Override
        public boolean pollReceipt() {
            return hasReceived;
        }

        @Override
        public boolean sendFrame(byte[] frame) {
            return !isFull && frames.add(frame);
        }

        @Override
        public void close() {
            isOpen = false;
        }
    }
}
