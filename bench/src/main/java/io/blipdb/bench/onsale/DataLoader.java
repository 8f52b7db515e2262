package io.blipdb.bench.onsale;

import static io.blipdb.bench.client.Queries.queryNumber;

import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Queries;
import io.blipdb.bench.client.Target;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Creates the schema and loads a run's rows. It only adds rows, so a large history is loaded once and reused. */
final class DataLoader {
    private static final int CONNECTION_COUNT = 16;
    private static final int ROWS_PER_INSERT = 500;
    private static final int MAXIMUM_ATTEMPTS = 10;
    private static final int MAXIMUM_CLIENT_COUNT = 100;

    @FunctionalInterface
    private interface RowFormatter {
        String formatRow(RowGenerator generator, long rowIndex);
    }

    private final Target target;
    private final PrintStream output;

    DataLoader(Target target, PrintStream output) {
        this.target = target;
        this.output = output;
    }

    /** Extends the history to {@code historyBytes} and adds new events with seats for {@code expectedWriteCount}. */
    RunState loadRun(long historyBytes, long expectedWriteCount)
            throws SQLException, IOException, InterruptedException {
        target.createDatabase();
        long storedCount;
        SeatInventory inventory;
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            Queries.createSchema(statement, DataLoader.class);
            storedCount =
                    queryNumber(statement, "SELECT MAX(id) FROM bookings WHERE id < " + RunState.BOOKING_ID_RANGE);
            inventory = reserveEvents(statement, expectedWriteCount);
            // Connections insert in parallel, so an interrupted load leaves gaps just below its highest id.
            long tailCount = Math.min(storedCount, 100_000);
            if (queryNumber(
                            statement,
                            "SELECT COUNT(*) FROM bookings WHERE id > " + (storedCount - tailCount) + " AND id <= "
                                    + storedCount)
                    != tailCount) {
                throw new SQLException(
                        "database " + target.database() + " holds an interrupted load; drop it and run again");
            }
        }
        long pastBookingCount = Math.max(storedCount, historyBytes / RowGenerator.PAST_BOOKING_BYTES);
        int firstEventId = inventory.getFirstEventId();
        insertRows(
                "past bookings",
                RowGenerator.INSERT_BOOKING,
                pastBookingCount - storedCount,
                (rows, index) -> rows.formatPastBooking(storedCount + 1 + index));
        insertRows(
                "seats",
                RowGenerator.INSERT_SEAT,
                (long) inventory.getEventCount() * SeatInventory.SEATS_PER_EVENT,
                (_, index) -> RowGenerator.formatSeat(
                        firstEventId + index / SeatInventory.SEATS_PER_EVENT, index % SeatInventory.SEATS_PER_EVENT));
        return new RunState(inventory, pastBookingCount, new Findings());
    }

    /** Inserts the run's events in one statement, so that of the clients that start together only one gets these ids. */
    private static SeatInventory reserveEvents(Statement statement, long expectedWriteCount) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            int firstEventId = 1 + (int) queryNumber(statement, "SELECT MAX(id) FROM events");
            SeatInventory inventory = new SeatInventory(firstEventId, expectedWriteCount);
            RowGenerator generator = new RowGenerator(new SplittableRandom(firstEventId));
            try {
                statement.execute(LongStream.range(firstEventId, firstEventId + inventory.getEventCount())
                        .mapToObj(generator::formatEvent)
                        .collect(Collectors.joining(",", RowGenerator.INSERT_EVENT, "")));
                return inventory;
            } catch (SQLTransactionRollbackException | SQLIntegrityConstraintViolationException conflict) {
                if (attempt == MAXIMUM_CLIENT_COUNT) {
                    throw conflict;
                }
            }
        }
    }

    private void insertRows(String label, String insertPrefix, long rowCount, RowFormatter formatter)
            throws SQLException, InterruptedException {
        ProgressBar progress = new ProgressBar(output, "Loading " + label, rowCount);
        AtomicLong nextRow = new AtomicLong();
        ParallelTasks.runAll((int) Math.min(CONNECTION_COUNT, Math.ceilDiv(rowCount, ROWS_PER_INSERT)), taskIndex -> {
            try (Connection connection =
                            target.openConnection(taskIndex % target.endpoints().size());
                    Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                for (long start = nextRow.getAndAdd(ROWS_PER_INSERT);
                        start < rowCount;
                        start = nextRow.getAndAdd(ROWS_PER_INSERT)) {
                    long end = Math.min(rowCount, start + ROWS_PER_INSERT);
                    RowGenerator generator = new RowGenerator(new SplittableRandom(start).split());
                    executeWithRetries(
                            statement,
                            LongStream.range(start, end)
                                    .mapToObj(index -> formatter.formatRow(generator, index))
                                    .collect(Collectors.joining(",", insertPrefix, "")));
                    progress.advance(end - start);
                }
            }
        });
    }

    private static void executeWithRetries(Statement statement, String sql) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                statement.execute(sql);
                return;
            } catch (SQLTransactionRollbackException conflict) {
                if (attempt == MAXIMUM_ATTEMPTS) {
                    throw conflict;
                }
            }
        }
    }
}
