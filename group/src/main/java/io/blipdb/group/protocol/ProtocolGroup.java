package io.blipdb.group.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.Channel;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Group;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.GroupListener;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.LogPin;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.Message;
import io.blipdb.group.learner.UpstreamTransport;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.order.CachedEntries;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Replica;
import io.blipdb.group.state.Witness;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.TransferPath;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Group} of one member. It moves the consumer's calls onto the thread that hosts the protocol, where the
 * host calls the {@link HostedProtocol} methods. An exception on that thread is fatal to the member.
 */
public final class ProtocolGroup implements Group, HostedProtocol {
    private static final String NOT_A_MEMBER = "this node is a replica or standby; run the command on a member";

    private final GroupConfig config;
    private final TransferPath transferPath;
    private final Executor coreThread;
    private final BiFunction<DeliveryPosition, GroupListener, GroupCore> coreFactory;
    private final AtomicLong accusedMask = new AtomicLong();
    private @Nullable GroupCore core;
    private volatile GroupStatus status;

    /** Polled, since an acknowledgement is never worth waking the protocol's thread for. */
    private volatile long acknowledgedSeqno;

    /** {@code random} must yield different values in each process, since incarnations and sessions come from it. */
    public ProtocolGroup(
            GroupConfig config,
            Log log,
            Witness witness,
            Transport transport,
            LearnerLinks learnerLinks,
            TransferPath transferPath,
            Executor coreThread,
            RandomGenerator random,
            Consumer<GroupEvent> events) {
        this.config = config;
        this.transferPath = transferPath;
        this.coreThread = coreThread;
        this.coreFactory = (position, listener) -> {
            if (config.learner() == null) {
                NodeContext context = NodeContext.load(config, log, witness, transport, random, events, position);
                return new ProtocolCore(
                        new Components(context, learnerLinks, listener, position), published -> status = published);
            }
            // A learner promises nothing, so a rollback of its disk needs no witness.
            var upstream = new UpstreamTransport(learnerLinks);
            NodeContext context = NodeContext.load(config, log, Witness.NONE, upstream, random, events, position);
            return new LearnerCore(context, upstream, listener, position, published -> status = published);
        };
        List<GroupStatus.MemberStatus> members = config.members().stream()
                .map(member -> new GroupStatus.MemberStatus(member, false, false, 0, 0, VersionRange.UNKNOWN))
                .toList();
        this.status = new GroupStatus(
                Membership.NO_CLUSTER,
                0,
                false,
                "starting",
                new View(0, List.of()),
                0,
                -1,
                0,
                0,
                0,
                false,
                members,
                List.of(),
                _ -> false,
                List.of(),
                Set.of());
    }

    @Override
    public int getLocalMemberId() {
        return config.localId();
    }

    @Override
    public Duration getEvictionTimeout() {
        return config.evictionTimeout();
    }

    @Override
    public void start(DeliveryPosition position, GroupListener listener) {
        transferPath.setReceiver(
                (senderId, payload) -> listener.onDirectMessage(senderId, Channel.FULL_COPY_CHUNKS, payload));
        coreThread.execute(() -> {
            checkState(core == null, "the group is already started");
            core = coreFactory.apply(position, listener);
        });
    }

    @Override
    public void broadcast(byte[] payload, Object context) {
        checkPayloadSize(payload, MAX_MESSAGE_BYTES);
        coreThread.execute(() -> getParts().outbox().addBroadcast(payload, context, false, null));
    }

    @Override
    public void broadcastInBackground(byte[] payload, Object context) {
        checkPayloadSize(payload, MAX_MESSAGE_BYTES);
        coreThread.execute(() -> getParts().outbox().addBroadcast(payload, context, true, null));
    }

    @Override
    public void broadcastWithTrailer(byte[] payload, CompletableFuture<byte[]> trailer, Object context) {
        checkPayloadSize(payload, MAX_MESSAGE_BYTES);
        checkArgument(payload.length > 0, "A payload with a trailer must not be empty");
        coreThread.execute(() -> getParts().outbox().addBroadcast(payload, context, true, trailer));
        // The outbox looks at the trailer after every task.
        trailer.thenRunAsync(() -> {}, coreThread);
    }

    @Override
    public void requestBarrier(BarrierCallback callback) {
        coreThread.execute(() -> {
            if (core != null) {
                core.requestBarrier(callback);
            } else {
                callback.onNonPrimary();
            }
        });
    }

    @Override
    public void acknowledge(long seqno) {
        acknowledgedSeqno = seqno;
    }

    @Override
    public void reportDurable(DeliveryPosition position) {
        coreThread.execute(() -> getParts().retention().reportDurable(position));
    }

    @Override
    public LogPin pinLog() {
        Object pin = new Object();
        coreThread.execute(() -> getParts().retention().addPin(pin));
        return () -> coreThread.execute(() -> getParts().retention().removePin(pin));
    }

    @Override
    public void installFullCopy(DeliveryPosition position) {
        coreThread.execute(() -> getParts().fullCopies().installFullCopy(position));
    }

    @Override
    public void send(int memberId, Channel channel, byte[] payload) {
        Objects.checkIndex(memberId, Member.NODE_ID_LIMIT);
        checkPayloadSize(payload, MAX_DIRECT_MESSAGE_BYTES);
        if (channel == Channel.FULL_COPY_CHUNKS && transferPath.trySend(memberId, payload)) {
            return;
        }
        coreThread.execute(() -> getCore().sendDirect(memberId, new Message.Direct(channel, payload)));
    }

    @Override
    public CompletableFuture<Void> reconfigure(List<Member> members) {
        return reconfigure(members, false);
    }

    /**
     * Like {@link #reconfigure(List)}. {@code excludesEarlierSnapshots} is the operator's statement that no disk will be
     * rolled back to before this call, which lifts the growth limit.
     */
    public CompletableFuture<Void> reconfigure(List<Member> members, boolean excludesEarlierSnapshots) {
        List<Member> validated = Member.validateAll(members);
        return submitMemberRequest((components, result) ->
                components.reconfigurer.addRequest(validated, excludesEarlierSnapshots, result));
    }

    /**
     * Like {@link #reconfigure}, but fails unless the members are {@code expectedMembers}. A caller cannot check that with
     * {@link #getStatus}, which is refreshed periodically.
     */
    public CompletableFuture<Void> reconfigureIfUnchanged(
            List<Member> expectedMembers, List<Member> members, boolean excludesEarlierSnapshots) {
        List<Member> validated = Member.validateAll(members);
        return submitMemberRequest((components, result) -> components.reconfigurer.addRequestIfUnchanged(
                expectedMembers, validated, excludesEarlierSnapshots, result));
    }

    /** Removes the replica or standby {@code name} for good, and completes once that is committed. */
    public CompletableFuture<Void> removeLearner(String name) {
        return submitMemberRequest((components, result) -> components.learnerGossip.removeLearner(name, result));
    }

    /**
     * Reads about {@code maxBytes} of consecutive committed entries from {@code fromSeqno}, or from the oldest retained
     * one if that is later. The result is empty if there are none yet.
     */
    public CompletableFuture<List<LogEntry>> readCommitted(long fromSeqno, int maxBytes) {
        CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
        coreThread.execute(() -> {
            Replica replica = getParts().context().replica();
            long firstSeqno = Math.max(fromSeqno, replica.getLog().getFirstSeqno());
            long committedSeqno = replica.getCommitted().seqno();
            if (firstSeqno > committedSeqno) {
                result.complete(List.of());
            } else {
                replica.getLog()
                        .read(
                                firstSeqno,
                                maxBytes,
                                entries -> result.complete(CachedEntries.trimAfter(entries, committedSeqno)));
            }
        });
        return result;
    }

    @Override
    public void accuseMembers(long memberMask) {
        if (accusedMask.getAndSet(memberMask) != memberMask && config.learner() == null) {
            coreThread.execute(() -> getComponents().failureDetector.setAccusedMask(accusedMask.get()));
        }
    }

    @Override
    public void setIsolated(boolean isIsolated) {
        coreThread.execute(() -> getComponents().context.messenger().setIsolated(isIsolated));
    }

    /** Takes the operator's word that the local disk was not rolled back, so that its vote counts fully. */
    public CompletableFuture<Void> confirmDisk() {
        return CompletableFuture.runAsync(() -> getComponents().diskConfirmation.confirmByOperator(), coreThread);
    }

    /** Has the effect of {@link StartMode#FOUND} on a running member. Fails if the member knows of a cluster. */
    public CompletableFuture<Void> permitFounding() {
        return CompletableFuture.runAsync(
                () -> {
                    long clusterId = getComponents().context.replica().getClusterId();
                    checkState(
                            clusterId == Membership.NO_CLUSTER,
                            "this member already belongs to cluster %s",
                            Long.toHexString(clusterId));
                    getComponents().context.peers().permitFounding();
                },
                coreThread);
    }

    @Override
    public CompletableFuture<Void> leave() {
        CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
        return completed.thenComposeAsync(_ -> core == null ? completed : core.startLeaving(), coreThread);
    }

    @Override
    public GroupStatus getStatus() {
        return status;
    }

    @Override
    public void onFrame(int senderId, ByteBuffer frame) {
        if (core != null) {
            core.onFrame(senderId, frame);
        }
    }

    @Override
    public void onSourceFrame(int nodeId, ByteBuffer frame) {
        if (core != null) {
            core.onSourceFrame(nodeId, frame);
        }
    }

    @Override
    public void onLearnerFrame(LearnerLinks.Downlink link, ByteBuffer frame) {
        if (core != null) {
            core.onLearnerFrame(link, frame);
        }
    }

    @Override
    public void onPathChanged(int memberId) {
        if (core != null) {
            core.onPathChanged(memberId);
        }
    }

    @Override
    public void onTick(long nowNanos) {
        if (core != null) {
            core.onTick(nowNanos);
        }
    }

    @Override
    public void flushOutput() {
        if (core != null) {
            getParts().deliverer().acknowledge(acknowledgedSeqno);
            core.flushOutput();
        }
    }

    @Override
    public long getBatchingIntervalNanos() {
        return core == null ? 0 : core.getBatchingIntervalNanos();
    }

    private CompletableFuture<Void> submitMemberRequest(BiConsumer<Components, CompletableFuture<Void>> request) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        if (config.learner() == null) {
            coreThread.execute(() -> request.accept(getComponents(), result));
        } else {
            result.completeExceptionally(new IllegalStateException(NOT_A_MEMBER));
        }
        return result;
    }

    private GroupCore getCore() {
        return requireNonNull(core, "the group is not started");
    }

    private GroupCore.CommonParts getParts() {
        return getCore().getCommonParts();
    }

    private Components getComponents() {
        checkState(config.learner() == null, NOT_A_MEMBER);
        return ((ProtocolCore) getCore()).getComponents();
    }

    private static void checkPayloadSize(byte[] payload, int limitBytes) {
        checkArgument(
                payload.length <= limitBytes, "payload has %s bytes, the limit is %s", payload.length, limitBytes);
    }
}
