package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.contention.HotSale;
import io.blipdb.bench.contention.HotSaleResult;
import io.blipdb.bench.contention.SalePattern;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench hot-event} command. */
@Command(
        name = "hot-event",
        sortOptions = false,
        description =
                "Sells one event from all nodes with each contended pattern. Replaces the tables whose names start with hot_.")
final class HotEventCommand implements Callable<Integer> {
    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Option(
            names = "--patterns",
            split = ",",
            paramLabel = "PATTERN",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private SalePattern[] patterns = SalePattern.values();

    @Option(names = "--stock", description = "Units on sale (default: 100,000 to 2,000,000, by pattern).")
    private @Nullable Integer stock;

    @Option(
            names = "--isolation",
            paramLabel = "LEVEL",
            description = "One of ${COMPLETION-CANDIDATES} (default: the server's).")
    private HotSale.@Nullable Isolation isolation;

    @Option(names = "--connections", description = "Connections per node (default: ${DEFAULT-VALUE}).")
    private int connectionsPerNode = 32;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "Measured time per pattern (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 10;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Time before measuring (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 3;

    @Override
    public Integer call() throws SQLException, IOException, InterruptedException {
        checkArgument(
                connectionsPerNode > 0 && durationSeconds > 0,
                "--connections (%s) and --duration (%s) must be positive",
                connectionsPerNode,
                durationSeconds);
        boolean correct = true;
        for (SalePattern pattern : patterns) {
            HotSale sale = new HotSale(
                    targetOptions.createTarget(),
                    pattern,
                    Objects.requireNonNullElse(stock, pattern.getDefaultStock()),
                    isolation);
            sale.loadData();
            HotSaleResult result = sale.runSale(
                    connectionsPerNode, Duration.ofSeconds(warmupSeconds), Duration.ofSeconds(durationSeconds));
            System.out.printf(
                    "%-19s %s%n  by second: %s%n",
                    pattern, result.formatLine(), result.timing().ratesBySecond());
            correct &= result.violations().isEmpty();
        }
        return correct ? 0 : 1;
    }
}
