package io.blipdb.testkit.interleaving;

import com.google.common.collect.ImmutableList;

/**
 * The tables of the interleavings. Every execution has rows of its own, selected by the column {@code run}, so that it
 * meets neither the data nor the lock statistics of an earlier one.
 */
final class BookingSchema {
    /** Generated ids are long, which is how {@link SerialOracle} recognizes them. */
    static final ImmutableList<String> DEFINITIONS =
            ImmutableList.of("""
            CREATE TABLE event (run INT, id INT, sold INT CHECK (sold BETWEEN 0 AND 3), capacity INT, price INT,
              PRIMARY KEY (run, id))""", """
            CREATE TABLE seat (run INT, id INT, event_id INT, code INT, section INT, buyer INT,
              PRIMARY KEY (run, id), UNIQUE (run, code), KEY (run, section),
              FOREIGN KEY (run, event_id) REFERENCES event (run, id) ON DELETE CASCADE)""", """
            CREATE TABLE hold (run INT, id INT, seat_id INT, PRIMARY KEY (run, id),
              FOREIGN KEY (run, seat_id) REFERENCES seat (run, id))""", """
            CREATE TABLE ticket (id BIGINT AUTO_INCREMENT PRIMARY KEY, run INT, buyer INT, token VARCHAR(40),
              KEY (run, buyer)) AUTO_INCREMENT = 1000000000""", "CREATE TABLE marker (run INT PRIMARY KEY, writer INT)");

    static final ImmutableList<String> INITIAL_ROWS = ImmutableList.of(
            "BEGIN",
            "INSERT INTO event VALUES (:run, 1, 0, 1, 50), (:run, 2, 3, 3, 60)",
            "INSERT INTO seat VALUES (:run, 1, 1, 10, 1, NULL), (:run, 2, 1, 20, 1, NULL), (:run, 4, 1, 40, 2, 9)",
            "INSERT INTO marker VALUES (:run, 0)",
            "COMMIT");

    /** Reads every table, and the secondary indexes of {@code seat} through queries that they cover. */
    static final ImmutableList<String> FINAL_QUERIES = ImmutableList.of(
            "BEGIN",
            "SELECT id, sold, capacity, price FROM event WHERE run = :run ORDER BY id",
            "SELECT id, event_id, code, section, buyer FROM seat WHERE run = :run ORDER BY id",
            "SELECT code, id FROM seat WHERE run = :run AND code > 0 ORDER BY code",
            "SELECT section, id FROM seat WHERE run = :run AND section > 0 ORDER BY section, id",
            "SELECT id, seat_id FROM hold WHERE run = :run ORDER BY id",
            "SELECT buyer, id, token FROM ticket WHERE run = :run ORDER BY buyer, id",
            "SELECT writer FROM marker WHERE run = :run",
            "COMMIT");

    private BookingSchema() {}

    static String bindRun(String sql, int runId) {
        return sql.replace(":run", Integer.toString(runId));
    }
}
