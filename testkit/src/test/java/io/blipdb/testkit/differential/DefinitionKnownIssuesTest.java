package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a stored definition has another meaning than in a real MySQL 8.4. */
@Timeout(300)
class DefinitionKnownIssuesTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    @ExpectedFailure(issue = "view_reads_outer_column", message = "MySQL: error 1356, BlipDB: \\[2]")
    void viewFailsAfterAColumnOfItsSubqueryIsRenamed() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (seat_id INT);
                CREATE TABLE sale (seat_id INT);
                INSERT INTO seat VALUES (1), (2);
                INSERT INTO sale VALUES (2);
                CREATE VIEW sold AS SELECT seat_id FROM seat WHERE seat_id IN (SELECT seat_id FROM sale);
                ALTER TABLE sale RENAME COLUMN seat_id TO seat_number;
                SELECT COUNT(*) FROM sold""");
    }
}
