package io.blipdb.group.learner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.FrameDecoder;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.testing.TestMember;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A learner that is far behind, on a link with a given round trip and bandwidth, in virtual time. */
class LogFeedWindowTest implements Downlink {
    private static final int ENTRY_BYTES = 100_000;
    private static final int ENTRY_COUNT = 10_000;
    /** Twice what 30,000 transactions a second need. */
    private static final double CATCH_UP_BYTES_PER_SECOND = 84e6;

    private record Receipt(long seqno, long arrivalNanos, long roundTripNanos) {}

    private final TestMember member = new TestMember(3, 1);
    private final LogFeed feed =
            new LogFeed(member.context, new EntryFrames(member.context), this, new Subscription(0, 1, 1));
    private final Queue<Receipt> receipts = new ArrayDeque<>();
    private long linkRoundTripNanos = MILLISECONDS.toNanos(80);
    private double linkBytesPerSecond = 120e6;
    private long linkIdleNanos;
    private long receivedSeqno = 1;

    LogFeedWindowTest() {
        byte[] payload = Payloads.createFragment(1, 1, 1, new byte[ENTRY_BYTES], 0);
        for (long seqno = 2; seqno <= ENTRY_COUNT; seqno++) {
            member.replica.appendEntry(new LogEntry(seqno, member.replica.getPromisedEpoch(), payload));
        }
        member.replica.commitThrough(ENTRY_COUNT);
    }

    @Test
    void entriesFromAnEarlierSourceDoNotShrinkTheWindow() {
        feed.sendEntries();
        member.runForMillis(5, () -> {});
        receivedSeqno = 5;
        feed.recordReceipt(receivedSeqno, linkRoundTripNanos);

        assertThat(measureBytesPerSecond(1000)).isGreaterThan(CATCH_UP_BYTES_PER_SECOND * 3 / 4);
        assertThat(measureBytesPerSecond(1000)).isGreaterThan(CATCH_UP_BYTES_PER_SECOND);
    }

    @Test
    void windowRecoversAfterTheRoundTripHasGrown() {
        linkRoundTripNanos = MILLISECONDS.toNanos(10);
        measureBytesPerSecond(100);
        linkRoundTripNanos = MILLISECONDS.toNanos(80);
        measureBytesPerSecond(2000);

        assertThat(measureBytesPerSecond(1000)).isGreaterThan(CATCH_UP_BYTES_PER_SECOND);
    }

    @Test
    void queueOfASlowLinkStaysShort() {
        linkBytesPerSecond = 3e6;
        measureBytesPerSecond(5000);

        for (int sample = 0; sample < 300; sample++) {
            measureBytesPerSecond(100);
            assertThat(linkIdleNanos - getNowNanos()).isBetween(0L, MILLISECONDS.toNanos(400));
        }
    }

    @Override
    public LearnerIdentity getIdentity() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendFrame(byte[] frame) {
        linkIdleNanos = Math.max(linkIdleNanos, getNowNanos()) + (long) (frame.length * 1e9 / linkBytesPerSecond);
        long arrivalNanos = linkIdleNanos + linkRoundTripNanos;
        var entries =
                (Message.Entries) FrameDecoder.decode(ByteBuffer.wrap(frame)).message();
        receipts.add(new Receipt(entries.getLastSeqno(), arrivalNanos, arrivalNanos - getNowNanos()));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    private double measureBytesPerSecond(int durationMillis) {
        long startSeqno = receivedSeqno;
        member.runForMillis(durationMillis, () -> {
            while (!receipts.isEmpty() && receipts.element().arrivalNanos() <= getNowNanos()) {
                Receipt receipt = receipts.remove();
                receivedSeqno = Math.max(receivedSeqno, receipt.seqno());
                feed.recordReceipt(receivedSeqno, receipt.roundTripNanos());
            }
            feed.sendEntries();
        });
        return (receivedSeqno - startSeqno) * ENTRY_BYTES * 1e3 / durationMillis;
    }

    private long getNowNanos() {
        return member.context.clock().getNowNanos();
    }
}
