package io.blipdb.replication.node;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.BarrierCallback;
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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A group of one member without a log. It delivers each broadcast at once. */
final class LoopbackGroup implements Group {
    private static final Member MEMBER = new Member(0, "standalone", "localhost", 1, "", 1);
    private static final View VIEW = new View(1, List.of(MEMBER.id()));

    private volatile @Nullable GroupListener listener;
    private final AtomicLong lastSeqno = new AtomicLong();

    @Override
    public int getLocalMemberId() {
        return MEMBER.id();
    }

    @Override
    public synchronized void start(DeliveryPosition position, GroupListener listener) {
        this.listener = listener;
        deliver(new Delivery.ViewChange(lastSeqno.addAndGet(position.seqno() + 1), VIEW));
        listener.onPrimaryChanged(true);
    }

    @Override
    public synchronized void broadcast(byte[] payload, Object context) {
        deliver(new Delivery.Message(lastSeqno.incrementAndGet(), MEMBER.id(), payload, context));
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        callback.onRoundStarting();
        callback.onBarrier(lastSeqno.get());
    }

    @Override
    public void acknowledge(long seqno) {}

    @Override
    public void reportDurable(DeliveryPosition position) {}

    @Override
    public LogPin pinLog() {
        return () -> {};
    }

    @Override
    public void installFullCopy(DeliveryPosition position) {
        throw new IllegalStateException("A standalone group never asks for a full copy");
    }

    @Override
    public void send(int memberId, Channel channel, byte[] payload) {
        requireNonNull(listener).onDirectMessage(MEMBER.id(), channel, payload);
    }

    @Override
    public CompletableFuture<Void> reconfigure(List<Member> members) {
        return CompletableFuture.failedFuture(new IllegalStateException("A standalone group has exactly one member"));
    }

    @Override
    public CompletableFuture<Void> leave() {
        return CompletableFuture.allOf();
    }

    @Override
    public GroupStatus getStatus() {
        long seqno = lastSeqno.get();
        var memberStatus = new GroupStatus.MemberStatus(MEMBER, true, true, seqno, seqno, VersionRange.SUPPORTED);
        return new GroupStatus(
                1,
                VersionRange.SUPPORTED.newest(),
                true,
                "",
                VIEW,
                1,
                MEMBER.id(),
                seqno,
                seqno,
                0,
                false,
                List.of(memberStatus),
                List.of(),
                memberIds -> memberIds.contains(MEMBER.id()),
                List.of(),
                Set.of());
    }

    private void deliver(Delivery delivery) {
        var position = new DeliveryPosition(delivery.seqno(), new byte[0]);
        requireNonNull(listener).onDeliver(new DeliveryBatch(List.of(delivery), position));
    }
}
