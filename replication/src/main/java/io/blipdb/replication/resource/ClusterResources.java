package io.blipdb.replication.resource;

import com.google.common.base.Ticker;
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

    /** Assumed for a member that has been down since all the others started. */
    private static final long UNKNOWN_HEAP_BYTES = 768L << 20;

    private static final Limit NO_LIMIT = new Limit("this node", DiskSpace.UNLIMITED.freeBytes());

    private record MemberDisk(int memberId, Limit limit, boolean isVolumeUsedByStore) {}

    private final Group group;
    private final Supplier<DiskSpace> localSpace;
    private final long localHeapBytes;
    private final Ticker ticker;
    private final Map<Integer, ResourceReport> reports = new HashMap<>();
    private final Map<Integer, Long> heapBytesByMember = new TreeMap<>();
    private final DeletionAdmission deletionAdmission;
    private DiskSpace reportedSpace = DiskSpace.UNLIMITED;
    private long lastReportNanos;
    private volatile WriteLimits limits;
    private volatile @Nullable String writeRefusal;

    public ClusterResources(Group group, Supplier<DiskSpace> localSpace, long localHeapBytes, Ticker ticker) {
        this.group = group;
        this.localSpace = localSpace;
        this.localHeapBytes = localHeapBytes;
        this.ticker = ticker;
        deletionAdmission = new DeletionAdmission(NO_LIMIT, ticker);
        lastReportNanos = ticker.read() - REPORT_INTERVAL_NANOS;
        heapBytesByMember.put(group.getLocalMemberId(), localHeapBytes);
        limits = new WriteLimits(NO_LIMIT, new Limit("this node", localHeapBytes), 1, null);
    }

    public WriteLimits getLimits() {
        return limits;
    }

    public DeletionAdmission getDeletionAdmission() {
        return deletionAdmission;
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
        var report = new ResourceReport(
                space.isFull() ? 0 : space.getHeadroomBytes(),
                !isReceivingCopy && space.storeBytes() >= space.volumeBytes() / 3,
                heapBytesByMember,
                space.getDeletionBytes());
        reports.put(group.getLocalMemberId(), report);
        byte[] payload = report.encode();
        // A replica obeys the members' limits, and imposes none.
        for (MemberStatus status : group.getStatus().listAllNodes()) {
            if (status.member().id() != group.getLocalMemberId()
                    && status.reachable()
                    && !Member.isLearnerId(group.getLocalMemberId())) {
                group.send(status.member().id(), Channel.RESOURCES, payload);
            }
        }
        updateLimits();
    }

    public void handleReport(int senderId, byte[] payload) {
        ResourceReport report = ResourceReport.decode(payload);
        reports.put(senderId, report);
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
                smallestHeap,
                status.listAllMembers().size()
                        + (int) status.view().memberIds().stream()
                                .filter(Member::isLearnerId)
                                .count(),
                writeRefusal);
        deletionAdmission.setLimit(findDiskLimit(status, ResourceReport::deletionBytes));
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
     * any failed disk, as long as the remaining voters are a quorum.
     */
    private Limit findDiskLimit(GroupStatus status, ToLongFunction<ResourceReport> space) {
        List<MemberDisk> disks = new ArrayList<>();
        Set<Integer> remainingIds = new HashSet<>();
        for (MemberStatus member : status.listAllMembers()) {
            int memberId = member.member().id();
            if (member.reachable() || status.view().memberIds().contains(memberId)) {
                remainingIds.add(memberId);
                ResourceReport report = reports.get(memberId);
                if (report != null) {
                    var limit = new Limit(member.member().name(), space.applyAsLong(report));
                    disks.add(new MemberDisk(memberId, limit, report.isVolumeUsedByStore()));
                }
            }
        }
        disks.sort(Comparator.comparingLong(disk -> disk.limit().sizeBytes()));
        for (MemberDisk disk : disks) {
            remainingIds.remove(disk.memberId());
            if (disk.isVolumeUsedByStore() || !status.quorumRule().test(remainingIds)) {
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
