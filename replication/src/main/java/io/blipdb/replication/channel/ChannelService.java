package io.blipdb.replication.channel;

import com.google.common.base.Ticker;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.LearnerStatus;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.channel.ChannelOperation.Advertise;
import io.blipdb.replication.channel.ChannelOperation.Expire;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.channel.ChannelOperation.Open;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Orders the channel operations of this node's routers, and expires the channels of dead routers. Thread-safe. */
public final class ChannelService {
    /** A channel expires after one to two of these intervals without a new fence. Routers renew far more often. */
    public static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(10);

    private static final long ADVERTISEMENT_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();

    /** A member as a router dials it. */
    public record MemberAddress(String name, String zone, String host, int port) {}

    /** A replica as a router dials it. */
    public record ReplicaAddress(MemberAddress address, String pool) {}

    /** The context of a broadcast operation. Its future completes on the apply thread, right after the operation. */
    public record Request(CompletableFuture<ChannelRegistry> applied) {}

    private final Group group;
    private final Supplier<ChannelRegistry> registry;
    private final Function<Executor, CompletableFuture<@Nullable Void>> barrier;
    private final IntSupplier clusterVersion;
    private final Ticker ticker;
    private volatile @Nullable Advertise localAddress;
    private long lastAdvertisementNanos;
    private long lastExpiryNanos;
    private Set<Expire> expiryCandidates = Set.of();

    public ChannelService(
            Group group,
            Supplier<ChannelRegistry> registry,
            Function<Executor, CompletableFuture<@Nullable Void>> barrier,
            IntSupplier clusterVersion,
            Ticker ticker) {
        this.group = group;
        this.registry = registry;
        this.barrier = barrier;
        this.clusterVersion = clusterVersion;
        this.ticker = ticker;
        lastAdvertisementNanos = ticker.read();
        lastExpiryNanos = ticker.read();
    }

    /** Opens the channel with the random {@code channelId}, and returns the cluster's key for signing session state. */
    public CompletableFuture<byte[]> openChannel(long channelId, byte[] candidateKey) {
        return orderOperation(new Open(channelId, candidateKey), ChannelRegistry::getSigningKey);
    }

    /** Orders {@code fence}, and returns the result of {@link ChannelRegistry#findOutcomes} at its seqno. */
    public CompletableFuture<Optional<Map<Integer, byte[]>>> fenceChannel(Fence fence) {
        return orderOperation(fence, applied -> applied.findOutcomes(fence));
    }

    /** Returns the latest applied fence of the channel, or null if it is not open. */
    public @Nullable Fence findFence(long channelId) {
        return registry.get().findFence(channelId);
    }

    /** Completes on {@code executor} once this node could answer a read, which makes it a probe of its health. */
    public CompletableFuture<@Nullable Void> awaitBarrier(Executor executor) {
        return barrier.apply(executor);
    }

    /** Returns whether the cluster has an earlier version than this release, so that routers must send no session here. */
    public boolean isAwaitingUpgrade() {
        return clusterVersion.getAsInt() < VersionRange.CURRENT_VERSION;
    }

    /** Sets the address that this node publishes once the cluster has had a router. */
    public void setLocalAddress(String host, int port) {
        localAddress = new Advertise(group.getLocalMemberId(), host, port);
    }

    /** Returns the members that may serve, with port 0 for one that has not published its address. */
    public List<MemberAddress> listMembers() {
        List<MemberAddress> addresses = new ArrayList<>();
        for (GroupStatus.MemberStatus status : group.getStatus().listAllMembers()) {
            Member member = status.member();
            Advertise address = registry.get().findAddress(member.id());
            addresses.add(
                    address == null
                            ? new MemberAddress(member.name(), member.zone(), member.host(), 0)
                            : new MemberAddress(member.name(), member.zone(), address.host(), address.port()));
        }
        return addresses;
    }

    public List<ReplicaAddress> listReplicas() {
        return group.getStatus().learners().stream()
                .map(LearnerStatus::learner)
                .filter(learner -> learner.hasRole(LearnerRole.REPLICA))
                .map(replica -> new ReplicaAddress(
                        new MemberAddress(replica.getName(), replica.zone(), replica.host(), replica.sqlPort()),
                        replica.pool()))
                .toList();
    }

    /** Must be called periodically by one thread at a time. */
    public void onTick(boolean isPrimary) {
        long nowNanos = ticker.read();
        if (!isPrimary) {
            // No router can renew a channel during an outage.
            lastExpiryNanos = nowNanos;
            return;
        }
        if (nowNanos - lastAdvertisementNanos >= ADVERTISEMENT_INTERVAL_NANOS) {
            lastAdvertisementNanos = nowNanos;
            advertiseLocalAddress();
        }
        if (nowNanos - lastExpiryNanos >= EXPIRY_INTERVAL.toNanos()) {
            lastExpiryNanos = nowNanos;
            expireChannels();
        }
    }

    private void advertiseLocalAddress() {
        Advertise address = localAddress;
        if (address != null
                && !Member.isLearnerId(address.memberId())
                && registry.get().getSigningKey().length > 0
                && !address.equals(registry.get().findAddress(address.memberId()))) {
            orderOperation(address, _ -> true);
        }
    }

    private void expireChannels() {
        Set<Expire> current = registry.get().listFences().stream()
                .map(fence -> new Expire(fence.channelId(), fence.number()))
                .collect(Collectors.toSet());
        current.stream().filter(expiryCandidates::contains).forEach(expire -> orderOperation(expire, _ -> true));
        expiryCandidates = current;
    }

    private <T> CompletableFuture<T> orderOperation(ChannelOperation operation, Function<ChannelRegistry, T> reader) {
        var request = new Request(new CompletableFuture<>());
        // Registered before the broadcast, so that the reader runs on the apply thread.
        CompletableFuture<T> result = request.applied().thenApply(reader);
        group.broadcast(operation.encode(), request);
        return result;
    }
}
