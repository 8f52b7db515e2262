package io.blipdb.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Repeats {@code statements.sql}, the common forms of OLTP statements, in a database of its own. */
final class WarmUpClient {
    private static final Pattern PARAMETER = Pattern.compile(":(\\w+)");
    private static final int ITERATIONS_PER_CONNECTION = 100;
    private static final int LIVE_DOCUMENT_COUNT = 1000;

    private record Step(PreparedStatement statement, List<String> parameterNames) {}

    private final SplittableRandom random = new SplittableRandom();
    private final ScratchDatabase database;
    private final String databaseName;
    private long iterationCount;

    WarmUpClient(ScratchDatabase database, String databaseName) {
        this.database = database;
        this.databaseName = databaseName;
    }

    /** Runs until {@code acquireIteration} returns false. */
    void runStatements(BooleanSupplier acquireIteration) throws SQLException, IOException {
        createSchema();
        boolean isRunning = true;
        // Reconnecting covers logins and both protocols.
        for (int connectionIndex = 0; isRunning; connectionIndex++) {
            try (Connection connection = database.openConnection(connectionIndex % 3 == 1)) {
                connection.setCatalog(databaseName);
                runRareStatements(connection);
                isRunning = runIterations(prepareSteps(connection), acquireIteration);
            }
        }
    }

    private void createSchema() throws SQLException, IOException {
        try (Connection connection = database.openConnection(false);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + databaseName);
            connection.setCatalog(databaseName);
            for (String sql : readScript("schema.sql")) {
                statement.execute(sql);
            }
        }
    }

    /** Covers errors, monitoring and schema changes, and has every statement planned again, which compiles the planner. */
    private static void runRareStatements(Connection connection) throws SQLException, IOException {
        for (String sql : readScript("rare-statements.sql")) {
            try (Statement statement = connection.createStatement()) {
                statement.execute(sql);
            } catch (SQLIntegrityConstraintViolationException expected) {
                // The script inserts a duplicate key.
            }
        }
    }

    private boolean runIterations(List<Step> steps, BooleanSupplier acquireIteration) throws SQLException {
        for (int index = 0; index < ITERATIONS_PER_CONNECTION; index++) {
            if (!acquireIteration.getAsBoolean()) {
                return false;
            }
            Map<String, Object> valueByName = generateValues();
            for (Step step : steps) {
                executeStep(step, valueByName);
            }
        }
        return true;
    }

    private Map<String, Object> generateValues() {
        long id = LIVE_DOCUMENT_COUNT + iterationCount++;
        int position = random.nextInt(16);
        return Map.of(
                "id",
                id,
                "earlier",
                id - random.nextLong(Math.min(iterationCount, LIVE_DOCUMENT_COUNT)),
                "expired",
                id - LIVE_DOCUMENT_COUNT,
                "list",
                random.nextInt(1 + random.nextInt(50)),
                "position",
                position,
                "next",
                position + 1,
                "name",
                Long.toHexString(random.nextLong()) + "-" + id,
                "amount",
                BigDecimal.valueOf(random.nextInt(100_000), 2),
                "text",
                "Some \"text\". ".repeat(1 + random.nextInt(40)));
    }

    private static List<Step> prepareSteps(Connection connection) throws SQLException, IOException {
        List<Step> steps = new ArrayList<>();
        for (String sql : readScript("statements.sql")) {
            steps.add(new Step(
                    connection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?")),
                    PARAMETER
                            .matcher(sql)
                            .results()
                            .map(match -> match.group(1))
                            .toList()));
        }
        return steps;
    }

    private static void executeStep(Step step, Map<String, Object> valueByName) throws SQLException {
        for (int index = 0; index < step.parameterNames().size(); index++) {
            step.statement()
                    .setObject(index + 1, valueByName.get(step.parameterNames().get(index)));
        }
        step.statement().execute();
    }

    private static List<String> readScript(String fileName) throws IOException {
        String script = Resources.toString(Resources.getResource(WarmUpClient.class, fileName), UTF_8);
        return Splitter.on(';').trimResults().omitEmptyStrings().splitToList(script);
    }
}
