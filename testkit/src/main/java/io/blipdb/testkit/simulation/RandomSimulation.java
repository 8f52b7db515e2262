package io.blipdb.testkit.simulation;

import com.google.common.collect.Sets;
import io.blipdb.group.LearnerRole;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.FailureBudget;
import io.blipdb.testkit.simulation.fault.FaultSchedule;
import io.blipdb.testkit.simulation.workload.Operation;
import io.blipdb.testkit.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The simulation that a seed stands for: random faults, then progress on a bare quorum, then on all nodes. */
public final class RandomSimulation {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(5);
    /** Long enough for the restarts that end the last faults. */
    private static final Duration RESTART_PHASE = Duration.ofMillis(800);
    /** How long the sequencer may take a stopped newcomer for running: the handover timeout plus packets in flight. */
    private static final Duration ADMISSION_RACE_WINDOW = Duration.ofMillis(200);

    /** The seeds from this one on also have replicas and standbys. */
    public static final long FIRST_LEARNER_SEED = 1_000_000_000;

    /** In the seeds from this one on, most transactions are single statements on three hot rows, which form chains. */
    public static final long FIRST_CHAIN_SEED = 2_000_000_000;

    private static final int CHAINED_WEIGHT = 24;

    private RandomSimulation() {}

    /** Runs {@code seed}, passing a line per event to {@code traceOutput} if that is not null. */
    public static SeedResult runSeed(long seed, Variant variant, @Nullable Consumer<String> traceOutput) {
        Scheduler scheduler = new Scheduler(seed);
        Trace trace = new Trace(scheduler, traceOutput);
        ClusterProfile profile = ClusterProfile.drawRandom(scheduler);
        trace.recordEvent("cluster of %d nodes".formatted(profile.weights().size()), profile);
        Throwable failure = null;
        try (Simulation simulation = new Simulation(scheduler, profile, variant, trace)) {
            if (seed >= FIRST_LEARNER_SEED) {
                addLearners(simulation);
            }
            runPhases(simulation, seed >= FIRST_CHAIN_SEED);
            simulation
                    .getWorkload()
                    .getHistory()
                    .forEach(record -> trace.getCounts().add("transaction " + record.getOutcome()));
        } catch (RuntimeException exception) {
            failure = exception;
        }
        return new SeedResult(
                seed, scheduler.getEventCount(), Duration.ofNanos(scheduler.getNowNanos()), trace.getCounts(), failure);
    }

    private static void addLearners(Simulation simulation) {
        Scheduler scheduler = simulation.getScheduler();
        for (int count = scheduler.getRandom().nextInt(1, 5); count > 0; count--) {
            simulation.getCluster().addLearner(scheduler.drawChance(0.75) ? LearnerRole.REPLICA : LearnerRole.STANDBY);
        }
    }

    private static void runPhases(Simulation simulation, boolean formsChains) {
        Scheduler scheduler = simulation.getScheduler();
        List<Operation.Kind> kinds = new ArrayList<>(EnumSet.complementOf(EnumSet.of(Operation.Kind.CHAINED)));
        kinds.addAll(Collections.nCopies(formsChains ? CHAINED_WEIGHT : 0, Operation.Kind.CHAINED));
        simulation.startAllNodes();
        if (scheduler.drawChance(0.85)) {
            simulation.awaitCondition("the cluster has formed", simulation.getCluster()::areAllPrimary);
        }
        simulation
                .getWorkload()
                .start(new Workload.Profile(
                        scheduler.drawElement(List.of(30, 100, 300)) * (formsChains ? 3 : 1),
                        kinds,
                        scheduler.drawChance(0.1) ? 0.02 : 0,
                        scheduler.drawElement(List.of(0.05, 0.5))));
        FaultSchedule faults = new FaultSchedule(simulation.getCluster());
        faults.start();
        scheduler.runFor(FAULT_PHASE);
        faults.stop();
        recordCounters(simulation.getCluster());
        scheduler.runFor(RESTART_PHASE);
        checkProgressOfBareQuorum(simulation, faults.getBudget());
        simulation.startAllNodes();
        confirmDisksIfNeeded(simulation.getCluster(), faults.getBudget(), Set.of());
        simulation.awaitCommits();
        simulation.verifyHistory();
    }

    /** Counts the running nodes whose replication counters are positive, which shows the mechanisms that were used. */
    public static void recordCounters(SimulatedCluster cluster) {
        cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.getProcess().getTransactionManager().getStatus().counters().entrySet().stream())
                .filter(counter -> counter.getValue() > 0)
                .forEach(counter -> cluster.getContext().trace().getCounts().add("node with " + counter.getKey()));
    }

    private static void checkProgressOfBareQuorum(Simulation simulation, FailureBudget budget) {
        SimulatedCluster cluster = simulation.getCluster();
        boolean formed = cluster.getContext().invariants().oneOrder().getHighestSeqno() > 0;
        if (!formed || !budget.toleratesLossOf(Set.of())) {
            return;
        }
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, simulation.getScheduler().getRandom());
        Set<Integer> stoppedIds = new TreeSet<>();
        for (SimulatedNode node : nodes) {
            if (budget.toleratesLossOf(Sets.union(stoppedIds, Set.of(node.getId())))) {
                stoppedIds.add(node.getId());
                node.losePower();
            }
        }
        cluster.getContext().trace().recordEvent("bare quorum left", stoppedIds);
        if (stoppedIds.stream().map(cluster::getNode).anyMatch(budget::isAwaitingVote)) {
            simulation.getScheduler().runFor(ADMISSION_RACE_WINDOW);
            if (!budget.toleratesLossOf(stoppedIds)) {
                cluster.getContext().trace().recordEvent("quorum lost to the vote of a stopped newcomer", stoppedIds);
                return;
            }
        }
        confirmDisksIfNeeded(cluster, budget, stoppedIds);
        Predicate<SimulatedNode> isAtGrowthLimit = node -> !stoppedIds.isEmpty()
                && node.isRunning()
                && budget.isAwaitingVote(node)
                && node.getStatus().waitingReason().contains("growth limit");
        simulation.awaitCommitsExcept(isAtGrowthLimit);
        if (nodes.stream().anyMatch(isAtGrowthLimit)) {
            liftGrowthLimit(simulation);
            simulation.awaitCommits();
        }
    }

    /** The operator does what the status of a newcomer without a vote advises. */
    private static void liftGrowthLimit(Simulation simulation) {
        SimulatedCluster cluster = simulation.getCluster();
        simulation.awaitCondition(
                "a sequencer exists", () -> cluster.findSequencer().isPresent());
        cluster.changeMembersWithoutLimit(cluster.findSequencer().orElseThrow(), cluster.findConfiguredMembers());
    }

    /** The operator vouches for the intact disks, but only if the running nodes cannot prove that they suffice. */
    private static void confirmDisksIfNeeded(SimulatedCluster cluster, FailureBudget budget, Set<Integer> stoppedIds) {
        if (!budget.canProveCommitsWithout(stoppedIds)) {
            cluster.getContext().trace().recordEvent("operator confirms the intact disks");
            cluster.getNodes().stream()
                    .filter(node -> node.isRunning() && node.isDiskIntact())
                    .forEach(node -> node.getProcess().getGroup().confirmDisk());
        }
    }
}
