package io.blipdb.group.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.testing.RecordingListener;
import io.blipdb.group.testing.TestMember;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private final TestMember member = new TestMember(3, 1);
    private final RecordingListener listener = new RecordingListener();
    private final Outbox outbox = new Outbox(member.context, listener);

    @BeforeEach
    void openSession() {
        outbox.openSession(1);
    }

    @Test
    void healthyOriginSendsToEveryMemberAndAnImpairedOneToTheSequencer() {
        addMessage();
        assertThat(flushSubmissions()).containsExactly("1 <- [1]", "2 <- [1]");

        member.getState(0).fitness &= ~Fitness.HEALTHY;
        member.runForMillis(5, this::addMessage);
        assertThat(flushSubmissions()).containsExactly("1 <- [2]");
    }

    @Test
    void handoverSendsOnlyAProbeAndThenWhatTheSequencerLacksToItAlone() {
        addMessage();
        addMessage();
        flushSubmissions();

        long epoch = Epochs.createNext(member.replica.getPromisedEpoch(), 2);
        member.replica.promiseEpoch(epoch);
        member.getState(2).promisedEpoch = epoch;
        member.getState(2).role = Role.CANDIDATE;
        member.runForMillis(5, () -> {});
        assertThat(flushSubmissions()).containsExactly("2 <- [probe 2]");

        outbox.onSubmissionReply(new Message.SubmissionReply(epoch, 2, 1, 1, true));
        addMessage();
        assertThat(flushSubmissions()).containsExactly("2 <- [2]", "1 <- [3]", "2 <- [3]");
    }

    @Test
    void onlyAMessageThatWasSentHasAnUnknownOutcome() {
        addMessage();
        flushSubmissions();
        addMessage();

        outbox.closeSession();

        assertThat(listener.failures).containsExactly(BroadcastFailure.OUTCOME_UNKNOWN, BroadcastFailure.NON_PRIMARY);
    }

    private void addMessage() {
        outbox.addBroadcast(new byte[10], this, false, null);
    }

    private List<String> flushSubmissions() {
        member.sentMessages.clear();
        outbox.flushOutput();
        return member.sentMessages.stream()
                .map(sent -> sent.receiverId() + " <- "
                        + ((Message.Submission) sent.message())
                                .fragments().stream()
                                        .map(fragment -> (Payloads.isReference(fragment) ? "probe " : "")
                                                + Payloads.getCounter(fragment))
                                        .toList())
                .toList();
    }
}
