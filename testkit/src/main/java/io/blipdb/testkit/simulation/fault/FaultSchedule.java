package io.blipdb.testkit.simulation.fault;

import static java.util.Objects.requireNonNull;

import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Injects overlapping random faults. Each seed enables a different subset of them, which reaches rare combinations more
 * often than always mixing all.
 */
public final class FaultSchedule {
    private static final double SEQUENCER_TARGET_PROBABILITY = 0.4;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FailureBudget budget;
    private final Reconfigurations reconfigurations;
    private final List<Fault> faults = new ArrayList<>();
    private final List<Fault> interruptions;
    private final Map<Integer, Runnable> repairsByFaultId = new TreeMap<>();
    private final Gate gate = new Gate();
    private final long meanGapNanos;
    private final double maxDurationMillis;
    private int faultCount;

    public FaultSchedule(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getContext().scheduler();
        this.budget = new FailureBudget(cluster);
        NetworkFaults network = new NetworkFaults(cluster);
        ProcessFaults process = new ProcessFaults(cluster);
        faults.addAll(network.listFaults());
        faults.addAll(process.listFaults());
        DiskFaults diskFaults = new DiskFaults(cluster, budget);
        faults.addAll(diskFaults.listFaults());
        reconfigurations = new Reconfigurations(
                cluster,
                budget,
                diskFaults,
                fault -> scheduleWhileActive(
                        scheduler.drawNanos(20, 500),
                        () -> injectFault(fault, scheduler.drawElement(cluster.getNodes()))));
        faults.addAll(reconfigurations.listFaults());
        Collections.shuffle(faults, scheduler.getRandom());
        faults.subList(scheduler.drawElement(List.of(3, 6, 12, faults.size())), faults.size())
                .clear();
        interruptions = List.of(
                new Fault("isolation at a protocol step", network::isolateNode),
                new Fault("partition at a protocol step", network::partitionRandomly),
                new Fault("bulk stall at a protocol step", network::stallBulkTraffic),
                new Fault("log stall at a protocol step", node -> ProcessFaults.stallDevice(node.getLogDevice())),
                new Fault("pause at a protocol step", ProcessFaults::pauseNode),
                new Fault("power loss at a protocol step", process::cutPower),
                new Fault("failed write at a protocol step", process::failWrite));
        meanGapNanos = scheduler.drawNanos(100, 800);
        maxDurationMillis = scheduler.drawElement(List.of(400, 3000));
    }

    public FailureBudget getBudget() {
        return budget;
    }

    public void start() {
        if (scheduler.drawChance(0.5)) {
            cluster.getContext().trace().recordEvent("configuration files stay stale");
            cluster.keepConfigurationFilesStale();
        }
        double interruptionProbability = scheduler.drawElement(List.of(0.0, 0.05, 0.2, 0.5));
        cluster.getContext().protocolStepListeners().add(node -> {
            if (scheduler.drawChance(interruptionProbability)) {
                scheduleWhileActive(
                        scheduler.drawNanos(0.01, 30), () -> injectFault(scheduler.drawElement(interruptions), node));
            }
        });
        scheduleNextFault();
        if (!cluster.getLearnerNodes().isEmpty()) {
            scheduleNextLearnerFault(new LearnerFaults(cluster).listFaults());
        }
    }

    /** Ends all faults and injects no more. */
    public void stop() {
        gate.terminate();
        List.copyOf(repairsByFaultId.keySet()).forEach(this::repairFault);
        reconfigurations.startAbsentNodes();
    }

    private void scheduleNextFault() {
        scheduleWhileActive((long) (meanGapNanos * scheduler.getRandom().nextExponential()), () -> {
            SimulatedNode anyNode = scheduler.drawElement(cluster.getNodes());
            boolean targetsSequencer = scheduler.drawChance(SEQUENCER_TARGET_PROBABILITY);
            injectFault(
                    scheduler.drawElement(faults),
                    targetsSequencer ? cluster.findSequencer().orElse(anyNode) : anyNode);
            scheduleNextFault();
        });
    }

    private void scheduleNextLearnerFault(List<Fault> learnerFaults) {
        scheduleWhileActive((long) (2 * meanGapNanos * scheduler.getRandom().nextExponential()), () -> {
            injectFault(scheduler.drawElement(learnerFaults), scheduler.drawElement(cluster.getLearnerNodes()));
            scheduleNextLearnerFault(learnerFaults);
        });
    }

    private void injectFault(Fault fault, SimulatedNode target) {
        int faultId = faultCount++;
        long durationNanos = scheduler.drawNanos(20, maxDurationMillis);
        cluster.getContext().trace().recordEvent("fault: " + fault.name(), target, Duration.ofNanos(durationNanos));
        repairsByFaultId.put(faultId, fault.injector().apply(target));
        scheduleWhileActive(durationNanos, () -> repairFault(faultId));
    }

    private void repairFault(int faultId) {
        requireNonNull(repairsByFaultId.remove(faultId)).run();
    }

    private void scheduleWhileActive(long delayNanos, Runnable action) {
        scheduler.scheduleAfter(delayNanos, () -> gate.runWhenOpen(action));
    }
}
