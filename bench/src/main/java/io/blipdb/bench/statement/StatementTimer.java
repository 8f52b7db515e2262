package io.blipdb.bench.statement;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.blipdb.bench.client.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Executes a {@link StatementCase} on one connection to each server, alternately, and compares their answers. */
public final class StatementTimer implements AutoCloseable {
    private static final int FETCH_ROW_COUNT = 1000;
    private static final int ID_COUNT = 2000;

    /**
     * The median time on each server, and whether all executions had the same rows, in any order, and update counts.
     */
    public record Timing(List<Double> medianMillis, boolean hasEqualAnswers) {}

    private final List<Connection> connections = new ArrayList<>();
    private final int rowCount;
    private final Path dataFile;
    private final String valueList;
    private final String idList;

    /**
     * {@code rowCount} replaces {@code {rows}}. {@code {file}} has a tenth as many rows, {@code {values}} a hundredth.
     * {@code {ids}} is a list of 2,000 keys.
     */
    public StatementTimer(Target target, int rowCount) throws SQLException, IOException {
        this.rowCount = rowCount;
        for (int index = 0; index < target.endpoints().size(); index++) {
            target.createDatabase(index);
            connections.add(target.openConnection(index));
        }
        List<String> rows = IntStream.range(0, rowCount / 10)
                .mapToObj(id ->
                        id + "," + id * 7919L % 1000 + ",'" + Long.toHexString(id * 0x9E3779B97F4A7C15L) + "',19.99")
                .toList();
        dataFile = Files.write(Files.createTempFile("blipdb-bench", ".csv"), rows);
        valueList = rows.stream().limit(rowCount / 100).collect(Collectors.joining("),(", "(", ")"));
        idList = IntStream.range(0, ID_COUNT)
                .mapToObj(index -> Long.toString(index * 7919L % (rowCount / 10)))
                .collect(Collectors.joining(","));
    }

    /** Repeats {@code statementCase} at least {@code minRoundCount} times, and for at least {@code minDuration}. */
    public Timing measureCase(StatementCase statementCase, int minRoundCount, Duration minDuration)
            throws SQLException {
        List<String> statements = expandPlaceholders(statementCase.statements());
        List<List<Long>> samplesNanos =
                connections.stream().<List<Long>>map(_ -> new ArrayList<>()).toList();
        Set<Long> checksums = new HashSet<>();
        long endNanos = System.nanoTime() + minDuration.toNanos();
        for (int round = 0; round < minRoundCount || System.nanoTime() < endNanos; round++) {
            for (int index = 0; index < connections.size(); index++) {
                long startNanos = System.nanoTime();
                checksums.add(executeStatements(connections.get(index), statements));
                samplesNanos.get(index).add(System.nanoTime() - startNanos);
                executeStatements(connections.get(index), expandPlaceholders(statementCase.cleanupStatements()));
            }
        }
        return new Timing(
                Lists.transform(samplesNanos, samples -> Quantiles.median().compute(samples) / 1e6),
                checksums.size() == 1);
    }

    @Override
    public void close() throws SQLException, IOException {
        Files.delete(dataFile);
        for (Connection connection : connections) {
            connection.close();
        }
    }

    private List<String> expandPlaceholders(List<String> statements) {
        return statements.stream()
                .map(sql -> sql.replace("{rows}", Integer.toString(rowCount))
                        .replace("{half}", Integer.toString(rowCount / 2))
                        .replace("{file}", dataFile.toString())
                        .replace("{ids}", idList)
                        .replace("{values}", valueList))
                .toList();
    }

    /** Returns a checksum of the answers. */
    private static long executeStatements(Connection connection, List<String> statements) throws SQLException {
        long checksum = 0;
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            for (String sql : statements) {
                checksum +=
                        statement.execute(sql) ? computeChecksum(statement.getResultSet()) : statement.getUpdateCount();
            }
        }
        return checksum;
    }

    private static long computeChecksum(ResultSet rows) throws SQLException {
        int columnCount = rows.getMetaData().getColumnCount();
        long checksum = 0;
        while (rows.next()) {
            long rowHash = 1;
            for (int column = 1; column <= columnCount; column++) {
                rowHash = rowHash * 31 + Objects.hashCode(rows.getString(column));
            }
            checksum += rowHash * rowHash;
        }
        return checksum;
    }
}
