package io.blipdb.replication.channel;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.channel.ChannelOperation.Advertise;
import io.blipdb.replication.channel.ChannelOperation.Expire;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.channel.ChannelOperation.Open;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.CapturedState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open channels of all routers, each with its fence and the latest commit of each of its streams. It is part of the
 * certification state: it depends on the log alone, and travels with flushes, full copies and backups. Only the apply
 * thread changes it.
 */
public final class ChannelRegistry {
    private static final int RECENT_CHANNEL_COUNT = 1024;

    /** By the low bits of the id, which is random. It saves the apply thread the CPU cache misses of a map's nodes. */
    private final @Nullable ChannelState[] recentChannels = new ChannelState[RECENT_CHANNEL_COUNT];

    private final Map<Long, ChannelState> channels = new ConcurrentHashMap<>();
    private final Map<Integer, Advertise> addressByMemberId = new ConcurrentHashMap<>();
    private volatile byte[] signingKey = {};

    /** Returns whether the stream of {@code tag} may commit. A channel that is not open admits nothing. */
    public boolean admitsCommit(CommitTag tag) {
        return admitsStream(tag.channelId(), tag.streamId());
    }

    /** Returns whether the channel is open, and the stream is not fenced. */
    public boolean admitsStream(long channelId, int streamId) {
        ChannelState channel = findChannel(channelId);
        return channel != null && channel.admitsCommit(streamId);
    }

    /** Loads what the commit of {@code tag} uses into the CPU cache. The caller must store the meaningless result. */
    public int prefetchStream(CommitTag tag) {
        ChannelState channel = findChannel(tag.channelId());
        return channel == null ? 0 : channel.prefetchStream(tag.streamId());
    }

    /** A stream has one request at a time, and each outcome includes the earlier commits of its request. */
    public void recordCommit(CommitTag tag) {
        ChannelState channel = findChannel(tag.channelId());
        if (channel != null) {
            channel.recordOutcome(tag.streamId(), tag.outcome());
        }
    }

    public void applyOperation(ChannelOperation operation) {
        switch (operation) {
            case Open(long channelId, byte[] candidateKey) -> {
                channels.putIfAbsent(channelId, new ChannelState(new Fence(channelId, 0, 0, Set.of(), Set.of())));
                if (signingKey.length == 0) {
                    signingKey = candidateKey;
                }
            }
            case Fence fence -> applyFence(fence);
            case Expire(long channelId, long fenceNumber) -> {
                ChannelState channel = channels.get(channelId);
                if (channel != null && channel.getFence().number() == fenceNumber) {
                    removeChannel(channelId);
                }
            }
            case Advertise address -> addressByMemberId.put(address.memberId(), address);
        }
    }

    /**
     * Returns the latest outcome of each stream that {@code fence} awaits and that has committed anything, or nothing if
     * the channel is not open, in which case the outcomes are unknown. Call it after {@code fence} is applied.
     */
    public Optional<Map<Integer, byte[]>> findOutcomes(Fence fence) {
        return Optional.ofNullable(channels.get(fence.channelId()))
                .map(channel -> channel.findOutcomes(fence.awaitedStreamIds()));
    }

    /** Returns null if the channel is not open. Thread-safe. */
    public @Nullable Fence findFence(long channelId) {
        ChannelState channel = channels.get(channelId);
        return channel == null ? null : channel.getFence();
    }

    /** Returns the latest fence of each open channel. Thread-safe. */
    public List<Fence> listFences() {
        return channels.values().stream().map(channel -> channel.getFence()).toList();
    }

    /** Thread-safe. */
    public @Nullable Advertise findAddress(int memberId) {
        return addressByMemberId.get(memberId);
    }

    /** Returns an empty array until the first channel is opened. Thread-safe. */
    public byte[] getSigningKey() {
        return signingKey;
    }

    public CapturedState captureState() {
        byte[] key = signingKey;
        List<Advertise> addresses = List.copyOf(addressByMemberId.values());
        List<CapturedState> capturedChannels =
                channels.values().stream().map(ChannelState::captureState).toList();
        return writer -> {
            writer.writeArray(key).writeList(addresses, address -> address.writeTo(writer));
            writer.writeList(capturedChannels, channel -> channel.writeTo(writer));
        };
    }

    /** Fills an empty registry from {@code reader}. */
    public void readFrom(BinaryReader reader) {
        signingKey = reader.readArray();
        reader.readList(() -> Advertise.readFrom(reader)).forEach(this::applyOperation);
        for (int channelCount = reader.readLength(); channelCount > 0; channelCount--) {
            ChannelState channel = ChannelState.readFrom(reader);
            channels.put(channel.getFence().channelId(), channel);
        }
    }

    private void applyFence(Fence fence) {
        ChannelState channel = channels.get(fence.channelId());
        if (channel == null || fence.number() <= channel.getFence().number()) {
            return;
        }
        channel.applyFence(fence);
        if (fence.closesChannel()) {
            removeChannel(fence.channelId());
        }
    }

    private @Nullable ChannelState findChannel(long channelId) {
        ChannelState channel = recentChannels[getRecentIndex(channelId)];
        if (channel == null || channel.getChannelId() != channelId) {
            channel = channels.get(channelId);
            recentChannels[getRecentIndex(channelId)] = channel;
        }
        return channel;
    }

    private void removeChannel(long channelId) {
        channels.remove(channelId);
        recentChannels[getRecentIndex(channelId)] = null;
    }

    private static int getRecentIndex(long channelId) {
        return (int) channelId & (RECENT_CHANNEL_COUNT - 1);
    }
}
