package io.blipdb.group.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.testing.TestMember;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchServerTest {
    private static final byte[] WRITESET = new byte[1250];

    private final TestMember member = new TestMember(3, 1);
    private final FetchServer server = new FetchServer(member.context);

    @Test
    void eachIterationServesOneFullReplyInTheOrderOfTheRequests() {
        int entryCount = Message.Entries.TARGET_SIZE_BYTES / WRITESET.length;
        requestEntries(2, entryCount);
        requestEntries(1, entryCount);

        assertThat(runIteration()).containsExactly(2);
        assertThat(runIteration()).containsExactly(1);
        assertThat(runIteration()).isEmpty();
    }

    @Test
    void shortRepliesShareAnIteration() {
        requestEntries(2, 10);
        requestEntries(1, 10);

        assertThat(runIteration()).containsExactly(2, 1);
    }

    private void requestEntries(int memberId, int entryCount) {
        long fromSeqno = member.replica.getLast().seqno() + 1;
        for (long seqno = fromSeqno; seqno < fromSeqno + entryCount; seqno++) {
            byte[] fragment = Payloads.createFragment(0, 1, seqno, WRITESET, 0);
            member.replica.appendEntry(new LogEntry(seqno, member.replica.getPromisedEpoch(), fragment));
        }
        server.onFetch(member.getPeer(memberId), new Message.Fetch(fromSeqno, fromSeqno + entryCount - 1));
    }

    /** Returns the receivers of the replies. */
    private List<Integer> runIteration() {
        member.sentMessages.clear();
        server.flushOutput();
        return member.sentMessages.stream()
                .map(TestMember.SentMessage::receiverId)
                .toList();
    }
}
