package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.application.AbortMeter;
import io.blipdb.bench.application.ApplicationWorkload;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench aborts} command. */
@Command(
        name = "aborts",
        sortOptions = false,
        description =
                "Measures how often the transactions of general applications get error 1213. Replaces tables named tpcc_* and app_*.")
final class AbortsCommand implements Callable<Integer> {
    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Option(
            names = "--workloads",
            split = ",",
            paramLabel = "WORKLOAD",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private ApplicationWorkload[] workloads = ApplicationWorkload.values();

    @Option(names = "--terminals", description = "Connections to all nodes together (default: ${DEFAULT-VALUE}).")
    private int terminalCount = 48;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Time per workload (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 30;

    @Override
    public Integer call() throws SQLException, IOException, InterruptedException {
        checkArgument(
                terminalCount > 0 && durationSeconds > 0,
                "--terminals (%s) and --duration (%s) must be positive",
                terminalCount,
                durationSeconds);
        boolean isCorrect = true;
        for (ApplicationWorkload workload : workloads) {
            AbortMeter meter = new AbortMeter(targetOptions.createTarget(), workload, terminalCount);
            meter.loadData();
            String summary = meter.runWorkload(Duration.ofSeconds(durationSeconds));
            boolean isVerified = meter.verifyData();
            System.out.printf("%-12s %s  %s%n", workload, summary, isVerified ? "verified" : "VERIFICATION FAILED");
            isCorrect &= isVerified;
        }
        return isCorrect ? 0 : 1;
    }
}
