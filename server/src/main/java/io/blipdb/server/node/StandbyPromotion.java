package io.blipdb.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.LearnerStatus;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.runtime.GroupRuntime;
import io.blipdb.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Makes a stopped standby a member of the cluster that all standbys found at their next start. */
public final class StandbyPromotion {
    /** Long enough to connect to another region. */
    private static final Duration PROBE_DURATION = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** The end of the local log, the store's seqno, and the standbys that it lists, in the order of their ids. */
    public record State(long clusterId, long lastSeqno, long storeSeqno, List<Learner> standbys) {}

    private StandbyPromotion() {}

    /** Runs the standby for a moment, in which it fetches what the members still offer. Throws if they have a quorum. */
    public static State inspectStandby(NodeConfig config) throws IOException {
        Learner local = config.learner();
        checkArgument(
                local != null && local.hasRole(LearnerRole.STANDBY),
                "%s is %s, and only a standby can be promoted",
                config.local().name(),
                local != null ? "a replica" : config.promotionId() != 0 ? "promoted already" : "a member");
        OfflineRecovery.checkUser(config);
        try (DataLayers layers = new DataLayers(config)) {
            new DivergenceMarker(config.dataDirectory()).checkAbsent();
            GroupRuntime runtime = layers.openGroup(StartMode.JOIN, _ -> {});
            var _ = layers.startReplica(runtime);
            for (Stopwatch stopwatch = Stopwatch.createStarted();
                    stopwatch.elapsed().compareTo(PROBE_DURATION) < 0; ) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                checkPrimaryStopped(runtime.getGroup().getStatus());
            }
            GroupStatus status = runtime.getGroup().getStatus();
            CompletableFuture<Long> lastSeqno = runtime.readLastSeqno();
            CompletableFuture.anyOf(layers.getFailure(), lastSeqno).join();
            return new State(
                    status.clusterId(),
                    lastSeqno.join(),
                    status.appliedSeqno(),
                    status.learners().stream()
                            .map(LearnerStatus::learner)
                            .filter(learner -> learner.hasRole(LearnerRole.STANDBY))
                            .toList());
        }
    }

    private static void checkPrimaryStopped(GroupStatus status) {
        List<Member> running = status.members().stream()
                .filter(GroupStatus.MemberStatus::reachable)
                .map(GroupStatus.MemberStatus::member)
                .toList();
        checkArgument(
                !status.quorumRule().test(running.stream().map(Member::id).collect(Collectors.toSet())),
                "nothing was changed, because the members %s are running and have a quorum; stop them first",
                running.stream().map(Member::name).toList());
    }
}
