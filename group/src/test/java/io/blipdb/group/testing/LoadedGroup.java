package io.blipdb.group.testing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A group under the on-sale's 20,000 writesets a second, in virtual time. Unlike the simulator of {@code testkit}, it
 * checks no invariant, and models what things cost. Like routers, its clients avoid a member whose barriers are late.
 */
public final class LoadedGroup {
    private static final int ARRIVALS_PER_MILLISECOND = 20;
    private static final long FAILOVER_NANOS = MILLISECONDS.toNanos(60);

    /** {@code commitNanos} is {@link Long#MAX_VALUE} until the commit. */
    private static final class Transaction {
        long arrivalNanos;
        long commitNanos = Long.MAX_VALUE;
        int memberId;
    }

    private final EventQueue events;
    private final List<ModelMember> members = new ArrayList<>();
    private final List<ModelServer> servers = new ArrayList<>();
    private final List<Transaction> transactions = new ArrayList<>();

    public LoadedGroup(int memberCount, Hardware hardware, long seed) {
        events = new EventQueue(seed);
        List<Member> configured = IntStream.range(0, memberCount)
                .mapToObj(id -> new Member(id, "node" + id, "model", id + 1, "", 1))
                .toList();
        for (int id = 0; id < memberCount; id++) {
            var config = new GroupConfig(
                    id,
                    configured,
                    GroupConfig.DEFAULT_HANDOVER_TIMEOUT,
                    GroupConfig.DEFAULT_EVICTION_TIMEOUT,
                    StartMode.FOUND);
            members.add(new ModelMember(events, hardware, config));
            servers.add(new ModelServer(events, members.getLast().group));
        }
        for (ModelMember sender : members) {
            members.forEach(receiver ->
                    sender.links.add(new ModelLink(events, sender, receiver, hardware.linkBytesPerSecond())));
            sender.group.start(DeliveryPosition.INITIAL, servers.get(sender.id));
        }
        // The founding counts as a recent handover.
        events.runUntil(MILLISECONDS.toNanos(10_000));
        runForMillis(300);
        transactions.clear();
    }

    static void printEvent(EventQueue events, int memberId, GroupEvent event) {
        if (Boolean.getBoolean("simulation.trace")) {
            System.out.printf("%9.1f node%d %s%n", events.getNowNanos() / 1e6, memberId, event.message());
        }
    }

    /** Returns the status of a member that knows the newest epoch. */
    public GroupStatus getStatus() {
        return members.stream()
                .map(member -> member.group.getStatus())
                .max(Comparator.comparingLong(GroupStatus::epoch).thenComparingInt(GroupStatus::sequencerId))
                .orElseThrow();
    }

    public GroupStatus getStatus(int memberId) {
        return members.get(memberId).group.getStatus();
    }

    public void pauseMember(int memberId, long durationMillis) {
        members.get(memberId).pauseFor(MILLISECONDS.toNanos(durationMillis));
    }

    /** Puts the member on a host that withholds the CPU half of the time, in stalls with the given mean. */
    public void slowMember(int memberId, double meanStallMillis) {
        members.get(memberId).startStealing(meanStallMillis, meanStallMillis);
    }

    /** Cuts the links whose sender and receiver ids match {@code isCut}, and heals all others. */
    public void cutLinks(BiPredicate<Integer, Integer> isCut) {
        for (int first = 0; first < members.size(); first++) {
            for (int second = 0; second < first; second++) {
                long reconnectionNanos = events.getNowNanos() + events.random.nextLong(10_000_000, 50_000_000);
                getLink(first, second).setCut(isCut.test(first, second), isCut.test(second, first), reconnectionNanos);
                getLink(second, first).setCut(isCut.test(second, first), isCut.test(first, second), reconnectionNanos);
            }
        }
    }

    public void limitLink(int senderId, int receiverId, long bytesPerSecond) {
        getLink(senderId, receiverId).setBytesPerSecond(bytesPerSecond);
    }

    public void runForMillis(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            long[] waitNanos =
                    servers.stream().mapToLong(ModelServer::probeBarrierNanos).toArray();
            long limitNanos = Arrays.stream(waitNanos).min().orElseThrow() + FAILOVER_NANOS;
            int[] healthyIds = IntStream.range(0, servers.size())
                    .filter(id -> waitNanos[id] < limitNanos)
                    .toArray();
            for (int index = 0; index < ARRIVALS_PER_MILLISECOND; index++) {
                startTransaction(healthyIds[events.random.nextInt(healthyIds.length)]);
            }
            events.runUntil(events.getNowNanos() + MILLISECONDS.toNanos(1));
        }
    }

    /** Returns the latency at {@code quantile} on the members outside {@code excludedIds}, counting unfinished ones. */
    public long computeLatencyMillis(double quantile, List<Integer> excludedIds) {
        long[] latencies = selectTransactions(excludedIds)
                .mapToLong(transaction ->
                        Math.min(transaction.commitNanos, events.getNowNanos()) - transaction.arrivalNanos)
                .sorted()
                .toArray();
        return latencies[(int) (quantile * (latencies.length - 1))] / 1_000_000;
    }

    /** Returns the longest time without a commit on any of the members outside {@code excludedIds}. */
    public long computeCommitGapMillis(List<Integer> excludedIds) {
        long[] commitNanos = selectTransactions(excludedIds)
                .mapToLong(transaction -> Math.min(transaction.commitNanos, events.getNowNanos()))
                .sorted()
                .toArray();
        return IntStream.range(1, commitNanos.length)
                        .mapToLong(index -> commitNanos[index] - commitNanos[index - 1])
                        .max()
                        .orElseThrow()
                / 1_000_000;
    }

    /** Returns the longest bulk queue that a working link has had. */
    public long getMaxQueuedBytes() {
        return streamLinks().mapToLong(link -> link.maxQueuedBytes).max().orElseThrow();
    }

    private Stream<ModelLink> streamLinks() {
        return members.stream().flatMap(member -> member.links.stream());
    }

    private Stream<Transaction> selectTransactions(List<Integer> excludedIds) {
        return transactions.stream().filter(transaction -> !excludedIds.contains(transaction.memberId));
    }

    private ModelLink getLink(int senderId, int receiverId) {
        return members.get(senderId).links.get(receiverId);
    }

    private void startTransaction(int memberId) {
        Transaction transaction = new Transaction();
        transaction.arrivalNanos = events.getNowNanos();
        transaction.memberId = memberId;
        transactions.add(transaction);
        servers.get(memberId).runTransaction(() -> transaction.commitNanos = events.getNowNanos());
    }
}
