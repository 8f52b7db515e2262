package io.blipdb.group.order;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Status;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the local log as good as the best reachable one. Whatever the sequencer's stream does not supply is fetched, in
 * parallel and at this member's own pace, from the peers that have it.
 */
public final class CatchUp {
    private static final long CAUGHT_UP_ENTRY_COUNT = 2048;
    private static final long CAUGHT_UP_BUFFERED_BYTES = 4 << 20;

    private final NodeContext context;
    private final Replica replica;
    private final ReorderBuffer buffer;
    private final FetchWindow window;
    private final ConditionTimer streamIdleTimer;
    private final ConditionTimer unavailableTimer;
    private final List<Peer> sources = new ArrayList<>();
    private boolean beyondRetention;

    /** Whether nothing has happened since the last streamed entries that could have lost later ones. */
    private boolean streamIntact;

    public CatchUp(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.buffer = new ReorderBuffer(replica, context.config().bufferLimits().getReorderBytes());
        this.window = new FetchWindow(context);
        this.streamIdleTimer = new ConditionTimer(context.clock());
        this.unavailableTimer = new ConditionTimer(context.clock());
    }

    public boolean isAcceptingStream() {
        return replica.getRole() != Role.STARTING && buffer.isAcceptingStream();
    }

    public boolean isCaughtUp() {
        return buffer.getSizeBytes() < CAUGHT_UP_BUFFERED_BYTES
                && !beyondRetention
                && context.peers().findHighestCommittedSeqno()
                        < replica.getLast().seqno() + CAUGHT_UP_ENTRY_COUNT;
    }

    /** Returns whether all reachable peers have discarded the next entry. */
    public boolean isBeyondRetention() {
        return beyondRetention;
    }

    /** Postpones fetching the end of the log, which the stream is about to supply. */
    void recordStreamActivity() {
        streamIntact = true;
        streamIdleTimer.reset();
    }

    public void onEntries(Peer sender, Message.Entries entries) {
        if (streamIntact) {
            // The stream may be queued behind fetched entries.
            streamIdleTimer.reset();
        }
        if (!entries.streamed()) {
            window.onReply(sender, entries);
        }
        buffer.addEntries(entries);
    }

    public void onPathChanged(int memberId) {
        streamIntact &= memberId != Epochs.getOwnerId(replica.getPromisedEpoch());
        window.cancelRequests(memberId);
    }

    public void onSnapshotInstalled() {
        unavailableTimer.reset();
        beyondRetention = false;
    }

    public void advanceState() {
        buffer.drainToLog();
        selectSources();
        boolean behind = !sources.isEmpty();
        boolean streamIdle = streamIdleTimer.hasHeld(behind, updateStreamTimeoutNanos());
        long nextSeqno = findNextSeqno();
        beyondRetention = unavailableTimer.hasHeld(
                behind && chooseSource(nextSeqno) == null, context.timeouts().contactNanos());
        if (!behind && buffer.getSizeBytes() == 0) {
            window.reset();
        } else if (replica.getDurability().hasCapacity()) {
            window.expireRequests();
            requestMissingRanges(nextSeqno, streamIdle || replica.getRole() == Role.CANDIDATE);
        }
    }

    /**
     * A status overtakes the streamed entries that it announces. Fetching them while they are merely queued would
     * double the traffic on a link that is already congested, and keep it so.
     */
    private long updateStreamTimeoutNanos() {
        Peer sequencer = context.findSequencer();
        streamIntact &= sequencer != null && context.messenger().isReachable(sequencer.getId()) && isAcceptingStream();
        return streamIntact
                ? context.timeouts().handoverNanos()
                : context.timeouts().heartbeatNanos();
    }

    /** Selects the better logs that end in the highest epoch. They are prefixes of one another. */
    private void selectSources() {
        sources.clear();
        LogPosition last = replica.getLast();
        long bestEpoch = last.epoch();
        for (Peer peer : context.peers().getRemotes()) {
            LogPosition peerLast = peer.getStatus().last();
            if (peerLast.isAfter(last) && peerLast.epoch() >= bestEpoch && peer.isHeard()) {
                if (peerLast.epoch() > bestEpoch) {
                    bestEpoch = peerLast.epoch();
                    sources.clear();
                }
                sources.add(peer);
            }
        }
    }

    /** A better log may be shorter than the local one; asking for its last entry then reveals the conflict. */
    private long findNextSeqno() {
        long longestSeqno = 0;
        for (Peer source : sources) {
            longestSeqno = Math.max(longestSeqno, source.getStatus().last().seqno());
        }
        return Math.min(replica.getLog().getLastSeqno() + 1, longestSeqno);
    }

    private void requestMissingRanges(long nextSeqno, boolean includeTail) {
        long seqno = nextSeqno;
        while (!window.isFull() && (window.isEmpty() || !buffer.isFull())) {
            long uncoveredSeqno = window.skipRequested(buffer.skipBuffered(seqno));
            if (uncoveredSeqno != seqno) {
                seqno = uncoveredSeqno;
                continue;
            }
            long nextBufferedSeqno = buffer.findNextBuffered(seqno);
            Peer source = chooseSource(seqno);
            if (source == null || (nextBufferedSeqno == Long.MAX_VALUE && !includeTail)) {
                return;
            }
            long toSeqno = Math.min(nextBufferedSeqno, window.findNextRequested(seqno)) - 1;
            seqno = window.sendRequest(
                    source, seqno, Math.min(toSeqno, source.getStatus().last().seqno()));
        }
    }

    private @Nullable Peer chooseSource(long seqno) {
        Peer best = null;
        for (Peer source : sources) {
            Status status = source.getStatus();
            if (status.firstSeqno() <= seqno
                    && seqno <= status.last().seqno()
                    && (best == null || window.computeCost(source) < window.computeCost(best))) {
                best = source;
            }
        }
        return best;
    }
}
