package io.blipdb.replication.node;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.replication.apply.Applier;
import io.blipdb.replication.snapshot.AppliedState;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Tracks how far the other members have applied the log. Their heartbeats tell that within tens of milliseconds, and a
 * requested confirmation within one round trip. Thread-safe.
 */
final class ViewProgress {
    private static final byte REQUEST = 0;
    private static final byte CONFIRMATION = 1;

    private final Group group;
    private final Applier applier;
    private final AppliedState appliedState;
    private final Executor controlExecutor;
    private final Map<Integer, Long> confirmedSeqnoByMemberId = new ConcurrentHashMap<>();

    ViewProgress(Group group, Applier applier, AppliedState appliedState, Executor controlExecutor) {
        this.group = group;
        this.applier = applier;
        this.appliedState = appliedState;
        this.controlExecutor = controlExecutor;
    }

    void requestConfirmations(long seqno) {
        controlExecutor.execute(() -> applier.getViewMemberIds().stream()
                .filter(memberId -> memberId != group.getLocalMemberId())
                .forEach(memberId -> sendMessage(memberId, REQUEST, seqno)));
    }

    boolean isAppliedByView(long seqno) {
        GroupStatus status = group.getStatus();
        return status.supersededIds().isEmpty()
                && IntStream.range(0, Member.NODE_ID_LIMIT)
                        .filter(memberId -> memberId != group.getLocalMemberId() && mayServeClients(memberId, status))
                        .allMatch(memberId -> hasApplied(memberId, seqno, status));
    }

    void handleMessage(int senderId, byte[] payload) {
        ByteBuffer message = ByteBuffer.wrap(payload);
        byte type = message.get();
        long seqno = message.getLong();
        if (type == REQUEST) {
            var _ = appliedState.awaitSeqno(seqno, controlExecutor).thenRun(() -> sendConfirmation(senderId, seqno));
        } else {
            confirmedSeqnoByMemberId.merge(senderId, seqno, Math::max);
        }
    }

    /** A confirmation names only the member, so it must not come from a process that has, or may have, a predecessor. */
    private void sendConfirmation(int memberId, long seqno) {
        GroupStatus status = group.getStatus();
        if (status.primary() && !status.supersededIds().contains(group.getLocalMemberId())) {
            sendMessage(memberId, CONFIRMATION, seqno);
        }
    }

    /** An eviction follows a timeout that the member has noticed too. An operator's removal does not wait for that. */
    private boolean mayServeClients(int memberId, GroupStatus status) {
        return applier.getViewMemberIds().contains(memberId)
                || (applier.getRecentRemovals().containsMember(memberId) && !isEvicted(memberId, status));
    }

    private static boolean isEvicted(int memberId, GroupStatus status) {
        return !status.view().memberIds().contains(memberId)
                && (status.members().stream().anyMatch(member -> member.member().id() == memberId)
                        || status.learners().stream()
                                .anyMatch(learner -> learner.learner().getId() == memberId));
    }

    private boolean hasApplied(int memberId, long seqno, GroupStatus status) {
        return confirmedSeqnoByMemberId.getOrDefault(memberId, 0L) >= seqno
                || status.listAllNodes().stream()
                        .anyMatch(member -> member.member().id() == memberId && member.appliedSeqno() >= seqno);
    }

    private void sendMessage(int memberId, byte type, long seqno) {
        group.send(
                memberId,
                Channel.APPLY_CONFIRMATIONS,
                ByteBuffer.allocate(1 + Long.BYTES).put(type).putLong(seqno).array());
    }
}
