package io.blipdb.group.state;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.format.ClusterIds;
import io.blipdb.group.format.CommitHint;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Voter;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.LogRecovery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Builds the {@link Replica} at start from what the log and the store hold. */
final class ReplicaLoader {
    private static final int SCAN_BYTES = 4 << 20;

    private final GroupConfig config;
    private final Log log;
    private final Witness witness;
    private final LongSupplier idGenerator;
    private final EventSink events;

    ReplicaLoader(GroupConfig config, Log log, Witness witness, LongSupplier idGenerator, EventSink events) {
        this.witness = witness;
        this.config = config;
        this.log = log;
        this.idGenerator = idGenerator;
        this.events = events;
    }

    /** {@code storeSeqno} is after {@code point} if the store was flushed between the fragments of a message. */
    Replica loadReplica(ResumePoint point, long storeSeqno, ProtocolClock clock) {
        Metadata metadata = readMetadata();
        List<LogEntry> membershipEntries =
                scanMembershipEntries(point.position().seqno() + 1);
        checkSameCluster(metadata, point);
        Replica replica = new Replica(
                log,
                metadata,
                new Durability(log, witness, clock, config.bufferLimits().getUnsyncedBytes()),
                events);
        Witness.State witnessed = findWitnessedState(metadata.incarnation());
        // A new incarnation is the first mutation, because any durable metadata clears the log's verdict.
        verifyDisk(replica, witnessed);
        replica.promiseEpoch(replica.getLast().epoch());
        replica.alignWithStore(point);
        if (log.getLastSeqno() < storeSeqno && isSoleOrigin(metadata)) {
            // The log will be padded, so a joiner must copy the store instead of replaying it.
            replica.restartLog(point);
        }
        replica.restoreHistory(membershipEntries, log.getFirstSeqno() - 1);
        CommitHint hint = CommitHint.decode(log.getRecoveredHint());
        if (hint.incarnation() == metadata.incarnation()) {
            replica.learnCommitted(hint.committed());
        }
        if (witnessed != null) {
            replica.learnCommitted(witnessed.committed());
        }
        if (witnessed == null || witnessed.confirmedGeneration() == 0) {
            replica.markTailUnwitnessed();
        }
        if (Member.isLearnerId(metadata.memberId())) {
            // A learner receives only committed entries.
            replica.commitThrough(log.getLastSeqno());
        }
        if (config.promotionId() != 0 && config.startMode() != StartMode.FORCE_NEW_CLUSTER) {
            promoteStandby(replica, metadata, storeSeqno);
        }
        if (config.startMode() == StartMode.FORCE_NEW_CLUSTER) {
            forceNewCluster(replica, storeSeqno);
        }
        checkNotForeignSingleMember(replica.getMembership(), replica.getIncarnation());
        return replica;
    }

    /** Returns whether this start makes the local data the origin of a new cluster, without any other log. */
    private boolean isSoleOrigin(Metadata metadata) {
        return config.startMode() == StartMode.FORCE_NEW_CLUSTER
                || (config.promotionId() != 0
                        && Member.isLearnerId(metadata.memberId())
                        && config.members().size() == 1);
    }

    private Witness.@Nullable State findWitnessedState(long incarnation) {
        Witness.State state = witness.readState();
        if (state == null || incarnation == 0) {
            return null;
        }
        if (state.nextIncarnation() == incarnation) {
            return new Witness.State(incarnation, Metadata.FIRST_GENERATION, 0, LogPosition.ZERO, LogPosition.ZERO, 0);
        }
        return state.incarnation() == incarnation ? state : null;
    }

    /** Takes a new incarnation unless the disk may hold all that it reported, and confirms it if it provably does. */
    private void verifyDisk(Replica replica, Witness.@Nullable State witnessed) {
        LogRecovery recovery = log.getRecovery();
        boolean rolledBack =
                witnessed != null && replica.isOlderThan(witnessed.promisedEpoch(), witnessed.acknowledged());
        if (recovery.verdict() == LogRecovery.Verdict.INTACT && !rolledBack) {
            if (witnessed != null && witnessed.confirmedGeneration() == replica.getGeneration()) {
                replica.confirmDisk();
            } else {
                replica.raiseGeneration(replica.getGeneration(), idGenerator.getAsLong());
            }
            return;
        }
        boolean mayBeCurrent = recovery.verdict() == LogRecovery.Verdict.RESTORED_COPY && !rolledBack;
        replica.assignIncarnation(idGenerator.getAsLong() | (mayBeCurrent ? Voter.COPIED_LOG_BIT : 0));
        if (recovery.verdict() != LogRecovery.Verdict.EMPTY) {
            String cause = recovery.verdict() == LogRecovery.Verdict.INTACT
                    ? "the disk was rolled back: the log ends at seqno %d, and is older than the witness"
                            .formatted(log.getLastSeqno())
                    : "the log is %s (%s)".formatted(recovery.verdict(), recovery.detail());
            events.emit(GroupEvent.Kind.WARNING, cause + "; this member votes again once it has caught up");
        }
    }

    private Metadata readMetadata() {
        Metadata metadata = Metadata.decode(log.getRecovery().metadata(), config.localId());
        checkState(
                metadata.memberId() == config.localId()
                        || (config.promotionId() != 0 && Member.isLearnerId(metadata.memberId())),
                "the data directory belongs to member id %s, but this member has id %s",
                metadata.memberId(),
                config.localId());
        return metadata;
    }

    private List<LogEntry> scanMembershipEntries(long fromSeqno) {
        List<LogEntry> found = new ArrayList<>();
        long seqno = Math.max(fromSeqno, log.getFirstSeqno());
        while (seqno <= log.getLastSeqno()) {
            List<LogEntry> entries = log.readBlocking(seqno, SCAN_BYTES);
            entries.stream()
                    .filter(entry -> Payloads.isMembership(entry.payload()))
                    .forEach(found::add);
            seqno = Math.max(seqno + entries.size(), log.getFirstSeqno());
        }
        return found;
    }

    private static void checkSameCluster(Metadata metadata, ResumePoint point) {
        long storeClusterId = point.decodeMembership().clusterId();
        checkState(
                storeClusterId == Membership.NO_CLUSTER
                        || metadata.clusterId() == Membership.NO_CLUSTER
                        || ClusterIds.haveSameLineage(storeClusterId, metadata.clusterId()),
                "the store belongs to cluster %s, but the log belongs to cluster %s",
                Long.toHexString(storeClusterId),
                Long.toHexString(metadata.clusterId()));
    }

    /**
     * Such a directory needs no peer for a quorum, so it would serve its data whatever cluster the peers belong to. A
     * restored copy has no vote, and waits for them.
     */
    private void checkNotForeignSingleMember(Membership membership, long incarnation) {
        boolean wasAlwaysAlone = membership.configurationVersion() == 0
                && membership.members().size() == 1
                && membership.isVoter(config.localId(), incarnation);
        checkState(
                !wasAlwaysAlone || config.members().size() == 1,
                "the data directory belongs to cluster %s, which has one member, but the configuration lists %s;"
                        + " move the directory away, or list only this member and then add the others",
                Long.toHexString(membership.clusterId()),
                config.members().size());
    }

    /**
     * The standbys' logs are prefixes of one another. Under voters without incarnations only a unanimous election can follow,
     * whose winner copies the longest. All derive the same provisional cluster id, so they need no agreement beforehand. A standby that
     * takes no part in that election may have later entries of the former cluster, which must never look better than the new ones.
     */
    private void promoteStandby(Replica replica, Metadata recovered, long storeSeqno) {
        if (Member.isLearnerId(recovered.memberId())) {
            checkState(
                    log.getLastSeqno() >= storeSeqno || isSoleOrigin(recovered),
                    "the log of this standby ends at seqno %s, before its store at seqno %s; empty its data directory only if the log"
                            + " of another standby reaches that; otherwise delete the other [[member]] tables here, and add those machines later",
                    log.getLastSeqno(),
                    storeSeqno);
            replica.promiseEpoch(Epochs.addPromotionOffset(replica.getPromisedEpoch()));
            padLog(replica, storeSeqno);
            long oldId = replica.getClusterId();
            long clusterId = ClusterIds.createProvisionalId(oldId, config.promotionId());
            replica.adoptMemberIdentity(
                    oldId == Membership.NO_CLUSTER ? oldId : clusterId, config.localId(), idGenerator.getAsLong());
            events.emit(
                    GroupEvent.Kind.WARNING,
                    "promoted from a standby of cluster %x, whose log ends here at seqno %d; the longest log of all standbys continues under a new cluster id"
                            .formatted(oldId, log.getLastSeqno()));
        }
        replica.succeedOtherClusters(config.members(), config.promotionId());
    }

    private void forceNewCluster(Replica replica, long storeSeqno) {
        long clusterId = ClusterIds.createSuccessorId(replica.getMembership().clusterId(), idGenerator.getAsLong());
        long seqno = Math.max(log.getLastSeqno(), storeSeqno);
        Membership unformed = replica.getMembership().createSuccessor(clusterId, config.members());
        replica.promiseEpoch(Epochs.createNext(replica.getPromisedEpoch(), config.localId()));
        // The id changes first, so that a crash in between cannot leak the entry into the old cluster.
        replica.adoptForcedCluster(clusterId);
        replica.confirmDisk();
        padLog(replica, storeSeqno);
        replica.appendEntry(new LogEntry(seqno + 1, replica.getPromisedEpoch(), MembershipCodec.encode(unformed)));
        events.emit(
                GroupEvent.Kind.WARNING,
                "forced the new cluster %x; anything that the old cluster committed after seqno %d is lost"
                        .formatted(clusterId, seqno));
    }

    /** No entry up to the store's seqno is delivered, so the new cluster's entries must follow it. */
    private void padLog(Replica replica, long storeSeqno) {
        while (log.getLastSeqno() < storeSeqno) {
            replica.appendEntry(
                    new LogEntry(log.getLastSeqno() + 1, replica.getPromisedEpoch(), Payloads.createEpochStart()));
        }
    }
}
