package io.blipdb.group.order;

import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.GroupListener;
import io.blipdb.group.Member;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Session;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.Messenger;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Splits local broadcasts into fragments and submits each to the current sequencer until it is delivered. */
public final class Outbox {
    /** A message is accepted while less than this is waiting, so the bound is this plus one message. */
    private static final long MAX_WAITING_BYTES = 512 << 20;

    record Broadcast(
            byte[] payload,
            Object context,
            boolean isBackground,
            @Nullable CompletableFuture<byte[]> trailer) {
        /** Returns the trailer, if the next fragment at {@code offset} is the trailer. */
        @Nullable
        CompletableFuture<byte[]> findTrailerAt(int offset) {
            return offset > 0 && offset == payload.length ? trailer : null;
        }
    }

    private final NodeContext context;
    private final GroupListener listener;
    private final ConditionTimer probeTimer;
    private final long[] pathChangeNanos = new long[Member.ID_LIMIT];
    private WaitingMessages waiting = new WaitingMessages();
    private SendWindow window = new SendWindow();
    private LargeFragmentWindow largeFragments;
    private long joinViewId = Session.NONE;
    private int windowLimitBytes = AdmissionControl.MAX_WINDOW_BYTES;

    /** The counter of the last fragment of the preview whose trailer is still to be created, or 0. */
    private long previewEndCounter;

    private long epoch;
    private long epochStartNanos;
    private long deliveredCount;
    private long latencySumNanos;

    public Outbox(NodeContext context, GroupListener listener) {
        this.context = context;
        this.listener = listener;
        this.largeFragments = new LargeFragmentWindow(context);
        this.probeTimer = new ConditionTimer(context.clock());
    }

    public long getPendingBytes() {
        return waiting.getSizeBytes() + window.getSizeBytes();
    }

    public long getDeliveredCount() {
        return deliveredCount;
    }

    /** Sums the times from submission to delivery. The clock advances in ticks, so only the mean of many is precise. */
    public long getLatencySumNanos() {
        return latencySumNanos;
    }

    public boolean isThrottled() {
        return joinViewId != Session.NONE && windowLimitBytes < AdmissionControl.MAX_WINDOW_BYTES;
    }

    /** Starts accepting broadcasts. A {@code newJoinViewId} is used at most once, so counters start again at 1. */
    public void openSession(long newJoinViewId) {
        joinViewId = newJoinViewId;
    }

    /** Fails all pending broadcasts. */
    public void closeSession() {
        for (SendWindow.Fragment fragment : window.listFragments()) {
            if (fragment.broadcast() != null) {
                listener.onBroadcastFailed(
                        fragment.broadcast().context(),
                        window.wasEverSent(fragment) ? BroadcastFailure.OUTCOME_UNKNOWN : BroadcastFailure.NON_PRIMARY);
            }
        }
        waiting.listMessages()
                .forEach(broadcast -> listener.onBroadcastFailed(broadcast.context(), BroadcastFailure.NON_PRIMARY));
        waiting = new WaitingMessages();
        window = new SendWindow();
        largeFragments = new LargeFragmentWindow(context);
        previewEndCounter = 0;
        joinViewId = Session.NONE;
    }

    public void addBroadcast(
            byte[] payload,
            Object broadcastContext,
            boolean isBackground,
            @Nullable CompletableFuture<byte[]> trailer) {
        if (joinViewId == Session.NONE) {
            listener.onBroadcastFailed(broadcastContext, BroadcastFailure.NON_PRIMARY);
        } else if (waiting.getSizeBytes() >= MAX_WAITING_BYTES) {
            listener.onBroadcastFailed(broadcastContext, BroadcastFailure.QUEUE_FULL);
        } else {
            waiting.addMessage(new Broadcast(payload, broadcastContext, isBackground, trailer));
        }
    }

    public void onSubmissionReply(Message.SubmissionReply reply) {
        if (reply.epoch() != epoch || reply.joinViewId() != joinViewId) {
            return;
        }
        markOrdered(reply.orderedCounter());
        // Every submission that was in flight behind a lost one reports the same gap.
        if (reply.gap() && reply.attempt() == window.getAttempt()) {
            window.rewindSent();
        }
    }

    public void onPathChanged(int memberId) {
        pathChangeNanos[memberId] = context.clock().getNowNanos();
        if (memberId == Epochs.getOwnerId(epoch) && window.hasSent()) {
            sendProbe();
        }
    }

    public void onTick() {
        largeFragments.onTick();
        windowLimitBytes = AdmissionControl.computeWindowBytes(context);
        if (probeTimer.hasHeld(window.hasSent(), context.timeouts().handoverNanos() / 2)) {
            probeTimer.reset();
            sendProbe();
        }
    }

    public void flushOutput() {
        fillWindow();
        // Submitting to a candidate overlaps the resend with the sync of the promises.
        Peer sequencer = context.findSequencerOrCandidate();
        if (sequencer == null) {
            return;
        }
        if (context.findSequencer() == null) {
            epochStartNanos = context.clock().getNowNanos();
        }
        if (epoch != context.replica().getPromisedEpoch()) {
            epoch = context.replica().getPromisedEpoch();
            epochStartNanos = context.clock().getNowNanos();
            probeTimer.reset();
            window.restartOrdering();
            if (window.hasSent()) {
                sendProbe();
            }
        }
        observeLog();
        while (window.hasUnsent() && context.messenger().isWritable(sequencer.getId())) {
            sendSubmission(sequencer);
        }
    }

    /** Returns how long the current sequencer has left a fragment unordered. */
    long getUnorderedAgeNanos() {
        SendWindow.Fragment oldest = window.getOldestUnordered();
        if (oldest == null || epoch != context.replica().getPromisedEpoch()) {
            return 0;
        }
        return context.clock().getNowNanos() - Math.max(oldest.createdNanos(), epochStartNanos);
    }

    /** Releases a delivered local {@code fragment}, and returns its message if it is the last one or ends a preview. */
    @Nullable
    Broadcast onDelivered(long seqno, byte[] fragment) {
        if (Payloads.getJoinViewId(fragment) != joinViewId) {
            return null;
        }
        probeTimer.reset();
        SendWindow.Fragment delivered = window.removeDelivered(Payloads.getCounter(fragment));
        largeFragments.onDelivered(delivered, seqno);
        deliveredCount++;
        latencySumNanos += context.clock().getNowNanos() - delivered.createdNanos();
        return Payloads.getCounter(fragment) == previewEndCounter ? waiting.getPartialMessage() : delivered.broadcast();
    }

    /**
     * An impaired origin sends to the sequencer alone, since everyone would wait for payloads that it sent late. A
     * repetition skips the followers whose path has not changed, which already have the payloads.
     */
    private void sendSubmission(Peer sequencer) {
        Messenger messenger = context.messenger();
        Peer local = context.peers().getLocal();
        boolean multicast = !sequencer.isLocal()
                && Fitness.isReliableSender(local.getStatus().fitness())
                && messenger.countDirectLinks() > 0;
        long multicastNanos = window.findMulticastNanos();
        Message submission = new Message.Submission(
                epoch, window.getAttempt(), window.getBaseCounter(), multicast, window.takeUnsent(multicast));
        if (multicast) {
            messenger.sendToRemotes(
                    submission,
                    peer -> peer.equals(sequencer)
                            || (acceptsPayloads(peer) && pathChangeNanos[peer.getId()] >= multicastNanos));
        }
        messenger.sendMessage(multicast ? local.getId() : sequencer.getId(), submission);
    }

    /** A full link is no reason to skip a follower, which would then have to request the payload. */
    private static boolean acceptsPayloads(Peer follower) {
        return follower.isHeard() && follower.getStatus().acceptingStream();
    }

    /** Asks whether the last fragment arrived. Resending blindly would keep a slow link full of duplicates. */
    private void sendProbe() {
        int sequencerId = Epochs.getOwnerId(epoch);
        if (context.peers().getPeer(sequencerId).isHeard()) {
            List<byte[]> probe =
                    List.of(Payloads.createReference(window.getLastSent().payload()));
            context.messenger()
                    .sendMessage(
                            sequencerId,
                            new Message.Submission(epoch, window.getAttempt(), window.getBaseCounter(), false, probe));
        }
    }

    private void fillWindow() {
        largeFragments.releaseFragments();
        while (window.getSizeBytes() < windowLimitBytes) {
            Broadcast message = waiting.selectMessage(largeFragments.hasCapacity());
            if (message == null) {
                return;
            }
            byte[] fragment = createFragment(message, waiting.getOffset(message), window.getNextCounter());
            largeFragments.onCreated(fragment);
            waiting.removeFragment(message, fragment);
            window.addFragment(
                    fragment,
                    Payloads.isLastFragment(fragment) ? message : null,
                    context.clock().getNowNanos());
        }
    }

    private byte[] createFragment(Broadcast message, int offset, long counter) {
        int localId = context.config().localId();
        if (message.trailer() == null) {
            return Payloads.createFragment(localId, joinViewId, counter, message.payload(), offset);
        }
        CompletableFuture<byte[]> trailer = message.findTrailerAt(offset);
        byte[] fragment = trailer == null
                ? Payloads.createPreviewFragment(localId, joinViewId, counter, message.payload(), offset)
                : Payloads.createTrailerFragment(localId, joinViewId, counter, trailer.resultNow());
        previewEndCounter = Payloads.isEndOfPreview(fragment) ? counter : 0;
        return fragment;
    }

    private void observeLog() {
        LogEntry entry = context.replica().findLastFragment(context.config().localId());
        if (entry != null && entry.epoch() == epoch && Payloads.getJoinViewId(entry.payload()) == joinViewId) {
            markOrdered(Payloads.getCounter(entry.payload()));
        }
    }

    private void markOrdered(long counter) {
        if (window.markOrdered(counter)) {
            probeTimer.reset();
        }
    }
}
