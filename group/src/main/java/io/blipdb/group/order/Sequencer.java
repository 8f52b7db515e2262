package io.blipdb.group.order;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.Member;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import io.blipdb.group.state.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns seqnos to submitted fragments. It drops duplicates only within its own epoch: {@link DeliveryFilter} drops
 * the rest, so a new sequencer needs no state from its predecessor.
 */
public final class Sequencer {
    private static final int MAX_EARLY_SUBMISSION_COUNT = 256;

    private record EarlySubmission(Peer origin, Message.Submission submission) {}

    private final NodeContext context;
    private final Replica replica;
    private final EntryStreamer streamer;
    private final long[] joinViewIds = new long[Member.ID_LIMIT];
    private final long[] orderedCounters = new long[Member.ID_LIMIT];

    /** What arrived while this member was a candidate. */
    private final List<EarlySubmission> earlySubmissions = new ArrayList<>();

    public Sequencer(NodeContext context, EntryStreamer streamer) {
        this.context = context;
        this.replica = context.replica();
        this.streamer = streamer;
    }

    void startEpoch(byte[] firstPayload) {
        Arrays.fill(joinViewIds, Session.NONE);
        appendPayload(firstPayload, false);
        earlySubmissions.forEach(early -> orderSubmission(early.origin(), early.submission()));
        earlySubmissions.clear();
    }

    public void appendMembership(Membership membership) {
        appendPayload(MembershipCodec.encode(membership), false);
    }

    public void onSubmission(Peer origin, Message.Submission submission) {
        if (replica.getRole() != Role.CANDIDATE) {
            earlySubmissions.clear();
            orderSubmission(origin, submission);
        } else if (submission.epoch() == replica.getPromisedEpoch()
                && earlySubmissions.size() < MAX_EARLY_SUBMISSION_COUNT) {
            earlySubmissions.add(new EarlySubmission(origin, submission));
        }
    }

    private void orderSubmission(Peer origin, Message.Submission submission) {
        long joinViewId = Payloads.getJoinViewId(submission.fragments().getFirst());
        if (replica.getRole() != Role.SEQUENCER
                || submission.epoch() != replica.getPromisedEpoch()
                || !isSessionCurrent(origin, joinViewId)
                || !replica.getDurability().hasCapacity()) {
            return;
        }
        int originId = origin.getId();
        long previousCounter = Math.max(
                submission.baseCounter() - 1, joinViewIds[originId] == joinViewId ? orderedCounters[originId] : 0);
        long counter = previousCounter;
        for (byte[] fragment : submission.fragments()) {
            if (Payloads.getCounter(fragment) == counter + 1
                    && Payloads.getOriginId(fragment) == originId
                    && !Payloads.isReference(fragment)) {
                appendPayload(fragment, submission.multicast());
                counter++;
            }
        }
        joinViewIds[originId] = joinViewId;
        orderedCounters[originId] = counter;
        if (counter - previousCounter < submission.fragments().size()) {
            boolean gap = Payloads.getCounter(submission.fragments().getLast()) > counter;
            context.messenger()
                    .sendMessage(
                            originId,
                            new Message.SubmissionReply(
                                    submission.epoch(), submission.attempt(), joinViewId, counter, gap));
        }
    }

    /** Rejects a frame that was delayed until its origin had given up, even if no view has removed the origin yet. */
    private boolean isSessionCurrent(Peer origin, long joinViewId) {
        Session session = replica.getMembership().getSession(origin.getId());
        Timeouts timeouts = context.timeouts();
        return session.joinViewId() == joinViewId
                && session.sessionId() == origin.getStatus().sessionId()
                && !context.clock()
                        .hasElapsed(origin.getContactNanos(), timeouts.evictionNanos() - timeouts.handoverNanos());
    }

    private void appendPayload(byte[] payload, boolean multicast) {
        checkState(replica.getRole() == Role.SEQUENCER, "role %s cannot assign seqnos", replica.getRole());
        LogEntry entry = new LogEntry(replica.getLog().getLastSeqno() + 1, replica.getPromisedEpoch(), payload);
        replica.appendEntry(entry);
        streamer.enqueueEntry(entry, multicast);
    }
}
