package io.blipdb.replication.fullcopy;

import com.google.common.collect.Comparators;
import io.blipdb.group.GroupStatus.MemberStatus;
import java.time.Duration;
import java.util.List;

/**
 * How long a joiner waits for a donor that makes no progress. Another donor has other files, so a change discards what
 * was received. Waiting for about as long as it takes to receive that again at most doubles the better choice's cost.
 */
final class DonorTimeout {
    private static final long ASSUMED_BYTES_PER_SECOND = 64 << 20;
    private static final long NEGLIGIBLE_BYTES = 256 << 20;
    private static final int OUTAGE_DIVISOR = 4;
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration BLIP_TIMEOUT = Duration.ofSeconds(12);

    /** Covers the reboot of a machine. */
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

    private DonorTimeout() {}

    static Duration computeTimeout(List<MemberStatus> members, int donorId, long receivedBytes) {
        if (receivedBytes <= NEGLIGIBLE_BYTES) {
            // A joiner's outdated list of members may lack the donor, which says nothing about its reachability.
            boolean isDonorUnreachable =
                    members.stream().anyMatch(member -> member.member().id() == donorId && !member.reachable());
            return isDonorUnreachable ? MIN_TIMEOUT : BLIP_TIMEOUT;
        }
        // Without a majority of other members, the whole cluster may be waiting for the joiner.
        long otherReachableCount =
                members.stream().filter(MemberStatus::reachable).count() - 1;
        int divisor = 2 * otherReachableCount > members.size() ? 1 : OUTAGE_DIVISOR;
        Duration timeout = Duration.ofSeconds(receivedBytes / ASSUMED_BYTES_PER_SECOND / divisor);
        return Comparators.min(Comparators.max(timeout, BLIP_TIMEOUT), MAX_TIMEOUT);
    }
}
