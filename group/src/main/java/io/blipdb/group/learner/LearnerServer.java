package io.blipdb.group.learner;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.MemberState;
import io.blipdb.group.format.LearnerMessage.Refusal;
import io.blipdb.group.format.LearnerMessage.Report;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Message;
import io.blipdb.group.state.LearnerPeer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Peers;
import io.blipdb.group.state.Replica;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Admits the learners that have dialed this node, answers their reports, and feeds those that subscribe to its log. */
public final class LearnerServer {
    /** What differs between a member and a learner that serves others. */
    public interface Host {
        /** Returns the newest known membership, which need not be committed. */
        Membership getMembership();

        SourceStatus describeSource();

        /** Handles a message other than a report, from a registered learner that has chosen this node as its upstream. */
        default void onLearnerMessage(LearnerPeer sender, Message message) {}
    }

    private static final byte[] NO_MEMBERSHIP = {};
    private static final Subscription NO_SUBSCRIPTION = new Subscription(LearnerMessage.NO_NODE, 0, 0);

    private final NodeContext context;
    private final Host host;
    private final EntryFrames frames;
    private final Map<Integer, LogFeed> feedsByLearnerId = new TreeMap<>();

    public LearnerServer(NodeContext context, Host host) {
        this.context = context;
        this.host = host;
        this.frames = new EntryFrames(context);
    }

    public void onFrame(Downlink link, ByteBuffer encoded) {
        Frame frame = context.decodeFrame(link.getIdentity().id(), encoded);
        if (frame == null || context.replica().getClusterId() == Membership.NO_CLUSTER) {
            return;
        }
        LearnerPeer peer = context.learners().findPeer(link.getIdentity().id());
        if (frame.message() instanceof Report report) {
            onReport(link, frame.clusterId(), report);
        } else if (peer != null
                && link.equals(peer.getLink())
                && frame.clusterId() == context.replica().getClusterId()
                && host.getMembership().roster().isRegistered(link.getIdentity())) {
            host.onLearnerMessage(peer, frame.message());
        }
    }

    public void onTick() {
        context.learners()
                .refreshPeers(
                        host.getMembership(), context.replica().getCommitted().seqno());
        feedsByLearnerId.keySet().removeIf(id -> {
            LearnerPeer peer = context.learners().findPeer(id);
            Report report = peer == null ? null : peer.findCurrentReport();
            return report == null
                    || report.subscription().sourceId() != context.config().localId();
        });
    }

    /** Sends the committed entries that the subscribers with ids that satisfy {@code isDue} lack. */
    public void sendEntries(IntPredicate isDue) {
        for (Map.Entry<Integer, LogFeed> entry : feedsByLearnerId.entrySet()) {
            if (isDue.test(entry.getKey())) {
                entry.getValue().sendEntries();
            }
        }
    }

    private void onReport(Downlink link, long clusterId, Report report) {
        Refusal refusal = findRefusal(link.getIdentity(), clusterId, report);
        if (refusal != null) {
            context.events()
                    .emit(
                            GroupEvent.Kind.WARNING,
                            "refusing %s: %s".formatted(link.getIdentity().name(), refusal.reason()));
            link.sendFrame(context.messenger().encodeMessage(refusal));
            return;
        }
        LearnerPeer peer = context.learners().resolvePeer(link.getIdentity());
        long echoNanos = context.clock().resolveTimestamp(report.echoTimestamp());
        peer.recordReport(report, echoNanos);
        if (report.equals(peer.findCurrentReport())) {
            peer.setLink(link);
            updateFeed(link, report.subscription(), context.clock().getNowNanos() - echoNanos);
        }
        link.sendFrame(context.messenger().encodeMessage(createDigest(report)));
    }

    private @Nullable Refusal findRefusal(LearnerIdentity certified, long clusterId, Report report) {
        if (!certified.equals(report.learner().identity())) {
            return new Refusal(
                    "its configuration describes %s, but its certificate is for %s"
                            .formatted(report.learner().identity().formatSubject(), certified.formatSubject()),
                    false);
        }
        if (clusterId != Membership.NO_CLUSTER && clusterId != context.replica().getClusterId()) {
            return new Refusal(
                    "its data directory belongs to cluster %x, not to cluster %x; move the directory away"
                            .formatted(clusterId, context.replica().getClusterId()),
                    false);
        }
        // A replica must have stopped serving by the time that the members evict it.
        if (certified.role() == LearnerRole.REPLICA
                && report.evictionNanos() != context.timeouts().evictionNanos()) {
            return new Refusal(
                    "its eviction_timeout is %d ms, but must be the members' %d ms"
                            .formatted(
                                    NANOSECONDS.toMillis(report.evictionNanos()),
                                    context.config().evictionTimeout().toMillis()),
                    false);
        }
        Membership membership = host.getMembership();
        String conflict = membership.findLearnerConflict(certified);
        if (conflict != null) {
            return new Refusal(
                    conflict,
                    membership.roster().isRevoked(certified)
                            && context.replica().isMembershipCommitted());
        }
        return context.learners().resolvePeer(certified).isDuplicate(report)
                ? new Refusal("duplicate node name: another running process is connected as " + certified.name(), false)
                : null;
    }

    private void updateFeed(Downlink link, Subscription subscription, long roundTripNanos) {
        int learnerId = link.getIdentity().id();
        LogFeed feed = feedsByLearnerId.get(learnerId);
        if (subscription.sourceId() != context.config().localId()
                || !host.getMembership().roster().isRegistered(link.getIdentity())) {
            feedsByLearnerId.remove(learnerId);
        } else if (feed != null && feed.isContinuedBy(link, subscription)) {
            feed.recordReceipt(subscription.lastSeqno(), roundTripNanos);
        } else {
            feedsByLearnerId.put(learnerId, new LogFeed(context, frames, link, subscription));
        }
    }

    private Digest createDigest(Report report) {
        Replica replica = context.replica();
        boolean isUpstream = report.upstreamId() == context.config().localId();
        boolean isMembershipNews = replica.isMembershipCommitted()
                && replica.getMembershipSeqno() > report.membershipSeqno()
                && replica.getMembership().clusterId() == replica.getClusterId();
        LogFeed feed = feedsByLearnerId.get(report.learner().getId());
        return new Digest(
                context.clock().createTimestamp(),
                report.timestamp(),
                host.describeSource(),
                feed == null ? NO_SUBSCRIPTION : feed.getProgress(),
                replica.getMembershipSeqno(),
                isMembershipNews ? MembershipCodec.encode(replica.getMembership()) : NO_MEMBERSHIP,
                isUpstream ? listMemberStates() : List.of(),
                isUpstream
                        ? context.learners().getAll().stream()
                                .map(LearnerPeer::getProgress)
                                .toList()
                        : List.of());
    }

    private List<MemberState> listMemberStates() {
        Peers peers = context.peers();
        return Stream.concat(Stream.of(peers.getLocal()), peers.getRemotes().stream())
                .filter(Peer::isHeard)
                .map(peer -> new MemberState(
                        peer.getId(),
                        peer.getIncarnation(),
                        peers.isConfirmed(peer),
                        peers.getGeneration(peer),
                        peer.getStatus()))
                .toList();
    }
}
