package io.blipdb.testkit.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code blipdb simulate}. */
@Command(
        name = "simulate",
        description =
                "Checks the promises of the group and replication layers in seeded simulations with random faults.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int PROGRESS_LINE_COUNT = 20;

    @Option(names = "--seeds", description = "Number of seeds to run (default: ${DEFAULT-VALUE}).")
    long seedCount = 1000;

    @Option(
            names = "--first-seed",
            description = "Start of the range of seeds (default: ${DEFAULT-VALUE}). Those from "
                    + RandomSimulation.FIRST_LEARNER_SEED + " have replicas and standbys.")
    long firstSeed = 1;

    @Option(names = "--threads", description = "Seeds to run in parallel (default: one per core).")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--replay", paramLabel = "SEED", description = "Runs only this seed and prints its events.")
    @Nullable
    Long replaySeed;

    @Override
    public Integer call() {
        checkArgument(seedCount > 0, "--seeds must be positive, got %s", seedCount);
        checkArgument(threadCount > 0, "--threads must be positive, got %s", threadCount);
        boolean passed = replaySeed == null ? runSweep() : replaySeed(replaySeed);
        return passed ? 0 : 1;
    }

    private static boolean replaySeed(long seed) {
        Throwable failure = RandomSimulation.runSeed(seed, Variant.PRODUCTION, System.out::println)
                .failure();
        System.out.println(failure == null ? "All invariants hold." : Throwables.getStackTraceAsString(failure));
        return failure == null;
    }

    private boolean runSweep() {
        long progressStep = Math.max(1, seedCount / PROGRESS_LINE_COUNT);
        SeedSweep sweep = SeedSweep.runSeeds(firstSeed, seedCount, threadCount, completedCount -> {
            if (completedCount % progressStep == 0) {
                System.err.printf("%,d of %,d seeds%n", completedCount, seedCount);
            }
        });
        sweep.getCounts().forEachEntry((category, count) -> System.out.printf("%,13d  %s%n", count, category));
        List<SeedResult> failures = sweep.getFailures();
        failures.forEach(result ->
                System.out.printf("FAILED (blipdb simulate --replay %d): %s%n", result.seed(), result.failure()));
        System.out.printf(
                "%,d seeds, %,d simulated seconds, %d failed%n",
                sweep.getCompletedCount(), sweep.getSimulatedTime().toSeconds(), failures.size());
        return failures.isEmpty();
    }
}
