package io.blipdb.group.learner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.format.FrameDecoder;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.Message;
import io.blipdb.group.testing.TestMember;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFeedTest implements Downlink {
    private final TestMember member = new TestMember(3, 1);
    private final List<Long> firstSeqnos = new ArrayList<>();

    @Test
    void feedContinuesAfterEntriesThatAnEarlierSourceHasDelivered() {
        long startSeqno = member.replica.getLast().seqno();
        var feed =
                new LogFeed(member.context, new EntryFrames(member.context), this, new Subscription(0, 1, startSeqno));
        member.appendEntries(20);
        member.replica.commitThrough(startSeqno + 20);

        feed.recordReceipt(startSeqno + 15, 0);
        feed.sendEntries();

        assertThat(firstSeqnos).containsExactly(startSeqno + 16);
    }

    @Override
    public LearnerIdentity getIdentity() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendFrame(byte[] frame) {
        firstSeqnos.add(
                ((Message.Entries) FrameDecoder.decode(ByteBuffer.wrap(frame)).message()).getFirstSeqno());
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
