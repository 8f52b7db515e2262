package io.blipdb.group.membership;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.RollbackEvidence;
import io.blipdb.group.format.RollbackEvidence.DiskGeneration;
import io.blipdb.group.format.Voter;
import io.blipdb.group.log.Log;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Computes the {@link RollbackEvidence} of the next view. A member that starts without a witness is confirmed only by
 * a view with its new session, so whoever holds that view knows its new generation.
 */
final class EvidencePlanner {
    private final NodeContext context;

    EvidencePlanner(NodeContext context) {
        this.context = context;
    }

    /** The sequencer must have committed an entry of its epoch, so that all epoch starts in its log are committed. */
    RollbackEvidence planEvidence(Membership membership) {
        return new RollbackEvidence(
                planGenerations(membership),
                planEpochStarts(membership.evidence()),
                membership.getVoterHistory(),
                membership.evidence().supersededMask());
    }

    private List<DiskGeneration> planGenerations(Membership membership) {
        List<DiskGeneration> generations = new ArrayList<>();
        for (Voter voter : membership.voterSets().getLast().voters()) {
            long generation = membership.evidence().getGeneration(voter.memberId(), voter.incarnation());
            Peer peer = context.peers().getPeer(voter.memberId());
            if (peer.getIncarnation() == voter.incarnation()) {
                generation = Math.max(generation, context.peers().getGeneration(peer));
            }
            if (generation > Metadata.FIRST_GENERATION) {
                generations.add(new DiskGeneration(voter.memberId(), voter.incarnation(), generation));
            }
        }
        return generations;
    }

    private List<LogPosition> planEpochStarts(RollbackEvidence evidence) {
        Log log = context.replica().getLog();
        TreeMap<Long, LogPosition> startsByEpoch = new TreeMap<>();
        evidence.epochStarts().forEach(start -> startsByEpoch.put(start.epoch(), start));
        long seqno = log.getLastSeqno();
        while (seqno >= log.getFirstSeqno()) {
            long startSeqno = log.getEpochStartSeqno(seqno);
            // No commit of the cluster precedes its first entry.
            if (startSeqno > 1) {
                startsByEpoch.putIfAbsent(log.getEpoch(seqno), new LogPosition(log.getEpoch(seqno), startSeqno));
            }
            seqno = startSeqno - 1;
        }
        return startsByEpoch.values().stream()
                .skip(Math.max(0, startsByEpoch.size() - RollbackEvidence.MAX_EPOCH_COUNT))
                .toList();
    }
}
