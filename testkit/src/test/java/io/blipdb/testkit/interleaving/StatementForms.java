package io.blipdb.testkit.interleaving;

import com.google.common.collect.ImmutableList;
import java.util.stream.Stream;

/**
 * One example of each form of statement, on the few rows of {@link BookingSchema}, so that most pairs overlap. {@code
 * :me} is the number of the client, and {@code :key} the first value of the previous response, or 0.
 */
final class StatementForms {
    /** Statements that lock or write whatever they read, and so are serializable above READ COMMITTED. */
    static final ImmutableList<String> LOCKING = splitLines("""
            SELECT buyer FROM seat WHERE run = :run AND id = 1 FOR UPDATE
            SELECT buyer FROM seat WHERE run = :run AND id = 3 FOR UPDATE
            SELECT id, buyer FROM seat WHERE run = :run AND section = 1 ORDER BY id FOR UPDATE
            SELECT id, buyer FROM seat WHERE run = :run AND code = 20 FOR SHARE
            SELECT sold, capacity FROM event WHERE run = :run AND id = 1 FOR SHARE
            SELECT buyer FROM seat WHERE run = :run AND id = 1 FOR UPDATE NOWAIT
            SELECT id FROM seat WHERE run = :run AND buyer IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; \
            UPDATE seat SET buyer = :me WHERE run = :run AND id = :key
            UPDATE seat SET buyer = :me WHERE run = :run AND id = 1 AND buyer IS NULL
            UPDATE seat SET buyer = :me WHERE run = :run AND buyer IS NULL ORDER BY id DESC LIMIT 1
            UPDATE seat SET section = 3 - section WHERE run = :run AND code = 20
            UPDATE seat SET id = 3 WHERE run = :run AND id = 2
            UPDATE seat SET code = 60 - code WHERE run = :run ORDER BY id
            UPDATE event SET capacity = 0, price = 40 + :me WHERE run = :run AND id = 1
            INSERT INTO seat VALUES (:run, 3, 2, 30 + :me, 1, NULL)
            INSERT INTO seat VALUES (:run, 4 + :me, 1, 30, 2, :me)
            INSERT INTO seat VALUES (:run, 3, 1, 30, 1, NULL), (:run, 5, 1, 10, 1, NULL)
            INSERT IGNORE INTO seat VALUES (:run, 2, 1, 25, 2, :me), (:run, 3, 1, 30, 2, :me); SHOW WARNINGS
            INSERT INTO seat VALUES (:run, 3, 1, 10, 1, :me) ON DUPLICATE KEY UPDATE buyer = IFNULL(buyer, 0) + :me
            REPLACE INTO seat VALUES (:run, 2, 1, 40, 2, :me)
            DELETE FROM seat WHERE run = :run AND id = 1
            DELETE FROM seat WHERE run = :run AND section = 1 AND buyer IS NULL
            DELETE FROM event WHERE run = :run AND id = 1
            DELETE FROM event WHERE run = :run AND id = 2
            INSERT INTO hold VALUES (:run, :me, 1)
            INSERT INTO hold VALUES (:run, :me, 3)
            """);

    /** Those of {@link #LOCKING} that depend on no absent key or rejected row, and so are serializable at every level. */
    static final ImmutableList<String> ROW_LOCKING = LOCKING.stream()
            .filter(form -> Stream.of(
                            "id = 3 FOR UPDATE",
                            "section = 1",
                            "code = 20",
                            "DESC LIMIT 1",
                            "SET code",
                            "(:run, 5, 1, 10",
                            "INSERT IGNORE",
                            "ON DUPLICATE KEY")
                    .noneMatch(form::contains))
            .collect(ImmutableList.toImmutableList());

    /** Guarded deltas, at SERIALIZABLE. The last one violates a CHECK, unless the one before it has run. */
    static final ImmutableList<String> DELTAS = splitLines("""
            UPDATE event SET sold = sold + 1 WHERE run = :run AND id = 1 AND sold + 1 <= capacity
            UPDATE event SET sold = sold + 2, price = :me WHERE run = :run AND id = 1
            UPDATE event SET capacity = capacity - 1 WHERE run = :run AND id = 1 AND capacity >= 1
            UPDATE event SET sold = sold + 1 WHERE run = :run AND id = 1; SELECT sold FROM event WHERE run = :run AND id = 1
            UPDATE event SET sold = sold - 1 WHERE run = :run AND id = 2
            UPDATE event SET sold = sold + 1 WHERE run = :run AND id = 2
            """);

    /** Queries, and writes that depend on rows that they do not lock. */
    static final ImmutableList<String> PLAIN_READS = splitLines("""
            SELECT sold FROM event WHERE run = :run AND id = 1
            SELECT price FROM event WHERE run = :run AND id = 1
            SELECT buyer FROM seat WHERE run = :run AND id IN (1, 3) ORDER BY id
            SELECT id FROM seat WHERE run = :run AND code = 30
            SELECT COUNT(*) FROM seat WHERE run = :run AND section = 1
            SELECT id FROM seat WHERE run = :run AND section = 1 AND buyer IS NOT NULL ORDER BY id
            SELECT MAX(code) FROM seat WHERE run = :run
            SELECT id FROM seat WHERE run = :run AND id < 4 ORDER BY id DESC LIMIT 1
            SELECT s.id, e.price FROM seat s JOIN event e ON e.run = s.run AND e.id = s.event_id \
            WHERE s.run = :run AND NOT EXISTS (SELECT 1 FROM hold h WHERE h.run = s.run AND h.seat_id = s.id) ORDER BY s.id
            SELECT (SELECT id FROM seat WHERE run = :run AND buyer IS NULL)
            INSERT INTO hold SELECT run, 10 * :me + id, id FROM seat WHERE run = :run AND buyer IS NULL
            UPDATE event SET price = (SELECT COUNT(*) FROM hold WHERE run = :run) WHERE run = :run AND id = 1
            UPDATE event e JOIN seat s ON s.run = e.run AND s.event_id = e.id SET e.price = s.section \
            WHERE e.run = :run AND s.id = 2
            """);

    /**
     * Statements whose results a replay has to reproduce or notice: clocks, random values, generated ids, warnings, row
     * counts and user variables. Most also scan rows that they do not report, which a replay may hide a conflict on.
     */
    static final ImmutableList<String> REPLAY_INPUTS = splitLines("""
            INSERT INTO ticket (run, buyer, token) VALUES (:run, :me, RAND()), (:run, :me, UUID()); \
            SELECT LAST_INSERT_ID(); SELECT COUNT(*) FROM seat WHERE run = :run AND buyer = 9
            INSERT INTO ticket (run, buyer, token) SELECT run, :me, CONCAT(UNIX_TIMESTAMP(NOW(6)), :me) FROM seat \
            WHERE run = :run AND buyer = 9; SELECT id, token FROM ticket WHERE run = :run AND buyer = :me ORDER BY id
            SELECT CONCAT(COUNT(*), '_', RAND()) INTO @token FROM seat WHERE run = :run AND buyer = 9; \
            INSERT INTO ticket (run, buyer, token) VALUES (:run, :me, @token)
            SELECT COUNT(*) FROM seat WHERE run = :run AND 1 / (section - 1) > 5
            UPDATE seat SET buyer = buyer WHERE run = :run AND section = 1; SELECT ROW_COUNT()
            SELECT SQL_CALC_FOUND_ROWS id FROM seat WHERE run = :run ORDER BY id LIMIT 1; SELECT FOUND_ROWS()
            SET @total = (SELECT SUM(section) FROM seat WHERE run = :run); INSERT INTO hold VALUES (:run, 100 * :me + IFNULL(@total, 0), NULL)
            """);

    static final ImmutableList<String> ALL = ImmutableList.<String>builder()
            .addAll(LOCKING)
            .addAll(DELTAS)
            .addAll(PLAIN_READS)
            .addAll(REPLAY_INPUTS)
            .build();

    private StatementForms() {}

    private static ImmutableList<String> splitLines(String text) {
        return text.lines().collect(ImmutableList.toImmutableList());
    }
}
