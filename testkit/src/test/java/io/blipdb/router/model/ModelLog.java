package io.blipdb.router.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Orders the requests of all nodes in rounds. Each node applies every commit before it continues a later request. */
final class ModelLog {
    private static final long ROUND_INTERVAL_NANOS = 2_000_000;
    private static final long ROUND_TRIP_NANOS = 2_000_000;
    private static final long APPLY_NANOS = 12_000;

    /** A replica's round contains one of its upstream, and two more messages through that member's threads. */
    private record Replica(Member follower, Member upstream) {
        private static final int UPSTREAM_WAKE_UP_COUNT = 4;

        long drawDetourNanos() {
            return ROUND_INTERVAL_NANOS
                    + ROUND_TRIP_NANOS
                    + follower.host.drawWakeUpNanos()
                    + LongStream.generate(upstream.host::drawWakeUpNanos)
                            .limit(UPSTREAM_WAKE_UP_COUNT)
                            .sum();
        }
    }

    private final VirtualClock clock;
    private final List<Member> members = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();
    private final int scale;
    private long commitCount;
    private long stallEndNanos;

    ModelLog(VirtualClock clock, int scale) {
        this.scale = scale;
        this.clock = clock;
        clock.repeatAction(() -> ROUND_INTERVAL_NANOS, this::startRound);
    }

    Member addMember(ModelHost host) {
        members.add(new Member(host));
        return members.getLast();
    }

    Member addReplica(ModelHost host) {
        replicas.add(new Replica(new Member(host), members.get(replicas.size() % members.size())));
        return replicas.getLast().follower();
    }

    /** Stands for the handover after a fault of the sequencer. */
    void stallFor(long durationNanos) {
        stallEndNanos = clock.read() + durationNanos;
    }

    private void startRound() {
        List<Member> connected = members.stream().filter(Member::isConnected).toList();
        if (clock.read() >= stallEndNanos && connected.size() > members.size() / 2) {
            long[] answerNanos = connected.stream()
                    .mapToLong(member -> member.host.drawWakeUpNanos() + member.host.drawWakeUpNanos())
                    .sorted()
                    .toArray();
            long quorumNanos = ROUND_TRIP_NANOS + answerNanos[members.size() / 2];
            connected.forEach(member -> member.startRound(quorumNanos));
            replicas.stream()
                    .filter(replica -> replica.follower().isConnected() && connected.contains(replica.upstream()))
                    .forEach(replica -> replica.follower().startRound(quorumNanos + replica.drawDetourNanos()));
        }
    }

    /** One node's connection to the log, and its apply thread. */
    final class Member {
        private final ModelHost host;
        private final ModelHost.BatchThread applyThread;
        private List<Runnable> continuations = new ArrayList<>();
        private long unorderedCommitCount;
        private long receivedCommitCount;
        private long deliveryNanos;
        private long isolationEndNanos;

        private Member(ModelHost host) {
            this.host = host;
            applyThread = host.new BatchThread();
        }

        void isolateFor(long durationNanos) {
            isolationEndNanos = clock.read() + durationNanos;
        }

        void awaitRound(boolean isCommit, Runnable continuation) {
            unorderedCommitCount += isCommit ? 1 : 0;
            continuations.add(continuation);
        }

        private boolean isConnected() {
            return !host.isPaused() && clock.read() >= isolationEndNanos;
        }

        private void startRound(long quorumNanos) {
            commitCount += unorderedCommitCount;
            unorderedCommitCount = 0;
            long workNanos = scale * APPLY_NANOS * (commitCount - receivedCommitCount);
            receivedCommitCount = commitCount;
            List<Runnable> round = continuations;
            continuations = new ArrayList<>();
            deliveryNanos = Math.max(deliveryNanos, clock.read() + quorumNanos + host.drawWakeUpNanos());
            clock.scheduleAction(
                    deliveryNanos - clock.read(),
                    () -> applyThread.addTask(workNanos, () -> round.forEach(Runnable::run)));
        }
    }
}
