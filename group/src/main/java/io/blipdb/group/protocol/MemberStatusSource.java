package io.blipdb.group.protocol;

import io.blipdb.group.format.LearnerMessage.LearnerProgress;
import io.blipdb.group.format.Membership;
import io.blipdb.group.state.LearnerPeer;
import java.util.List;

/** The part of the status that a member knows at first hand. */
record MemberStatusSource(Components components) implements StatusPublisher.Source {
    @Override
    public boolean isPrimary() {
        return components.primaryTracker.isPrimary();
    }

    @Override
    public String describeObstacle() {
        return new WaitingReasons(components).describeObstacle();
    }

    @Override
    public Membership getMembership() {
        return components.context.replica().getMembership();
    }

    @Override
    public long findCommittedSeqno() {
        return components.context.peers().findHighestCommittedSeqno();
    }

    @Override
    public List<LearnerProgress> listLearnerProgress() {
        return components.context.learners().getAll().stream()
                .map(LearnerPeer::getProgress)
                .toList();
    }
}
