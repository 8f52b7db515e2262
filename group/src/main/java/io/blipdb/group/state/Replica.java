package io.blipdb.group.state;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.Member;
import io.blipdb.group.format.ClusterIds;
import io.blipdb.group.format.CommitHint;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Voter;
import io.blipdb.group.format.VoterHistory;
import io.blipdb.group.log.DiscardedFile;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The local log with its promise, commit position and membership. Every mutation goes through this class, and takes
 * effect at once; {@link Durability} says which ones may be reported to peers.
 */
public final class Replica {
    /** Steps are random, so that two starts from one volume snapshot get different generations. */
    private static final long MAX_GENERATION_STEP = 1L << 32;

    private final Log log;
    private final Durability durability;
    private final EventSink events;
    private final MembershipHistory history = new MembershipHistory();
    private Metadata metadata;
    private Role role = Role.STARTING;
    private LogPosition committed = LogPosition.ZERO;
    private long lastEpoch;
    private long promotionId;
    private @Nullable CommitHint writtenHint;
    /** Membership entries up to this seqno may be missing from the history, until a full copy covers it. */
    private long unscannedSeqno;

    /** The last entry that an earlier process may have delivered without leaving a record of that, or 0. */
    private long unwitnessedSeqno;

    /** By origin id. */
    private final @Nullable LogEntry[] lastFragments = new LogEntry[Member.NODE_ID_LIMIT];

    Replica(Log log, Metadata metadata, Durability durability, EventSink events) {
        this.events = events;
        this.log = log;
        this.metadata = metadata;
        this.durability = durability;
        this.lastEpoch = log.getEpoch(log.getLastSeqno());
    }

    /** Returns the log, for reading only. */
    public Log getLog() {
        return log;
    }

    public Durability getDurability() {
        return durability;
    }

    public long getClusterId() {
        return metadata.clusterId();
    }

    /** Returns whether this is a promoted standby that knows of no committed election; see {@link ClusterIds}. */
    public boolean hasProvisionalClusterId() {
        return ClusterIds.isProvisionalId(getClusterId(), promotionId)
                && history.getCommitted().isUnformed();
    }

    public long getIncarnation() {
        return metadata.incarnation();
    }

    public long getGeneration() {
        return metadata.generation();
    }

    /** See {@link Metadata#isRefilled}. */
    public boolean isRefilled() {
        return metadata.isRefilled();
    }

    public long getPromisedEpoch() {
        return metadata.promisedEpoch();
    }

    public Role getRole() {
        return role;
    }

    public LogPosition getLast() {
        return new LogPosition(lastEpoch, log.getLastSeqno());
    }

    public LogPosition getCommitted() {
        return committed;
    }

    /** Returns the newest membership in the log, committed or not. */
    public Membership getMembership() {
        return history.getLatest();
    }

    public long getMembershipSeqno() {
        return history.getLatestSeqno();
    }

    /** Returns whether every change of voters after the commit position obeys the {@link VoterHistory}. */
    boolean isGrowthLimited() {
        return history.isAlwaysTrue(Membership::isGrowthLimited);
    }

    /** Returns whether the newcomers of the log may get their votes regardless of the {@link VoterHistory}. */
    boolean isGrowthLimitWaived() {
        return !history.isAlwaysTrue(membership -> !membership.getVoterHistory().isWaived());
    }

    public boolean isMembershipCommitted() {
        return history.getLatestSeqno() <= committed.seqno();
    }

    /** Returns false if entries between the store and the log are lost, so that no quorum can be evaluated. */
    public boolean isMembershipKnown() {
        return history.getLatestSeqno() >= unscannedSeqno;
    }

    /** Returns the origin's last entry in the log, if this process has appended it. */
    public @Nullable LogEntry findLastFragment(int originId) {
        return lastFragments[originId];
    }

    public boolean containsPosition(LogPosition position) {
        long seqno = position.seqno();
        return seqno >= log.getFirstSeqno() - 1
                && seqno <= log.getLastSeqno()
                && log.getEpoch(seqno) == position.epoch();
    }

    /** Returns false while the disk may have been rolled back, which looks like an earlier crash. */
    public boolean isConfirmed() {
        return durability.isConfirmed(getIncarnation());
    }

    /** Returns whether the log is older than a promise and an acknowledgement that this incarnation has reported. */
    public boolean isOlderThan(long promisedEpoch, LogPosition acknowledged) {
        // A log only grows while its promised epoch stays the same.
        return promisedEpoch > getPromisedEpoch()
                || (acknowledged.epoch() >= getPromisedEpoch() && acknowledged.isAfter(getLast()));
    }

    public void confirmDisk() {
        durability.confirmIncarnation(getIncarnation());
    }

    public void changeRole(Role next) {
        checkState(role.canBecome(next), "illegal role transition from %s to %s", role, next);
        role = next;
    }

    /** Promises to acknowledge nothing more in epochs below {@code epoch}, which ends any role in them. */
    public void promiseEpoch(long epoch) {
        if (epoch > metadata.promisedEpoch()) {
            writeMetadata(metadata.clusterId(), metadata.incarnation(), epoch, metadata.generation());
            abandonClaim();
        }
    }

    public void assignClusterId(long clusterId) {
        writeMetadata(clusterId, metadata.incarnation(), metadata.promisedEpoch(), metadata.generation());
        history.repeatTranslation();
    }

    /** Gives up the vote of the current incarnation. The new one has reported nothing, so it is confirmed. */
    public void assignIncarnation(long incarnation) {
        boolean isRefilled = metadata.isRefilled() || (incarnation & Voter.COPIED_LOG_BIT) == 0;
        startIncarnation(metadata.clusterId(), metadata.memberId(), incarnation, isRefilled);
    }

    /** Takes a generation that exceeds {@code baseGeneration} by a step derived from {@code randomId}. */
    public void raiseGeneration(long baseGeneration, long randomId) {
        long generation = baseGeneration + 1 + randomId % MAX_GENERATION_STEP;
        writeMetadata(metadata.clusterId(), metadata.incarnation(), metadata.promisedEpoch(), generation);
    }

    public void appendEntry(LogEntry entry) {
        checkState(
                entry.epoch() >= lastEpoch && entry.epoch() <= metadata.promisedEpoch(),
                "entry %s has epoch %s, outside the last and the promised epoch",
                entry.seqno(),
                entry.epoch());
        log.append(entry);
        lastEpoch = entry.epoch();
        durability.markDirty();
        if (!Payloads.isFragment(entry.payload())) {
            history.onAppended(entry);
        } else {
            lastFragments[Payloads.getOriginId(entry.payload())] = entry;
        }
    }

    public void truncateAfter(long seqno) {
        checkState(
                seqno >= committed.seqno(),
                "refusing to truncate the log after seqno %s: seqno %s is committed",
                seqno,
                committed.seqno());
        saveUnwitnessedEntries(seqno + 1);
        log.truncateAfter(seqno);
        forgetFragmentsAfter(seqno);
        lastEpoch = log.getEpoch(seqno);
        history.truncateAfter(seqno);
        durability.markDirty();
    }

    /** Commits the local entries that are known to be at or before the committed {@code position}. */
    public void learnCommitted(LogPosition position) {
        if (containsPosition(position)) {
            commitThrough(position.seqno());
        } else if (position.epoch() == lastEpoch && position.seqno() > log.getLastSeqno()) {
            commitThrough(log.getLastSeqno());
        }
    }

    /** Records that the local entries through {@code seqno} are committed. */
    public void commitThrough(long seqno) {
        if (seqno <= committed.seqno()) {
            return;
        }
        committed = new LogPosition(log.getEpoch(seqno), seqno);
        history.onCommitted(seqno);
        if (metadata.clusterId() == Membership.NO_CLUSTER && getMembership().clusterId() != Membership.NO_CLUSTER) {
            assignClusterId(getMembership().clusterId());
        }
        replaceProvisionalClusterId();
    }

    /**
     * Aligns the log with a store that holds {@code point} durably. A store can be ahead of its own log, after a
     * full copy or because a quorum of other members committed entries that were not yet durable here.
     */
    public void alignWithStore(ResumePoint point) {
        LogPosition position = point.position();
        promiseEpoch(position.epoch());
        if (position.seqno() < log.getFirstSeqno() - 1 || containsPosition(position)) {
            history.replacePrefix(position.seqno(), point.decodeMembership());
        } else {
            if (position.seqno() <= committed.seqno()) {
                throw new DivergenceException("the store at %s conflicts with the log, which is committed through %s"
                        .formatted(position, committed));
            }
            restartLog(point);
        }
        commitThrough(Math.max(position.seqno(), log.getFirstSeqno() - 1));
    }

    /** Replaces the log by an empty one that continues after {@code point}. */
    void restartLog(ResumePoint point) {
        LogPosition position = point.position();
        saveUnwitnessedEntries(Math.max(committed.seqno() + 1, log.getFirstSeqno()));
        log.reset(position.seqno(), position.epoch());
        forgetFragmentsAfter(0);
        lastEpoch = position.epoch();
        history.resetTo(position.seqno(), point.decodeMembership());
        durability.markDirty();
    }

    /** Starts writing the commit position to the disk, unless it is unchanged. */
    public void writeCommitHint() {
        CommitHint hint = new CommitHint(getIncarnation(), committed);
        if (!hint.equals(writtenHint)) {
            writtenHint = hint;
            log.writeHint(hint.encode());
        }
    }

    /** Starts making all earlier mutations durable. */
    public void syncMutations() {
        durability.recordCommitted(committed);
        if (durability.isDirty()) {
            durability.startSync(metadata, getLast());
        }
    }

    /** Adds the membership entries found at start, in a scan that was complete only after {@code gapEndSeqno}. */
    void restoreHistory(List<LogEntry> membershipEntries, long gapEndSeqno) {
        membershipEntries.stream()
                .filter(entry ->
                        entry.seqno() > gapEndSeqno && containsPosition(new LogPosition(entry.epoch(), entry.seqno())))
                .forEach(history::onAppended);
        unscannedSeqno = gapEndSeqno;
    }

    /** Makes the memberships of other clusters count as the {@link Membership#createSuccessor} with {@code members}. */
    void succeedOtherClusters(List<Member> members, long configuredPromotionId) {
        promotionId = configuredPromotionId;
        history.setTranslator(membership -> membership.clusterId() == getClusterId()
                        || membership.clusterId() == Membership.NO_CLUSTER
                        || hasFinalClusterId(membership)
                ? membership
                : membership.createSuccessor(getClusterId(), members));
        replaceProvisionalClusterId();
    }

    /** The promotion has created the local incarnation, so no former cluster has it as a voter. */
    private boolean hasFinalClusterId(Membership membership) {
        return ClusterIds.isProvisionalId(getClusterId(), promotionId)
                && membership.clusterId() != getClusterId()
                && membership.isVoter(metadata.memberId(), getIncarnation());
    }

    private void replaceProvisionalClusterId() {
        if (hasFinalClusterId(history.getCommitted())) {
            assignClusterId(history.getCommitted().clusterId());
        }
    }

    /** Turns the log of a standby into that of a member of another cluster, in one write. */
    void adoptMemberIdentity(long clusterId, int memberId, long incarnation) {
        startIncarnation(clusterId, memberId, incarnation, false);
    }

    /** Makes the log the beginning of the cluster {@code clusterId}, on an operator's order. */
    void adoptForcedCluster(long clusterId) {
        writeMetadata(new Metadata(
                clusterId, metadata.memberId(), getIncarnation(), getPromisedEpoch(), getGeneration(), false));
    }

    /** Records that no witness says which of the entries after the commit position were committed. */
    void markTailUnwitnessed() {
        unwitnessedSeqno = log.getLastSeqno();
    }

    /** After a reboot, an unfinished tail looks like commits that rollbacks of the other holders have lost. */
    private void saveUnwitnessedEntries(long fromSeqno) {
        if (fromSeqno > unwitnessedSeqno) {
            return;
        }
        String fileName = new DiscardedFile(log.getEpoch(fromSeqno), fromSeqno).getName();
        log.saveEntries(fromSeqno, unwitnessedSeqno, fileName);
        events.emit(
                GroupEvent.Kind.WARNING,
                ("replacing seqnos %d to %d from before the reboot, and keeping them in log/%s; unless disks of other"
                                + " members were rolled back, no commit is lost and the file can be deleted; `blipdb node"
                                + " show-discarded` prints it")
                        .formatted(fromSeqno, unwitnessedSeqno, fileName));
        unwitnessedSeqno = fromSeqno - 1;
    }

    private void forgetFragmentsAfter(long seqno) {
        for (int originId = 0; originId < lastFragments.length; originId++) {
            LogEntry entry = lastFragments[originId];
            lastFragments[originId] = entry != null && entry.seqno() <= seqno ? entry : null;
        }
    }

    private void abandonClaim() {
        if (role.claimsEpoch()) {
            changeRole(Role.FOLLOWER);
        }
    }

    private void writeMetadata(long clusterId, long incarnation, long promisedEpoch, long generation) {
        writeMetadata(new Metadata(
                clusterId, metadata.memberId(), incarnation, promisedEpoch, generation, metadata.isRefilled()));
    }

    private void startIncarnation(long clusterId, int memberId, long incarnation, boolean isRefilled) {
        writeMetadata(new Metadata(
                clusterId, memberId, incarnation, getPromisedEpoch(), Metadata.FIRST_GENERATION, isRefilled));
        durability.announceIncarnation(incarnation);
        abandonClaim();
    }

    private void writeMetadata(Metadata newMetadata) {
        metadata = newMetadata;
        log.writeMetadata(metadata.encode());
        durability.markDirty();
    }
}
