package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.neighbor.Neighbor;
import io.blipdb.bench.neighbor.NeighborRun;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench neighbor} command. */
@Command(
        name = "neighbor",
        sortOptions = false,
        description =
                "Runs a heavy client, to be started beside 'bench'. Creates tables named neighbor_*. Exits with 1 after an error or an election.")
final class NeighborCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NEIGHBOR", description = "One of ${COMPLETION-CANDIDATES}.")
    private Neighbor neighbor = Neighbor.BULK_UPDATE;

    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Time in which statements start; 0 only loads missing data (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 30;

    @Option(
            names = "--connections",
            description = "Connections to all endpoints together (default: depends on NEIGHBOR, from 1 to 1000).")
    private @Nullable Integer connectionCount;

    @Override
    public Integer call() throws SQLException, InterruptedException {
        int count = Objects.requireNonNullElse(connectionCount, neighbor.getDefaultConnectionCount());
        checkArgument(
                count > 0 && durationSeconds >= 0,
                "--connections (%s) must be positive and --duration (%s) must not be negative",
                count,
                durationSeconds);
        var run = new NeighborRun(targetOptions.createTarget(), neighbor);
        run.loadData();
        return durationSeconds == 0 || run.runConnections(count, Duration.ofSeconds(durationSeconds), System.out)
                ? 0
                : 1;
    }
}
