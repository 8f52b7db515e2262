package io.blipdb.testkit.history.fault;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.Closer;
import io.blipdb.testkit.fault.FaultType;
import io.blipdb.testkit.fault.host.Link;
import io.blipdb.testkit.fault.host.TestNetwork;
import io.blipdb.testkit.history.checker.FaultInterval;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs one {@link Scenario} at a time, with random target nodes and durations. Half of them hit the sequencer first.
 */
public final class ScenarioRunner {
    private static final ImmutableSet<FaultType> ISOLATING_FAULTS = Sets.immutableEnumSet(
            FaultType.NODE_ISOLATION,
            FaultType.ZONE_ISOLATION,
            FaultType.OUTBOUND_CUT,
            FaultType.INBOUND_CUT,
            FaultType.ALL_LINKS_CUT,
            FaultType.HOST_ISOLATION);
    private static final ImmutableList<FaultType> HANDOVER_FAULTS = ImmutableList.of(
            FaultType.PAUSE,
            FaultType.DISK_STALL,
            FaultType.NODE_ISOLATION,
            FaultType.OUTBOUND_CUT,
            FaultType.INBOUND_CUT);
    private static final ImmutableList<FaultType> STEADY_FAULTS = Arrays.stream(FaultType.values())
            .filter(type -> !type.isFlapping())
            .collect(ImmutableList.toImmutableList());
    private static final ImmutableList<FaultType> LEARNER_FAULTS =
            ImmutableList.of(FaultType.PAUSE, FaultType.CPU_STARVATION, FaultType.DISK_STALL, FaultType.NODE_ISOLATION);
    private static final int REPETITION_COUNT = 8;

    private interface DiskChange {
        Closeable prepareChange(int nodeIndex) throws IOException;
    }

    private final CheckedCluster cluster;
    private final DiskFaults disks;
    private final TestNetwork network;
    private final RandomGenerator random;
    private final Consumer<String> log;
    /** That of the members. */
    private final int nodeCount;

    private final List<Integer> learners;
    private final int quorumSize;
    private final List<FaultInterval> intervals = new ArrayList<>();
    private final RangeSet<Long> outageNanos = TreeRangeSet.create();

    /** Whether the current scenario has left no quorum at some time. */
    private boolean hasLostQuorum;

    public ScenarioRunner(CheckedCluster cluster, RandomGenerator random, Consumer<String> log) {
        this.cluster = cluster;
        this.random = random;
        this.log = log;
        disks = new DiskFaults(cluster);
        network = cluster.getHosts().getNetwork();
        nodeCount = cluster.getMemberCount();
        learners = IntStream.range(nodeCount, cluster.getHosts().getNodeCount())
                .boxed()
                .toList();
        quorumSize = nodeCount / 2 + 1;
    }

    /** Injects and heals the fault, and waits until all nodes commit again. Returns the intervals to check. */
    public List<FaultInterval> runScenario(Scenario scenario) throws IOException, SQLException, InterruptedException {
        intervals.clear();
        hasLostQuorum = false;
        long startNanos = System.nanoTime();
        List<Integer> nodes = shuffleNodes();
        List<Integer> minority = nodes.subList(0, 1 + random.nextInt(nodeCount - quorumSize));
        List<Integer> subset = nodes.subList(0, random.nextInt(1, nodeCount));
        log.accept(scenario.toString());
        switch (scenario) {
            case BLIP ->
                holdFault(STEADY_FAULTS, nodes.getFirst(), random.nextInt(200, random.nextBoolean() ? 2000 : 8000));
            case LONG_FAULT ->
                holdFault(
                        random.nextBoolean() ? STEADY_FAULTS : HANDOVER_FAULTS,
                        nodes.getFirst(),
                        random.nextInt(9500, 14_000));
            case REPEATED_HANDOVERS -> {
                for (int index = 0; index < REPETITION_COUNT; index++) {
                    holdFault(HANDOVER_FAULTS, cluster.queryStatus().sequencerIndex(), random.nextInt(80, 500));
                }
            }
            case RANDOM_CUTS -> cutRandomLinks();
            case LONG_PARTITION -> isolateNodes(minority, random.nextInt(11_500, 14_000));
            case FULL_COPY -> forceFullCopy(minority, nodes.getLast());
            case KILL -> killNodes(subset);
            case KILL_ALL -> killNodes(nodes);
            case GRACEFUL_RESTART -> {
                log.accept("  stop " + formatNodes(minority));
                cluster.stopNodes(minority);
            }
            case KILL_DURING_CUTS -> {
                cutRandomLinks();
                killNodes(subset);
            }
            case KILL_DURING_DISK_STALL -> killDuringDiskStall(minority, nodes.subList(minority.size(), nodeCount));
            case POWER_LOSS -> {
                disks.cutPower(nodes);
                resumeWith(nodes.reversed().subList(0, quorumSize));
            }
            case REPLICA_BLIP -> disturbLearners(drawLearners());
            case REPLICA_EVICTION -> evictLearners(drawLearners(), nodes.getLast());
            case REPLICA_RESTART -> replaceDisks(drawLearners(), this::drawDiskChange);
            case WIPED_DISK -> replaceDisks(minority, nodeIndex -> () -> disks.wipeDisk(nodeIndex));
            case RESTORED_DISK -> replaceDisks(minority, disks::saveFiles);
            case ROLLED_BACK_DISK -> replaceDisks(minority, disks::saveVolume);
            case WIPED_QUORUM_MEMBER -> replaceQuorumMember(nodes, nodeIndex -> () -> disks.wipeDisk(nodeIndex));
            case REBOOT_ALL -> {
                disks.cutPower(nodes);
                for (int nodeIndex : nodes) {
                    disks.deleteWitness(nodeIndex);
                }
                resumeWith(nodes.reversed()
                        .subList(0, Math.max(quorumSize, nodeCount % 2 == 0 ? nodeCount - 1 : nodeCount)));
            }
            case ROLLED_BACK_QUORUM_MEMBER ->
                replaceQuorumMember(nodes, nodeIndex -> {
                    Closeable rollback = disks.saveVolume(nodeIndex);
                    return () -> {
                        rollback.close();
                        disks.deleteWitness(nodeIndex);
                    };
                });
        }
        network.healLinks();
        cluster.startStoppedNodes();
        cluster.waitForRecovery(nodes);
        cluster.waitForRecovery(learners);
        log.accept("  recovered: " + cluster.queryStatus());
        if (hasLostQuorum) {
            outageNanos.add(Range.closed(startNanos, System.nanoTime()));
        }
        return List.copyOf(intervals);
    }

    /** Returns the periods of all scenarios so far that left no quorum, each until its recovery. */
    public RangeSet<Long> getOutageNanos() {
        return ImmutableRangeSet.copyOf(outageNanos);
    }

    private List<Integer> shuffleNodes() throws SQLException {
        List<Integer> nodes =
                new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
        Collections.shuffle(nodes, random);
        if (random.nextBoolean()) {
            Collections.swap(nodes, 0, nodes.indexOf(cluster.queryStatus().sequencerIndex()));
        }
        return nodes;
    }

    private List<Integer> drawLearners() {
        List<Integer> shuffled = new ArrayList<>(learners);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, 1 + random.nextInt(shuffled.size()));
    }

    private void disturbLearners(List<Integer> targets) throws IOException, InterruptedException {
        int durationMillis = random.nextInt(200, 8000);
        FaultType type = LEARNER_FAULTS.get(random.nextInt(LEARNER_FAULTS.size()));
        if (type == FaultType.NODE_ISOLATION) {
            isolateNodes(targets, durationMillis);
            return;
        }
        try (Closer faults = Closer.create()) {
            for (int nodeIndex : targets) {
                faults.register(cluster.startFault(type, nodeIndex));
            }
            recordInterval(type + " at " + formatNodes(targets), durationMillis, targets, false);
        }
    }

    private void evictLearners(List<Integer> targets, int writer)
            throws IOException, SQLException, InterruptedException {
        isolateNodes(targets, random.nextInt(11_500, 14_000));
        if (random.nextBoolean()) {
            cluster.overflowLog(writer, random);
        }
    }

    private Closeable drawDiskChange(int nodeIndex) throws IOException {
        return switch (random.nextInt(3)) {
            case 0 -> () -> disks.wipeDisk(nodeIndex);
            case 1 -> disks.saveVolume(nodeIndex);
            default -> () -> {};
        };
    }

    private void holdFault(List<FaultType> types, int targetIndex, int durationMillis)
            throws IOException, InterruptedException {
        FaultType type = types.get(random.nextInt(types.size()));
        List<Integer> affected = IntStream.range(0, nodeCount)
                .filter(index -> type.isNodeAffected(index, targetIndex, nodeCount))
                .boxed()
                .toList();
        try (Closeable _ = cluster.startFault(type, targetIndex)) {
            recordInterval(
                    type + " at " + formatNodes(List.of(targetIndex)),
                    durationMillis,
                    affected,
                    ISOLATING_FAULTS.contains(type));
        }
    }

    private void isolateNodes(List<Integer> nodes, int durationMillis) throws IOException, InterruptedException {
        network.dropPackets(
                Link.selectLinks(
                        nodeCount + learners.size(),
                        link -> nodes.contains(link.source()) != nodes.contains(link.destination())),
                100);
        recordInterval("isolation of " + formatNodes(nodes), durationMillis, nodes, true);
    }

    private void forceFullCopy(List<Integer> joiners, int writer)
            throws IOException, SQLException, InterruptedException {
        // The logs keep what a member of the view lacks, so the joiners must leave it.
        if (random.nextBoolean()) {
            log.accept("  stop " + formatNodes(joiners));
            cluster.stopNodes(joiners);
        } else {
            isolateNodes(joiners, 11_000);
        }
        cluster.overflowLog(writer, random);
        network.healLinks();
        cluster.startStoppedNodes();
        if (random.nextInt(3) == 0) {
            Thread.sleep(random.nextInt(1500));
            hasLostQuorum = nodeCount - joiners.size() == quorumSize;
            killNodes(List.of(random.nextInt(nodeCount)));
        }
    }

    private void cutRandomLinks() throws IOException, InterruptedException {
        List<Link> links = new ArrayList<>(Link.selectLinks(nodeCount + learners.size(), _ -> true));
        for (int index = 0; index < REPETITION_COUNT; index++) {
            Collections.shuffle(links, random);
            network.dropPackets(links.subList(0, random.nextInt(1, links.size() * 2 / 3)), 100);
            Thread.sleep(random.nextInt(80, 600));
        }
    }

    /** Also heals all links, so that the survivors have to commit if they are a quorum. */
    private void killNodes(List<Integer> nodes) throws IOException, InterruptedException {
        cluster.killNodes(nodes);
        network.healLinks();
        boolean evicted = nodes.size() < nodeCount && random.nextInt(4) == 0;
        recordInterval("kill of " + formatNodes(nodes), evicted ? 12_000 : random.nextInt(1000), nodes, false);
    }

    private void killDuringDiskStall(List<Integer> targetIndexes, List<Integer> others)
            throws IOException, InterruptedException {
        try (Closer stalls = Closer.create()) {
            for (int nodeIndex : others) {
                stalls.register(cluster.getHosts().stallDisk(nodeIndex));
            }
            Thread.sleep(random.nextInt(500));
            cluster.killNodes(targetIndexes);
            recordInterval("kill of " + formatNodes(targetIndexes) + " and disk stall", 2000, others, false);
        }
    }

    private void resumeWith(List<Integer> quorum) throws IOException, InterruptedException {
        hasLostQuorum = true;
        log.accept("  start " + formatNodes(quorum));
        cluster.startNodes(quorum);
        cluster.waitForRecovery(quorum);
    }

    private void replaceDisks(List<Integer> nodes, DiskChange change) throws IOException, InterruptedException {
        List<Closeable> completions = new ArrayList<>();
        for (int nodeIndex : nodes) {
            completions.add(change.prepareChange(nodeIndex));
        }
        Thread.sleep(random.nextInt(500, 2000));
        killNodes(nodes);
        for (Closeable completion : completions) {
            completion.close();
        }
    }

    /** The nodes that start first are a majority, and would lose the last commits if the changed one voted. */
    private void replaceQuorumMember(List<Integer> nodes, DiskChange change) throws IOException, InterruptedException {
        List<Integer> outdated = nodes.subList(quorumSize - 1, nodeCount);
        Closeable completion = change.prepareChange(outdated.getFirst());
        isolateNodes(nodes.subList(quorumSize, nodeCount), 2000);
        killNodes(nodes);
        completion.close();
        cluster.startNodes(outdated);
        recordInterval("start of only " + formatNodes(outdated) + ", the first changed", 10_000, nodes, true);
    }

    private void recordInterval(String description, int durationMillis, List<Integer> affectedNodes, boolean isolated)
            throws InterruptedException {
        log.accept("  " + description + " for " + durationMillis + " ms");
        long startNanos = System.nanoTime();
        Thread.sleep(durationMillis);
        boolean hasQuorum = nodeCount
                        - affectedNodes.stream()
                                .filter(index -> index < nodeCount)
                                .count()
                >= quorumSize;
        hasLostQuorum |= !hasQuorum;
        // Without a quorum of members, no replica may answer either.
        Set<Integer> isolatedNodes = Stream.concat(
                        affectedNodes.stream(), hasQuorum ? Stream.empty() : learners.stream())
                .filter(index -> isolated && index < cluster.getNodeCount())
                .collect(Collectors.toSet());
        intervals.add(new FaultInterval(description, startNanos, System.nanoTime(), isolatedNodes, hasQuorum));
    }

    private String formatNodes(List<Integer> nodes) {
        return nodes.stream().map(index -> cluster.getNode(index).getName()).collect(Collectors.joining(", "));
    }
}
