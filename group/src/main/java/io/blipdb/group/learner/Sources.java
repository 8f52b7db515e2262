package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.PeerAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a learner dials: every member, and the other learners while no member's log can continue its own. */
final class Sources {
    /** Each carries about 30 MB/s at a round trip of 80 ms, and the peak load needs 42. */
    private static final int STANDBY_STRIPE_COUNT = 4;

    private final NodeContext context;
    private final LearnerLinks links;
    private final boolean isLocalStandby;
    private final Map<Integer, Source> sourcesById = new TreeMap<>();
    /** A learner that is far behind has an outdated membership in its log, so the members send theirs. */
    private Membership receivedMembership;

    private long receivedSeqno;
    private List<Member> dialedNodes = List.of();
    private List<Member> knownNodes = List.of();

    Sources(NodeContext context, LearnerLinks links) {
        this.context = context;
        this.links = links;
        this.receivedMembership = context.replica().getMembership();
        this.isLocalStandby = requireNonNull(context.config().learner()).hasRole(LearnerRole.STANDBY);
        links.setStripeCount(isLocalStandby ? STANDBY_STRIPE_COUNT : 1);
    }

    Collection<Source> getAll() {
        return sourcesById.values();
    }

    @Nullable
    Source findSource(int nodeId) {
        return sourcesById.get(nodeId);
    }

    Membership getMembership() {
        return receivedSeqno > context.replica().getMembershipSeqno()
                ? receivedMembership
                : context.replica().getMembership();
    }

    long getMembershipSeqno() {
        return Math.max(receivedSeqno, context.replica().getMembershipSeqno());
    }

    void recordMembership(Digest digest) {
        if (digest.membership().length > 0 && digest.membershipSeqno() > receivedSeqno) {
            receivedMembership = MembershipCodec.decode(digest.membership());
            receivedSeqno = digest.membershipSeqno();
        }
    }

    /** Returns the highest seqno that a source has reported as committed. */
    long findCommittedSeqno() {
        long seqno = context.replica().getCommitted().seqno();
        for (Source source : getAll()) {
            seqno = Math.max(seqno, source.status.committed().seqno());
        }
        return seqno;
    }

    void refreshSources(boolean includesLearners) {
        List<Member> members = listMembers();
        List<Member> learners = getMembership().roster().learners().stream()
                .filter(learner -> learner.getId() != context.config().localId())
                .map(Learner::toMember)
                .toList();
        List<Member> known = Stream.concat(members.stream(), learners.stream()).toList();
        if (!known.equals(knownNodes)) {
            knownNodes = known;
            links.setTransferPeers(listAddresses(known));
        }
        List<Member> dialed =
                includesLearners ? known.stream().filter(this::mayBeSource).toList() : members;
        if (!dialed.equals(dialedNodes)) {
            dialedNodes = dialed;
            sourcesById.values().removeIf(source -> !dialed.contains(source.node));
            dialed.forEach(node ->
                    sourcesById.computeIfAbsent(node.id(), _ -> new Source(node, context.clock(), context.timeouts())));
            links.setSources(listAddresses(dialed));
        }
    }

    /**
     * Returns for how long a source may be silent or unfit before another replaces it. No client waits for a standby, whose
     * digests TCP holds back for whole round trips, and for which each change costs a slow start.
     */
    long getSwitchDelayNanos() {
        return isLocalStandby ? context.timeouts().contactNanos() / 2 : 0;
    }

    boolean isStandby(int nodeId) {
        Learner learner = getMembership().roster().findLearner(nodeId);
        return learner != null && learner.hasRole(LearnerRole.STANDBY);
    }

    private List<PeerAddress> listAddresses(List<Member> nodes) {
        return nodes.stream()
                .map(node -> PeerAddress.of(node, getMembership().roster().revocations()))
                .toList();
    }

    /** A standby is typically far away, so only another standby copies from it. */
    private boolean mayBeSource(Member node) {
        return !isStandby(node.id()) || isStandby(context.config().localId());
    }

    /** The file supplies addresses. Its other members count until one has answered, since the log may predate them. */
    private List<Member> listMembers() {
        Map<Integer, Member> membersById = new TreeMap<>();
        getMembership().listAllMembers().forEach(member -> membersById.put(member.id(), member));
        boolean isCurrent = getAll().stream().anyMatch(source -> source.isInContact() && source.status.isPrimary());
        for (Member listed : context.config().members()) {
            Member logged = membersById.get(listed.id());
            if (logged == null ? !isCurrent : logged.name().equals(listed.name()) || receivedSeqno == 0) {
                membersById.put(listed.id(), listed);
            }
        }
        return List.copyOf(membersById.values());
    }
}
