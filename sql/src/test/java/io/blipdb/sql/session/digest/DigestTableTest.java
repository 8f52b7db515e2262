package io.blipdb.sql.session.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import io.blipdb.sql.parser.ParserOptions;
import org.junit.jupiter.api.Test;

class DigestTableTest {
    private final DigestTable table = new DigestTable();
    private long nowNanos = System.nanoTime();

    @Test
    void fullTableCountsNewStatementsTogetherUntilOldOnesExpire() {
        for (int index = 0; index < DigestTable.MAX_DIGEST_COUNT + 5; index++) {
            recordStatement("SELECT * FROM table" + index);
        }
        assertThat(table.listSummaries()).hasSize(DigestTable.MAX_DIGEST_COUNT + 1);
        assertThat(table.listSummaries().getLast().executionCount()).isEqualTo(5);

        nowNanos += 2 * DigestTable.RETENTION_NANOS;
        recordStatement("SELECT * FROM table0");
        recordStatement("SELECT 1");

        assertThat(table.listSummaries())
                .extracting(DigestSummary::text)
                .containsExactlyInAnyOrder("SELECT * FROM table0", "SELECT ?", null);
    }

    @Test
    void longStatementsShareADigestWhereverTheyAreTruncated() {
        for (int length = 1; length < 30; length++) {
            recordStatement("INSERT INTO t VALUES (1, 'a')" + (", (2, '" + "b".repeat(length) + "')").repeat(5000));
            recordStatement("DELETE FROM t WHERE id IN (1" + (", '" + "b".repeat(length) + "'").repeat(5000) + ")");
        }

        assertThat(table.listSummaries())
                .extracting(DigestSummary::text)
                .containsExactlyInAnyOrder(
                        "INSERT INTO t VALUES (...) /* , ... */ ...", "DELETE FROM t WHERE id IN ...");
    }

    private void recordStatement(String sql) {
        table.getDigest("test", sql, 0, sql.length(), ParserOptions.DEFAULT, nowNanos)
                .recordExecution(nowNanos, nowNanos);
    }
}
