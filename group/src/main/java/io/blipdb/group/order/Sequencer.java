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
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import io.blipdb.group.state.Timeouts;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns seqnos to submitted fragments. It continues each origin's sequence from its own log, and takes the fragments
 * that were sent for an earlier epoch from the {@link PayloadCache}, so a handover repeats no data. {@link
 * DeliveryFilter} drops the duplicates that it cannot recognize.
 */
public final class Sequencer {
    private static final int MAX_EARLY_SUBMISSION_COUNT = 256;

    private record EarlySubmission(Peer origin, Message.Submission submission) {}

    private final NodeContext context;
    private final Replica replica;
    private final EntryStreamer streamer;
    private final PayloadCache cache;

    /** What arrived while this member was a candidate. */
    private final List<EarlySubmission> earlySubmissions = new ArrayList<>();

    public Sequencer(NodeContext context, EntryStreamer streamer, PayloadCache cache) {
        this.cache = cache;
        this.context = context;
        this.replica = context.replica();
        this.streamer = streamer;
    }

    void startEpoch(byte[] firstPayload) {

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
        int statedId = Payloads.getOriginId(submission.fragments().getFirst());
        // The sender may be the upstream of a replica.
        int originId = Member.isLearnerId(statedId) ? statedId : origin.getId();
        if (replica.getRole() != Role.SEQUENCER
                || submission.epoch() != replica.getPromisedEpoch()
                || !isSessionCurrent(originId, joinViewId)
                || !replica.getDurability().hasCapacity()) {
            return;
        }

        long counter = Math.max(submission.baseCounter() - 1, findOrderedCounter(originId, joinViewId));
        int appendedCount = 0;
        for (byte[] fragment : submission.fragments()) {
            boolean isProbe = Payloads.isReference(fragment);
            counter = appendCached(originId, joinViewId, counter, Payloads.getCounter(fragment) - (isProbe ? 0 : 1));
            if (Payloads.getCounter(fragment) == counter + 1
                    && Payloads.getOriginId(fragment) == originId
                    && !isProbe) {
                appendPayload(fragment, submission.multicast());
                appendedCount++;
                counter++;
            }
        }
        if (appendedCount < submission.fragments().size()) {
            boolean gap = Payloads.getCounter(submission.fragments().getLast()) > counter;
            context.messenger()
                    .sendMessage(
                            originId,
                            new Message.SubmissionReply(
                                    submission.epoch(), submission.attempt(), joinViewId, counter, gap));
        }
    }

    /** Every sequencer appends an origin's fragments without a gap, so the log also holds all before this one. */
    private long findOrderedCounter(int originId, long joinViewId) {
        LogEntry entry = replica.findLastFragment(originId);
        return entry != null && Payloads.getJoinViewId(entry.payload()) == joinViewId
                ? Payloads.getCounter(entry.payload())
                : 0;
    }

    /** Appends the cached fragments after {@code orderedCounter} through {@code toCounter}, and returns the last one's. */
    private long appendCached(int originId, long joinViewId, long orderedCounter, long toCounter) {
        long counter = orderedCounter;
        for (; counter < toCounter; counter++) {
            byte[] fragment = cache.removeFragment(originId, joinViewId, counter + 1);
            if (fragment == null) {
                break;
            }
            appendPayload(fragment, true);
        }
        return counter;
    }

    /** Rejects a frame that was delayed until its origin had given up, even if no view has removed the origin yet. */
    private boolean isSessionCurrent(int originId, long joinViewId) {
        if (Member.isLearnerId(originId)) {
            LearnerPeer learner = context.learners().findPeer(originId);
            return learner != null
                    && isSessionCurrent(originId, joinViewId, learner.getSessionId(), learner.getContactNanos());
        }
        Peer origin = context.peers().getPeer(originId);
        return isSessionCurrent(originId, joinViewId, origin.getStatus().sessionId(), origin.getContactNanos());
    }

    private boolean isSessionCurrent(int originId, long joinViewId, long reportedSessionId, long contactNanos) {
        Session session = replica.getMembership().getSession(originId);
        Timeouts timeouts = context.timeouts();
        return session.joinViewId() == joinViewId
                && session.sessionId() == reportedSessionId
                && !context.clock().hasElapsed(contactNanos, timeouts.evictionNanos() - timeouts.handoverNanos());
    }

    private void appendPayload(byte[] payload, boolean multicast) {
        checkState(replica.getRole() == Role.SEQUENCER, "role %s cannot assign seqnos", replica.getRole());
        LogEntry entry = new LogEntry(replica.getLog().getLastSeqno() + 1, replica.getPromisedEpoch(), payload);
        replica.appendEntry(entry);
        streamer.enqueueEntry(entry, multicast);
    }
}
