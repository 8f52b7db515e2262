package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HolderMonitorTest {
    private static final int MEMBER_ID = 0;
    private static final int REPLICA_ID = Member.ID_LIMIT;
    private static final long TICK_NANOS = MILLISECONDS.toNanos(15);
    private static final GroupStatus STATUS = new GroupStatus(
            1,
            VersionRange.CURRENT_VERSION,
            true,
            "",
            new View(1, List.of(MEMBER_ID, REPLICA_ID)),
            1,
            MEMBER_ID,
            0,
            0,
            0,
            false,
            List.of(),
            List.of(),
            _ -> true,
            List.of(),
            Set.of());

    /** Both nodes apply one entry in each tick. The replica's heartbeats take twice the timeout to reach the member. */
    @Test
    void replicaDoesNotSuspectItselfForItsForwardedHeartbeat() {
        Queue<byte[]> memberPayloads = new ArrayDeque<>();
        Queue<byte[]> replicaPayloads = new ArrayDeque<>();
        HolderMonitor member = createMonitor(MEMBER_ID, memberPayloads);
        HolderMonitor replica = createMonitor(REPLICA_ID, replicaPayloads);
        long nowNanos = 0;
        for (long seqno = 1; seqno <= 100; seqno++) {
            nowNanos += TICK_NANOS;
            for (HolderMonitor monitor : List.of(member, replica)) {
                monitor.recordProgress(nowNanos, seqno, true);
                monitor.sendHeartbeats(nowNanos, seqno, true);
            }
            if (replicaPayloads.size() * TICK_NANOS > 2 * HolderMonitor.TIMEOUT_NANOS) {
                member.handleHeartbeat(REPLICA_ID, replicaPayloads.remove(), nowNanos);
            }
            if (!memberPayloads.isEmpty()) {
                replica.handleHeartbeat(MEMBER_ID, memberPayloads.remove(), nowNanos);
            }
        }

        assertThat(member.suspectsMember(nowNanos)).as("the member's suspicion").isTrue();
        assertThat(replica.suspectsMember(nowNanos))
                .as("the replica's suspicion")
                .isFalse();
        nowNanos += HolderMonitor.TIMEOUT_NANOS;
        assertThat(replica.suspectsMember(nowNanos))
                .as("the replica's suspicion of a silent member")
                .isTrue();
    }

    private static HolderMonitor createMonitor(int nodeId, Queue<byte[]> sentPayloads) {
        Group group = Reflection.newProxy(Group.class, (_, method, arguments) -> switch (method.getName()) {
            case "getLocalMemberId" -> nodeId;
            case "getStatus" -> STATUS;
            case "send" -> sentPayloads.add((byte[]) arguments[2]);
            default -> throw new UnsupportedOperationException(method.getName());
        });
        return new HolderMonitor(group, new TakeoverTimer(Duration.ofSeconds(10), 0), 0);
    }
}
