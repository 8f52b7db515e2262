package io.blipdb.group.order;

import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the local log as good as the best reachable one. Whatever the sequencer's stream does not supply is fetched, in
 * parallel and at this member's own pace, from the peers that have it.
 */
public final class CatchUp implements LogSources {
    private static final Comparator<Peer> DONOR_ORDER = Comparator.<Peer, Boolean>comparing(
                    peer -> peer.getStatus().sessionId() == Session.NONE)
            .thenComparing(peer -> peer.getStatus().role() == Role.SEQUENCER)
            .thenComparingLong(peer -> -peer.getStatus().appliedSeqno());

    private static final long CAUGHT_UP_ENTRY_COUNT = 2048;
    private static final long CAUGHT_UP_BUFFERED_BYTES = 4 << 20;

    /** How many handover timeouts a relay gets to catch up, before members behind it fetch through it. */
    private static final int NEIGHBOR_WAIT_TIMEOUTS = 3;

    private final NodeContext context;
    private final Replica replica;
    private final ReorderBuffer buffer;
    private final FetchWindow window;
    private final LogLag lag;
    private final ConditionTimer streamIdleTimer;
    private final ConditionTimer unavailableTimer;
    private final ConditionTimer noNeighborTimer;
    private final List<Peer> sources = new ArrayList<>();
    private boolean beyondRetention;

    /** Whether nothing has happened since the last streamed entries that could have lost later ones. */
    private boolean streamIntact;

    public CatchUp(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.buffer = new ReorderBuffer(replica, context.config().bufferLimits().getReorderBytes());
        this.lag = new LogLag(context);
        this.window = new FetchWindow(context);
        this.streamIdleTimer = new ConditionTimer(context.clock());
        this.noNeighborTimer = new ConditionTimer(context.clock());
        this.unavailableTimer = new ConditionTimer(context.clock());
    }

    /**
     * A member that is behind refuses the stream and the origins' payloads, and fetches within its own window. This
     * bounds the queue of a relay, which the senders cannot see.
     */
    public boolean isAcceptingStream() {
        return replica.getRole() != Role.STARTING && buffer.isAcceptingStream() && !lag.isBehind();
    }

    public boolean isCaughtUp() {
        return buffer.getSizeBytes() < CAUGHT_UP_BUFFERED_BYTES
                && !beyondRetention
                && context.peers().findHighestCommittedSeqno()
                        < replica.getLast().seqno() + CAUGHT_UP_ENTRY_COUNT;
    }

    @Override
    public List<Integer> listDonorIds(long seqno) {
        return context.peers().getRemotes().stream()
                .filter(peer -> peer.isInContact() && peer.getStatus().appliedSeqno() > seqno)
                .sorted(DONOR_ORDER)
                .map(Peer::getId)
                .toList();
    }

    @Override
    public boolean isBeyondRetention() {
        return beyondRetention;
    }

    /** Postpones fetching the end of the log, which the stream is about to supply. */
    void recordStreamActivity() {
        streamIntact = true;
        streamIdleTimer.reset();
    }

    /** What the sequencer or an origin sends to a member that refuses it was queued before the refusal. */
    void onPushedData() {
        if (lag.isBehind()) {
            window.postponeTimeouts();
        }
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

    @Override
    public void onFullCopyInstalled() {
        unavailableTimer.reset();
        beyondRetention = false;
    }

    public void advanceState() {
        buffer.drainToLog();
        lag.advanceState();
        selectSources();
        boolean behind = !sources.isEmpty();
        boolean streamIdle = streamIdleTimer.hasHeld(behind, updateStreamTimeoutNanos());
        long nextSeqno = findNextSeqno();
        beyondRetention = unavailableTimer.hasHeld(
                behind && chooseSource(nextSeqno) == null && !isRetainedBySilentPeer(nextSeqno),
                context.timeouts().contactNanos());
        removeRelayedSources(nextSeqno);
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

    /** A relay that is behind too is fetching the same entries, which should cross the links before it only once. */
    private void removeRelayedSources(long nextSeqno) {
        boolean hasNeighbor = sources.isEmpty();
        for (Peer source : sources) {
            hasNeighbor |= context.messenger().isDirect(source.getId()) && holdsEntry(source, nextSeqno);
        }
        if (!noNeighborTimer.hasHeld(
                        !hasNeighbor,
                        NEIGHBOR_WAIT_TIMEOUTS * context.timeouts().handoverNanos())
                && replica.getRole() != Role.CANDIDATE) {
            sources.removeIf(source -> !context.messenger().isDirect(source.getId()));
        }
    }

    /** A donor's pinned log may be the only one with the entry, and its blip must not cost another full copy. */
    private boolean isRetainedBySilentPeer(long seqno) {
        return context.peers().getRemotes().stream()
                .anyMatch(peer -> !peer.isHeard()
                        && peer.isHeardWithin(context.timeouts().evictionNanos())
                        && peer.getStatus().last().isAfter(replica.getLast())
                        && holdsEntry(peer, seqno));
    }

    private static boolean holdsEntry(Peer peer, long seqno) {
        return peer.getStatus().firstSeqno() <= seqno
                && seqno <= peer.getStatus().last().seqno();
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
            if (holdsEntry(source, seqno) && (best == null || window.computeCost(source) < window.computeCost(best))) {
                best = source;
            }
        }
        return best;
    }
}
