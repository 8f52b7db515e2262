package io.blipdb.group.testing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.FrameDecoder;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Session;
import io.blipdb.group.format.Status;
import io.blipdb.group.format.VoterSet;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import io.blipdb.group.state.Witness;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The state of member 0 of a formed cluster, for tests of one component. The test plays the peers and the clock. */
public final class TestMember implements Transport {
    /** Every bit of {@link Status#fitness}. */
    public static final int FULL_FITNESS = 127;

    private static final int TICK_MILLIS = 5;

    /** What a peer says in its heartbeats. */
    public static final class PeerState {
        public Role role = Role.FOLLOWER;
        public int fitness = FULL_FITNESS;
        public boolean isSuspecting;
        public boolean isSilent;
        public long promisedEpoch;
        public long unreachableMask;
        public long firstSeqno = 1;
        public VersionRange supportedVersions = VersionRange.SUPPORTED;
        public LogPosition last = LogPosition.ZERO;
    }

    public record SentMessage(int receiverId, Message message) {}

    public final NodeContext context;
    public final Replica replica;
    public final List<SentMessage> sentMessages = new ArrayList<>();
    public final Set<Integer> unreachableIds = new HashSet<>();
    public final Set<Integer> relayedIds = new HashSet<>();
    public long stallToleranceNanos;

    private final List<PeerState> states = new ArrayList<>();
    private long nowNanos;
    private long sequenceNumber;

    /** Every member votes and is in the view, and the first entry is committed in an epoch of {@code sequencerId}. */
    public TestMember(int memberCount, int sequencerId) {
        List<Member> members = IntStream.range(0, memberCount)
                .mapToObj(id -> new Member(id, "node" + id, "test", id + 1, "", 1))
                .toList();
        context = NodeContext.load(
                GroupConfig.createDefault(0, members),
                new MemoryLog(Runnable::run),
                Witness.NONE,
                this,
                new SplittableRandom(1),
                _ -> {},
                DeliveryPosition.INITIAL);
        replica = context.replica();
        VoterSet voters = VoterSet.createUnassigned(members)
                .mapVoters(voter -> voter.withIncarnation(getIncarnation(voter.memberId())));
        Membership membership = Membership.createUnformed(1, members, 0)
                .withVoterSets(List.of(voters))
                .withNextView(members.stream()
                        .map(member -> new Session(member.id(), 1, 1))
                        .toList());
        replica.changeRole(Role.FOLLOWER);
        replica.promiseEpoch(Epochs.createNext(0, sequencerId));
        replica.appendEntry(new LogEntry(1, replica.getPromisedEpoch(), MembershipCodec.encode(membership)));
        replica.commitThrough(1);
        replica.syncMutations();
        context.peers().refreshMembers();
        for (int id = 0; id < memberCount; id++) {
            states.add(new PeerState());
            states.getLast().promisedEpoch = replica.getPromisedEpoch();
            states.getLast().last = replica.getLast();
        }
        states.get(sequencerId).role = Role.SEQUENCER;
        if (sequencerId == 0) {
            replica.changeRole(Role.CANDIDATE);
            replica.changeRole(Role.SEQUENCER);
        }
        runForMillis(2 * TICK_MILLIS, () -> {});
    }

    public PeerState getState(int memberId) {
        return states.get(memberId);
    }

    public Peer getPeer(int memberId) {
        return context.peers().getPeer(memberId);
    }

    public void updateRemotes(Consumer<PeerState> update) {
        states.stream().skip(1).forEach(update);
    }

    public void appendEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            replica.appendEntry(new LogEntry(
                    replica.getLast().seqno() + 1, replica.getPromisedEpoch(), Payloads.createEpochStart()));
        }
    }

    /** At each tick, every member that is not silent sends a heartbeat, and then {@code step} runs. */
    public void runForMillis(int durationMillis, Runnable step) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TICK_MILLIS) {
            nowNanos += MILLISECONDS.toNanos(TICK_MILLIS);
            context.clock().advanceTo(nowNanos);
            IntStream.range(0, states.size())
                    .filter(id -> !states.get(id).isSilent)
                    .forEach(this::receiveHeartbeat);
            step.run();
        }
    }

    @Override
    public void multicast(long memberMask, TrafficClass trafficClass, byte[] frame) {
        Message message = FrameDecoder.decode(ByteBuffer.wrap(frame)).message();
        IntStream.range(0, states.size())
                .filter(id -> (memberMask & (1L << id)) != 0)
                .forEach(id -> sentMessages.add(new SentMessage(id, message)));
    }

    @Override
    public boolean isReachable(int memberId) {
        return !unreachableIds.contains(memberId);
    }

    @Override
    public boolean isWritable(int memberId) {
        return true;
    }

    @Override
    public long getStallToleranceNanos(int memberId) {
        return stallToleranceNanos;
    }

    @Override
    public boolean isDirect(int memberId) {
        return !relayedIds.contains(memberId);
    }

    @Override
    public boolean isCentral() {
        return true;
    }

    @Override
    public int countDirectLinks(int memberId) {
        return states.size() - 1;
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {}

    @Override
    public void requireClusterVersion(int clusterVersion) {}

    private long getIncarnation(int memberId) {
        return memberId == 0 ? replica.getIncarnation() : memberId;
    }

    private void receiveHeartbeat(int memberId) {
        PeerState state = states.get(memberId);
        var status = new Status(
                state.role,
                state.fitness,
                state.isSuspecting,
                true,
                state.promisedEpoch,
                state.promisedEpoch,
                state.firstSeqno,
                state.last,
                state.last,
                state.last,
                state.last.seqno(),
                1,
                state.unreachableMask,
                state.supportedVersions);
        var echo = new Message.Echo(context.clock().createTimestamp(), 0, true, 0, LogPosition.ZERO);
        context.peers()
                .resolvePeer(memberId, getIncarnation(memberId))
                .recordHeartbeat(
                        new Message.Heartbeat(1, ++sequenceNumber, 0, status, echo, Message.RollbackReport.NONE), true);
    }
}
