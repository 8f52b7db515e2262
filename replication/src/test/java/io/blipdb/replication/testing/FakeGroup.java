package io.blipdb.replication.testing;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.group.BarrierCallback;
import io.blipdb.group.BroadcastFailure;
import io.blipdb.group.Channel;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.LogPin;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import io.blipdb.group.format.VoterSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** One member's view of a log that all members share. Tests control its connection and its primary state. */
public final class FakeGroup implements Group {
    /** The state that the members share. */
    public static final class Shared {
        final List<Entry> log = new ArrayList<>();
        final Map<Integer, FakeGroup> members = new TreeMap<>();
        long firstRetainedSeqno = 1;
        final Set<Integer> absentMemberIds = new HashSet<>();
        int sequencerId;
        boolean isOrdering = true;
        Function<byte[], List<byte[]>> messageFault = List::of;
    }

    record Entry(FakeGroup origin, byte[] payload, Object context) {}

    /** The context of an entry without a payload that changes the cluster version. */
    record VersionChange(int clusterVersion) {}

    /** Likewise for a new view. */
    record ViewChange(View view) {}

    private final Shared shared;
    private final int memberId;
    private int weight = 1;
    private final Random random;
    private final Executor network;
    private final Executor broadcasts;
    private GroupListener listener;
    private long deliveredSeqno;
    private long maxDeliveredSeqno = Long.MAX_VALUE;
    private boolean connected = true;
    private boolean primary = true;
    private boolean delivering = true;
    private boolean hiddenFromJoiners;
    private boolean awaitingFullCopy;
    private int rejectedBroadcastCount;
    private int pinCount;
    private int barrierCount;

    FakeGroup(Shared shared, int memberId, Scheduler scheduler) {
        this.shared = shared;
        this.memberId = memberId;
        this.random = scheduler.getRandom();
        this.network = scheduler.createExecutor(() -> connected);
        this.broadcasts = scheduler.createExecutor(() -> shared.isOrdering);
    }

    public void setWeight(int weight) {
        this.weight = weight;
    }

    /** While false, everything that the member sends or receives is delayed, as in a blip. */
    public void setConnected(boolean connected) {
        this.connected = connected;
    }

    /** While true, the member is not offered as a donor, as before its first heartbeat arrives. */
    public void setHiddenFromJoiners(boolean hiddenFromJoiners) {
        this.hiddenFromJoiners = hiddenFromJoiners;
    }

    /** While false, the member lags, but sends and receives direct messages. */
    public void setDelivering(boolean delivering) {
        this.delivering = delivering;
        network.execute(this::deliverEntries);
    }

    /** Withholds the entries that are ordered from now on. */
    public void limitDeliveryToCurrentLog() {
        maxDeliveredSeqno = shared.log.size();
    }

    public void removeDeliveryLimit() {
        maxDeliveredSeqno = Long.MAX_VALUE;
        network.execute(this::deliverEntries);
    }

    public void setPrimary(boolean primary) {
        this.primary = primary;
        listener.onPrimaryChanged(primary);
    }

    /** Answers the next {@code count} broadcasts with QUEUE_FULL. */
    public void rejectBroadcasts(int count) {
        rejectedBroadcastCount = count;
    }

    public void changeClusterVersion(int clusterVersion) {
        broadcast(new byte[0], new VersionChange(clusterVersion));
    }

    /** Orders a view with or without {@code otherId}. */
    public void setInView(int otherId, boolean isInView) {
        if (isInView) {
            shared.absentMemberIds.remove(otherId);
        } else {
            shared.absentMemberIds.add(otherId);
        }
        broadcast(new byte[0], new ViewChange(getStatus().view()));
    }

    public int getBarrierCount() {
        return barrierCount;
    }

    public int getPinCount() {
        return pinCount;
    }

    @Override
    public int getLocalMemberId() {
        return memberId;
    }

    @Override
    public void start(DeliveryPosition position, GroupListener listener) {
        this.listener = listener;
        shared.members.put(memberId, this);
        listener.onPrimaryChanged(true);
        installFullCopy(position);
    }

    @Override
    public void broadcast(byte[] payload, Object context) {
        network.execute(() -> {
            if (rejectedBroadcastCount-- > 0) {
                listener.onBroadcastFailed(context, BroadcastFailure.QUEUE_FULL);
            } else {
                Runnable append = () -> {
                    shared.log.add(new Entry(this, payload, context));
                    shared.members.values().forEach(member -> member.network.execute(member::deliverEntries));
                };
                (shared.isOrdering ? MoreExecutors.directExecutor() : broadcasts).execute(append);
            }
        });
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        barrierCount++;
        callback.onRoundStarting();
        network.execute(() -> callback.onBarrier(shared.log.size()));
    }

    @Override
    public void acknowledge(long seqno) {}

    @Override
    public void reportDurable(DeliveryPosition position) {}

    @Override
    public LogPin pinLog() {
        pinCount++;
        return () -> pinCount--;
    }

    @Override
    public void installFullCopy(DeliveryPosition position) {
        deliveredSeqno = position.seqno();
        awaitingFullCopy = false;
        network.execute(this::deliverEntries);
    }

    @Override
    public void send(int receiverId, Channel channel, byte[] payload) {
        network.execute(() -> {
            FakeGroup receiver = shared.members.get(receiverId);
            for (byte[] copy : shared.messageFault.apply(payload)) {
                receiver.network.execute(() -> receiver.listener.onDirectMessage(memberId, channel, copy));
            }
        });
    }

    @Override
    public CompletableFuture<Void> reconfigure(List<Member> members) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }

    @Override
    public CompletableFuture<Void> leave() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public GroupStatus getStatus() {
        List<GroupStatus.MemberStatus> members = shared.members.values().stream()
                .map(member -> new GroupStatus.MemberStatus(
                        new Member(member.memberId, "member", "", 1, "", member.weight),
                        true,
                        member.connected,
                        0,
                        member.deliveredSeqno,
                        VersionRange.SUPPORTED))
                .toList();
        VoterSet voters = VoterSet.createUnassigned(
                members.stream().map(GroupStatus.MemberStatus::member).toList());
        var view = new View(1, List.copyOf(Sets.difference(shared.members.keySet(), shared.absentMemberIds)));
        return new GroupStatus(
                1,
                VersionRange.SUPPORTED.newest(),
                primary,
                "",
                view,
                1,
                shared.sequencerId,
                shared.log.size(),
                0,
                0,
                false,
                members,
                List.of(),
                memberIds -> voters.isQuorum(voter -> memberIds.contains(voter.memberId())),
                List.of(),
                Set.of());
    }

    private void deliverEntries() {
        long endSeqno = Math.min(shared.log.size(), maxDeliveredSeqno);
        while (delivering && !awaitingFullCopy && deliveredSeqno < endSeqno) {
            if (deliveredSeqno + 1 < shared.firstRetainedSeqno) {
                awaitingFullCopy = true;
                listener.onFullCopyNeeded(shared.members.keySet().stream()
                        .filter(id -> id != memberId && !shared.members.get(id).hiddenFromJoiners)
                        .toList());
                return;
            }
            List<Delivery> deliveries = new ArrayList<>();
            do {
                Entry entry = shared.log.get((int) deliveredSeqno++);
                Object context = entry.origin().equals(this) ? entry.context() : null;
                deliveries.add(
                        switch (entry.context()) {
                            case VersionChange change ->
                                new Delivery.VersionChange(deliveredSeqno, change.clusterVersion());
                            case ViewChange change -> new Delivery.ViewChange(deliveredSeqno, change.view());
                            case null, default ->
                                new Delivery.Message(deliveredSeqno, entry.origin().memberId, entry.payload(), context);
                        });
            } while (deliveredSeqno < endSeqno && random.nextInt(4) > 0);
            listener.onDeliver(new DeliveryBatch(deliveries, new DeliveryPosition(deliveredSeqno, new byte[] {1})));
        }
    }
}
