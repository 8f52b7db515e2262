package io.blipdb.testkit.simulation.cluster;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.Channel;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupListener;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.LogPin;
import io.blipdb.group.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A base for decorators of a {@link Group}. */
public class ForwardingGroup implements Group {
    private final Group delegate;

    protected ForwardingGroup(Group delegate) {
        this.delegate = delegate;
    }

    @Override
    public int getLocalMemberId() {
        return delegate.getLocalMemberId();
    }

    @Override
    public Duration getEvictionTimeout() {
        return delegate.getEvictionTimeout();
    }

    @Override
    public void start(DeliveryPosition position, GroupListener listener) {
        delegate.start(position, listener);
    }

    @Override
    public void broadcast(byte[] payload, Object context) {
        delegate.broadcast(payload, context);
    }

    @Override
    public void broadcastInBackground(byte[] payload, Object context) {
        delegate.broadcastInBackground(payload, context);
    }

    @Override
    public void broadcastWithTrailer(byte[] payload, CompletableFuture<byte[]> trailer, Object context) {
        delegate.broadcastWithTrailer(payload, trailer, context);
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        delegate.requestBarrier(callback);
    }

    @Override
    public void acknowledge(long seqno) {
        delegate.acknowledge(seqno);
    }

    @Override
    public void reportDurable(DeliveryPosition position) {
        delegate.reportDurable(position);
    }

    @Override
    public LogPin pinLog() {
        return delegate.pinLog();
    }

    @Override
    public void installFullCopy(DeliveryPosition position) {
        delegate.installFullCopy(position);
    }

    @Override
    public void send(int memberId, Channel channel, byte[] payload) {
        delegate.send(memberId, channel, payload);
    }

    @Override
    public CompletableFuture<Void> reconfigure(List<Member> members) {
        return delegate.reconfigure(members);
    }

    @Override
    public CompletableFuture<Void> leave() {
        return delegate.leave();
    }

    @Override
    public void setIsolated(boolean isIsolated) {
        delegate.setIsolated(isIsolated);
    }

    @Override
    public void accuseMembers(long memberMask) {
        delegate.accuseMembers(memberMask);
    }

    @Override
    public GroupStatus getStatus() {
        return delegate.getStatus();
    }
}
