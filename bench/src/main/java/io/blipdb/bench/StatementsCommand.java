package io.blipdb.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.statement.StatementCase;
import io.blipdb.bench.statement.StatementTimer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench statements} command. */
@Command(
        name = "statements",
        sortOptions = false,
        description = "Times each class of statement on each endpoint, which are separate servers, and prints the"
                + " ratio of the first to the last. Replaces the tables whose names start with timed_.")
final class StatementsCommand implements Callable<Integer> {
    private static final int MIN_ROUND_COUNT = 3;
    private static final Duration MIN_CASE_DURATION = Duration.ofMillis(500);

    @Mixin
    private TargetOptions targetOptions = new TargetOptions();

    @Option(names = "--rows", description = "Rows of the largest tables (default: ${DEFAULT-VALUE}).")
    private int rowCount = 1000;

    @Option(names = "--cases", paramLabel = "REGEX", description = "Run only the cases whose names contain a match.")
    private Pattern namePattern = Pattern.compile("");

    @Option(names = "--reuse-tables", description = "Use the tables of an earlier run with the same --rows.")
    private boolean reusesTables;

    @Override
    public Integer call() throws SQLException, IOException {
        checkArgument(rowCount >= 1000 && rowCount <= 1_000_000, "--rows (%s) must be from 1000 to 1000000", rowCount);
        boolean correct = true;
        try (var timer = new StatementTimer(targetOptions.createTarget(), rowCount)) {
            if (!reusesTables) {
                StatementCase schema = StatementCase.loadSchema();
                printTiming(schema, timer.measureCase(schema, 1, Duration.ZERO));
            }
            for (StatementCase statementCase : StatementCase.loadCases()) {
                if (namePattern.matcher(statementCase.name()).find()) {
                    StatementTimer.Timing timing = timer.measureCase(statementCase, MIN_ROUND_COUNT, MIN_CASE_DURATION);
                    printTiming(statementCase, timing);
                    correct &= timing.hasEqualAnswers();
                }
            }
        }
        return correct ? 0 : 1;
    }

    private static void printTiming(StatementCase statementCase, StatementTimer.Timing timing) {
        List<Double> medianMillis = timing.medianMillis();
        System.out.printf("%-28s", statementCase.name());
        medianMillis.forEach(millis -> System.out.printf(" %10.2f ms", millis));
        System.out.printf(
                " %7.2fx%s%n",
                medianMillis.getFirst() / medianMillis.getLast(),
                timing.hasEqualAnswers() ? "" : "  DIFFERENT ANSWERS");
    }
}
