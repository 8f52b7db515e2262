package io.blipdb.group.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.testing.TestMember;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final int ORIGIN_ID = 1;

    private final TestMember member = new TestMember(3, 0);
    private final long epoch = member.replica.getPromisedEpoch();
    private final PayloadCache cache = new PayloadCache(1 << 20);
    private final Sequencer sequencer = new Sequencer(member.context, new EntryStreamer(member.context), cache);

    @Test
    void duplicateIsAnsweredAndNotOrderedAgain() {
        submitFragments(createFragment(1), createFragment(2));
        assertThat(member.sentMessages).isEmpty();

        submitFragments(createFragment(2), createFragment(3));
        assertThat(listOrderedCounters()).containsExactly(1L, 2L, 3L);
        assertReply(3, false);
    }

    @Test
    void fragmentAfterAGapIsRefused() {
        submitFragments(createFragment(1));
        submitFragments(createFragment(3));

        assertThat(listOrderedCounters()).containsExactly(1L);
        assertReply(1, true);
    }

    @Test
    void probeOrdersTheCachedFragmentsThatTheLogLacks() {
        member.replica.appendEntry(new LogEntry(2, epoch, createFragment(1)));
        LongStream.rangeClosed(1, 4).forEach(counter -> cache.addFragment(createFragment(counter)));

        submitFragments(Payloads.createReference(createFragment(3)));

        assertThat(listOrderedCounters()).containsExactly(1L, 2L, 3L);
        assertReply(3, false);
    }

    @Test
    void probeReportsTheFirstFragmentThatIsNotCached() {
        cache.addFragment(createFragment(1));
        cache.addFragment(createFragment(3));

        submitFragments(Payloads.createReference(createFragment(3)));

        assertThat(listOrderedCounters()).containsExactly(1L);
        assertReply(1, true);
    }

    @Test
    void truncatedFragmentsAreOrderedAgain() {
        submitFragments(createFragment(1), createFragment(2));
        member.replica.truncateAfter(1);

        submitFragments(createFragment(1), createFragment(2));

        assertThat(listOrderedCounters()).containsExactly(1L, 2L);
    }

    @Test
    void fragmentOfAnotherSessionIsIgnored() {
        submitFragments(Payloads.createFragment(ORIGIN_ID, 2, 1, new byte[10], 0));

        assertThat(listOrderedCounters()).isEmpty();
    }

    private static byte[] createFragment(long counter) {
        return Payloads.createFragment(ORIGIN_ID, 1, counter, new byte[10], 0);
    }

    private void submitFragments(byte[]... fragments) {
        sequencer.onSubmission(
                member.getPeer(ORIGIN_ID), new Message.Submission(epoch, 0, 1, true, List.of(fragments)));
    }

    private List<Long> listOrderedCounters() {
        Log log = member.replica.getLog();
        return CachedEntries.readRange(log, 2, log.getLastSeqno(), Integer.MAX_VALUE).stream()
                .map(entry -> Payloads.getCounter(entry.payload()))
                .toList();
    }

    private void assertReply(long orderedCounter, boolean isGap) {
        assertThat(member.sentMessages)
                .containsExactly(new TestMember.SentMessage(
                        ORIGIN_ID, new Message.SubmissionReply(epoch, 0, 1, orderedCounter, isGap)));
    }
}
