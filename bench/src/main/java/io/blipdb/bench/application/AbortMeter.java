package io.blipdb.bench.application;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Queries;
import io.blipdb.bench.client.Target;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;

/** Runs a workload from all nodes in a closed loop, retries what aborts, and counts commits and aborts. */
public final class AbortMeter {
    private final Target target;
    private final ApplicationWorkload workload;
    private final int terminalCount;
    private final Multiset<String> commits = ConcurrentHashMultiset.create();
    private final Multiset<String> aborts = ConcurrentHashMultiset.create();

    public AbortMeter(Target target, ApplicationWorkload workload, int terminalCount) {
        this.target = target;
        this.workload = workload;
        this.terminalCount = terminalCount;
    }

    /** Replaces the tables whose names start with {@code tpcc_} or {@code app_}. */
    public void loadData() throws SQLException, IOException {
        target.createDatabase();
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            Queries.createSchema(statement, AbortMeter.class);
            statement.execute("""
                    INSERT INTO app_number
                    WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1000)
                    SELECT low.n + 1000 * (high.n - 1) FROM series low JOIN series high ON high.n <= 100""");
            workload.loadData(new Terminal(0, statement), terminalCount);
        }
    }

    /** Returns a line with the rate of commits, and the share of attempts that aborted. */
    public String runWorkload(Duration duration) throws SQLException, InterruptedException {
        long endNanos = System.nanoTime() + duration.toNanos();
        ParallelTasks.runAll(terminalCount, index -> runTerminal(index, endNanos));
        return String.format(
                Locale.ROOT,
                "%,7d commits/s  aborts %5.2f%%  (%s)",
                commits.size() / duration.toSeconds(),
                getAbortPercent(aborts.size(), commits.size()),
                commits.elementSet().stream()
                        .sorted()
                        .map(name -> String.format(
                                Locale.ROOT,
                                "%s %.2f%%",
                                name,
                                getAbortPercent(aborts.count(name), commits.count(name))))
                        .collect(Collectors.joining(", ")));
    }

    public boolean verifyData() throws SQLException {
        try (Connection connection = target.openConnection(target.endpoints().size() - 1);
                Statement statement = connection.createStatement()) {
            return workload.isConsistent(new Terminal(0, statement), commits.size());
        }
    }

    private void runTerminal(int index, long endNanos) throws SQLException {
        try (Connection connection =
                        target.openConnection(index % target.endpoints().size());
                Statement statement = connection.createStatement()) {
            Terminal terminal = new Terminal(index, statement);
            ApplicationWorkload.Transaction transaction = workload.chooseTransaction(terminal, terminalCount);
            while (System.nanoTime() < endNanos) {
                try {
                    statement.execute("BEGIN");
                    transaction.body().execute();
                    statement.execute("COMMIT");
                    commits.add(transaction.name());
                    transaction = workload.chooseTransaction(terminal, terminalCount);
                } catch (SQLTransactionRollbackException conflict) {
                    aborts.add(transaction.name());
                }
            }
        }
    }

    private static double getAbortPercent(int abortCount, int commitCount) {
        return 100.0 * abortCount / Math.max(1, abortCount + commitCount);
    }
}
