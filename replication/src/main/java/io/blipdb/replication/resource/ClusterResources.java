package io.blipdb.replication.resource;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.Member;
import io.blipdb.replication.resource.WriteLimits.Limit;
import io.blipdb.storage.DiskSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link ResourceReport}s with the other members, and derives this node's {@link WriteLimits}. The limits
 * never affect a verdict, so members need not agree on them. One thread calls all methods but the getters and {@link #setWriteRefusal}.
 */
public final class ClusterResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterResources.class);

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A member whose last report is older than this counts as unreachable. */
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Assumed for a member that has been down since all the others started. */
    private static final long UNKNOWN_HEAP_BYTES = 768L << 20;

    private static final Limit NO_LIMIT = new Limit("this node", DiskSpace.UNLIMITED.freeBytes());

    private record MemberLimit(int memberId, Limit limit, ResourceReport report) {}

    private final Group group;
    private final Supplier<DiskSpace> localSpace;
    private final long localHeapBytes;
    private final Ticker ticker;
    private final Map<Integer, ResourceReport> reports = new HashMap<>();
    private final Map<Integer, Long> heapBytesByMember = new TreeMap<>();
    private final Map<Integer, Long> reportNanosByMember = new HashMap<>();
    private final SpaceAdmission additionAdmission;
    private final SpaceAdmission deletionAdmission;
    private final ReclamationTracker reclamation;
    private boolean isIsolated;

    /** Whether this member has returned from its isolation, and has not caught up yet. */
    private boolean isCatchingUp;

    private volatile boolean isLocalSpaceAwaited;
    private DiskSpace reportedSpace = DiskSpace.UNLIMITED;
    private long lastReportNanos;
    private volatile WriteLimits limits;
    private volatile @Nullable String writeRefusal;

    public ClusterResources(Group group, Supplier<DiskSpace> localSpace, long localHeapBytes, Ticker ticker) {
        this.group = group;
        this.localSpace = localSpace;
        this.localHeapBytes = localHeapBytes;
        this.ticker = ticker;
        additionAdmission =
                new SpaceAdmission(WriteLimits.DISK_COPY_COUNT, WriteLimits::createDiskFullError, NO_LIMIT, ticker);
        deletionAdmission =
                new SpaceAdmission(WriteLimits.DELETION_COPY_COUNT, WriteLimits::createDeletionError, NO_LIMIT, ticker);
        reclamation = new ReclamationTracker(ticker.read());
        lastReportNanos = ticker.read() - REPORT_INTERVAL_NANOS;
        heapBytesByMember.put(group.getLocalMemberId(), localHeapBytes);
        limits = new WriteLimits(NO_LIMIT, NO_LIMIT, new Limit("this node", localHeapBytes), 1, null);
    }

    public WriteLimits getLimits() {
        return limits;
    }

    public SpaceAdmission getAdditionAdmission() {
        return additionAdmission;
    }

    public SpaceAdmission getDeletionAdmission() {
        return deletionAdmission;
    }

    /** Returns whether this node must free disk space, for a waiting statement of any node or in order to return. */
    public boolean isLocalSpaceAwaited() {
        return isLocalSpaceAwaited;
    }

    /** Makes writes and deletions of rows fail with {@code message}, as on a full disk, until it is null again. */
    public void setWriteRefusal(@Nullable String message) {
        writeRefusal = message;
    }

    /** A node that receives a full copy holds two stores for a while, which is no reason to stop the cluster. */
    public void onTick(boolean isReceivingCopy) {
        DiskSpace space = localSpace.get();
        if (ticker.read() - lastReportNanos < REPORT_INTERVAL_NANOS
                && space.state() == reportedSpace.state()
                && Objects.equals(writeRefusal, limits.refusal())) {
            return;
        }
        logStateChange(space);
        lastReportNanos = ticker.read();
        reportedSpace = space;
        GroupStatus status = group.getStatus();
        var report = new ResourceReport(
                space.isFull() ? 0 : space.getHeadroomBytes(),
                !isReceivingCopy && space.storeBytes() >= space.volumeBytes() / 3,
                heapBytesByMember,
                space.getDeletionBytes(),
                new MemberDisk(
                        space.volumeBytes(),
                        space.storeBytes() + space.unflushedBytes(),
                        space.storeBytes() + space.freeBytes(),
                        status.primary() && !isIsolated,
                        reclamation.detectReclamation(space, isLocalSpaceAwaited, lastReportNanos),
                        additionAdmission.getAwaitedBytes(),
                        deletionAdmission.getAwaitedBytes()));
        recordReport(group.getLocalMemberId(), report);
        Map<Integer, ResourceReport> recentReports = getRecentReports(MAX_REPORT_AGE_NANOS);
        if (!Member.isLearnerId(group.getLocalMemberId())) {
            updateIsolation(createPolicy(group.getLocalMemberId(), report, status), space, isReceivingCopy);
        }
        isLocalSpaceAwaited = isIsolated
                || recentReports.values().stream()
                        .anyMatch(other -> other.disk().awaitedHeadroomBytes() > report.headroomBytes()
                                || other.disk().awaitedDeletionBytes() > report.deletionBytes());
        sendReport(report, status, recentReports);
        updateLimits();
    }

    /** A replica obeys the members' limits, and imposes none, so it reports only its waiting statements. */
    private void sendReport(ResourceReport report, GroupStatus status, Map<Integer, ResourceReport> recentReports) {
        if (Member.isLearnerId(group.getLocalMemberId())
                && report.disk().awaitedHeadroomBytes() + report.disk().awaitedDeletionBytes() == 0) {
            return;
        }
        byte[] payload = report.encode();
        for (MemberStatus node : status.listAllNodes()) {
            int nodeId = node.member().id();
            ResourceReport received = recentReports.get(nodeId);
            // An isolated member is unreachable, but exchanges reports.
            boolean mayBeIsolated = received != null && !received.disk().isPrimary();
            if (nodeId != group.getLocalMemberId() && (node.reachable() || isIsolated || mayBeIsolated)) {
                group.send(nodeId, Channel.RESOURCES, payload);
            }
        }
    }

    /** A member outside the primary component stays out during a blip of another, and returns just before an eviction. */
    private FullMemberPolicy createPolicy(int memberId, ResourceReport report, GroupStatus status) {
        long maxAgeNanos = report.disk().isPrimary()
                ? MAX_REPORT_AGE_NANOS
                : Math.max(MAX_REPORT_AGE_NANOS, group.getEvictionTimeout().toNanos() - MAX_REPORT_AGE_NANOS);
        return FullMemberPolicy.create(memberId, report, status, getRecentReports(maxAgeNanos));
    }

    private void updateIsolation(FullMemberPolicy policy, DiskSpace space, boolean isReceivingCopy) {
        isCatchingUp &= !group.getStatus().primary();
        if (isIsolated ? !policy.mayReturn(space) : isReceivingCopy || !policy.mustLeave(space, isCatchingUp)) {
            return;
        }
        isIsolated = !isIsolated;
        isCatchingUp = !isIsolated;
        group.setIsolated(isIsolated);
        if (isIsolated) {
            LOGGER.error(
                    "Leaving the cluster, because the data has outgrown this member's disk. Add disk space to rejoin");
        } else {
            LOGGER.info("Rejoining the cluster with {} MiB of free disk space", space.freeBytes() >> 20);
        }
    }

    private void recordReport(int senderId, ResourceReport report) {
        reports.put(senderId, report);
        reportNanosByMember.put(senderId, ticker.read());
    }

    private Map<Integer, ResourceReport> getRecentReports(long maxAgeNanos) {
        long nowNanos = ticker.read();
        return Maps.filterKeys(
                reports, memberId -> nowNanos - requireNonNull(reportNanosByMember.get(memberId)) < maxAgeNanos);
    }

    public void handleReport(int senderId, byte[] payload) {
        ResourceReport report = ResourceReport.decode(payload);
        recordReport(senderId, report);
        // A member's own word replaces what is known. Another's only fills in for a member that is down.
        report.heapBytesByMember()
                .forEach((memberId, heapBytes) -> heapBytesByMember.merge(
                        memberId, heapBytes, (known, reported) -> memberId == senderId ? reported : known));
        updateLimits();
    }

    private void updateLimits() {
        GroupStatus status = group.getStatus();
        Limit smallestHeap = status.listAllMembers().stream()
                .map(this::getHeapLimit)
                .min(Comparator.comparingLong(Limit::sizeBytes))
                .orElse(limits.heap());
        limits = new WriteLimits(
                findDiskLimit(status, ResourceReport::headroomBytes),
                findDiskLimit(status, ResourceReport::deletionBytes),
                smallestHeap,
                status.listAllMembers().size()
                        + (int) status.view().memberIds().stream()
                                .filter(Member::isLearnerId)
                                .count(),
                writeRefusal);
        additionAdmission.setLimit(limits.disk());
        deletionAdmission.setLimit(limits.deletions());
        deletionAdmission.setRefusal(limits.refusal());
    }

    private Limit getHeapLimit(MemberStatus status) {
        String name = status.member().name();
        Long heapBytes = heapBytesByMember.get(status.member().id());
        if (heapBytes != null) {
            return new Limit(name, heapBytes);
        }
        return new Limit(name + ", which is assumed until it is heard", Math.min(UNKNOWN_HEAP_BYTES, localHeapBytes));
    }

    /**
     * Returns the least {@code space} of the running members. It passes over a volume that other files have filled, as over
     * any failed disk, as long as the remaining voters are a quorum, and over the member that {@link FullMemberPolicy} gives up.
     */
    private Limit findDiskLimit(GroupStatus status, ToLongFunction<ResourceReport> space) {
        List<MemberLimit> disks = new ArrayList<>();
        Set<Integer> remainingIds = new HashSet<>();
        for (MemberStatus member : status.listAllMembers()) {
            int memberId = member.member().id();
            if (member.reachable() || status.view().memberIds().contains(memberId)) {
                remainingIds.add(memberId);
                ResourceReport report = reports.get(memberId);
                if (report != null) {
                    var limit = new Limit(
                            member.member().name(),
                            space.applyAsLong(report),
                            report.disk().isReclaiming() && status.primary());
                    disks.add(new MemberLimit(memberId, limit, report));
                }
            }
        }
        disks.sort(Comparator.comparingLong(disk -> disk.limit().sizeBytes()));
        for (MemberLimit disk : disks) {
            remainingIds.remove(disk.memberId());
            if (!status.quorumRule().test(remainingIds)
                    || (disk.report().isVolumeUsedByStore()
                            && !createPolicy(disk.memberId(), disk.report(), status)
                                    .isDiskIgnored())) {
                return disk.limit();
            }
        }
        return NO_LIMIT;
    }

    private void logStateChange(DiskSpace space) {
        long freeMebibytes = space.freeBytes() >> 20;
        if (space.isFull() && !reportedSpace.isFull()) {
            LOGGER.error(
                    "The disk is full: its free {} MiB are reserved for compaction and deletions. Delete data or add space",
                    freeMebibytes);
        } else if (!space.isFull() && reportedSpace.isFull()) {
            LOGGER.info("The disk has room for new data again, with {} MiB free", freeMebibytes);
        } else if (space.isLow() && !reportedSpace.isLow()) {
            LOGGER.warn(
                    "Disk space is low: {} MiB are free, and writes that add data fail with error 1114 after {} MiB more",
                    freeMebibytes,
                    space.getHeadroomBytes() >> 20);
        }
    }
}
