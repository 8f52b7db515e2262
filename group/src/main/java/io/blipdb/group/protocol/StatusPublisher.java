package io.blipdb.group.protocol;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.GroupListener;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Learner;
import io.blipdb.group.Member;
import io.blipdb.group.View;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Session;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.IntervalTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Publishes {@link GroupStatus} for other threads, and reports its changes to the consumer and as events. */
final class StatusPublisher {
    /** What members and learners derive differently. */
    interface Source {
        boolean isPrimary();

        String describeObstacle();

        Membership getMembership();

        long findCommittedSeqno();

        List<LearnerProgress> listLearnerProgress();
    }

    private final GroupCore.CommonParts parts;
    private final Source source;
    private final NodeContext context;
    private final Consumer<GroupStatus> statusConsumer;
    private final GroupListener listener;
    private final IntervalTimer refreshTimer;
    private final ConditionTimer waitingTimer;
    private boolean primary;
    private long viewId;
    private long announcedEpoch;
    private String reportedReason = "";

    StatusPublisher(
            GroupCore.CommonParts parts, Source source, GroupListener listener, Consumer<GroupStatus> statusConsumer) {
        this.parts = parts;
        this.source = source;
        this.context = parts.context();
        this.statusConsumer = statusConsumer;
        this.listener = listener;
        this.refreshTimer =
                new IntervalTimer(context.clock(), context.timeouts().handoverNanos() / 2);
        this.waitingTimer = new ConditionTimer(context.clock());
        this.viewId = parts.deliverer().getMembership().viewId();
    }

    void publishChanges() {
        Peer sequencer = context.findSequencer();
        boolean sequencerChanged =
                sequencer != null && announcedEpoch != context.replica().getPromisedEpoch();
        boolean primaryChanged = primary != source.isPrimary();
        boolean viewChanged = viewId != parts.deliverer().getMembership().viewId();
        if (!refreshTimer.tryAcquire() && !sequencerChanged && !primaryChanged && !viewChanged) {
            return;
        }
        GroupStatus status = createStatus(sequencer);
        statusConsumer.accept(status);
        if (sequencerChanged) {
            announceSequencer(status);
        }
        if (viewChanged) {
            announceView(status);
        }
        if (primaryChanged) {
            announcePrimary(status);
        }
        reportWaitingReason(status.waitingReason());
    }

    private void announceSequencer(GroupStatus status) {
        announcedEpoch = context.replica().getPromisedEpoch();
        context.events()
                .emit(
                        GroupEvent.Kind.HANDOVER,
                        "%s is the sequencer of epoch %d"
                                .formatted(context.peers().getName(status.sequencerId()), status.epoch()));
    }

    private void announceView(GroupStatus status) {
        View view = status.view();
        viewId = view.id();
        context.events()
                .emit(
                        status.primary() ? GroupEvent.Kind.VIEW : GroupEvent.Kind.EARLIER_VIEW,
                        (status.primary() ? "view %d has members %s" : "caught up with view %d of members %s")
                                .formatted(
                                        viewId,
                                        view.memberIds().stream()
                                                .map(context.peers()::getName)
                                                .toList()));
    }

    private void announcePrimary(GroupStatus status) {
        primary = status.primary();
        reportedReason = status.waitingReason();
        context.events()
                .emit(
                        GroupEvent.Kind.STATE,
                        primary
                                ? "joined the primary component at seqno " + status.appliedSeqno() + " in view "
                                        + viewId
                                : "left the primary component: " + reportedReason);
        listener.onPrimaryChanged(primary);
    }

    /** A reason is reported only once waiting has lasted, since every normal start passes through several. */
    private void reportWaitingReason(String reason) {
        if (reason.isEmpty()) {
            reportedReason = reason;
        }
        if (waitingTimer.hasHeld(
                !reason.equals(reportedReason), context.timeouts().contactNanos())) {
            reportedReason = reason;
            context.events().emit(GroupEvent.Kind.STATE, reason);
        }
    }

    private GroupStatus createStatus(@Nullable Peer sequencer) {
        Replica replica = context.replica();
        Membership membership = source.getMembership();
        List<LearnerProgress> progress = source.listLearnerProgress();
        return new GroupStatus(
                replica.getClusterId(),
                parts.deliverer().getMembership().clusterVersion(),
                source.isPrimary(),
                source.describeObstacle(),
                parts.deliverer().getMembership().getView(),
                Epochs.getNumber(replica.getPromisedEpoch()),
                sequencer == null ? -1 : sequencer.getId(),
                source.findCommittedSeqno(),
                parts.deliverer().getAppliedSeqno(),
                parts.outbox().getPendingBytes(),
                parts.outbox().isThrottled(),
                membership.members().stream().map(this::createMemberStatus).toList(),
                membership.removedMembers().stream()
                        .map(this::createMemberStatus)
                        .toList(),
                context.peers().createQuorumRule(membership),
                membership.roster().learners().stream()
                        .map(learner -> createLearnerStatus(learner, progress))
                        .toList(),
                findSupersededIds());
    }

    /** The report of a process outside the view precedes the entry with which the sequencer classifies it. */
    private Set<Integer> findSupersededIds() {
        Membership delivered = parts.deliverer().getMembership();
        return IntStream.range(0, Member.ID_LIMIT)
                .filter(id -> {
                    long sessionId = delivered.getSession(id).sessionId();
                    return (delivered.evidence().supersededMask() & (1L << id)) != 0
                            || (sessionId != Session.NONE
                                    && sessionId
                                            != context.peers()
                                                    .getPeer(id)
                                                    .getStatus()
                                                    .sessionId());
                })
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
    }

    private GroupStatus.MemberStatus createMemberStatus(Member member) {
        Peer peer = context.peers().getPeer(member.id());
        return new GroupStatus.MemberStatus(
                member,
                context.peers().isVoter(peer),
                peer.isHeard(),
                peer.getAcknowledged().seqno(),
                peer.getStatus().appliedSeqno(),
                peer.getStatus().supportedVersions());
    }

    private static GroupStatus.LearnerStatus createLearnerStatus(Learner learner, List<LearnerProgress> progress) {
        return progress.stream()
                .filter(known -> known.learnerId() == learner.getId())
                .map(known -> new GroupStatus.LearnerStatus(
                        learner, known.isReachable(), known.durableSeqno(), known.appliedSeqno(), known.lagNanos()))
                .findFirst()
                .orElse(new GroupStatus.LearnerStatus(learner, false, 0, 0, 0));
    }
}
