package io.blipdb.testkit.differential;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a stored definition has another meaning than in a real MySQL 8.4. */
@Timeout(300)
class DefinitionKnownIssuesTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RENAME TABLE seat TO hall_seat", "ALTER TABLE seat CHANGE id seat_id INT"})
    @ExpectedFailure(
            issue = "read_locked_child_refuses_parent_rename",
            message = "MySQL: 0 affected, BlipDB: error 1099")
    void parentIsRenamedWhileItsChildIsLockedForReading(String rename) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY);
                CREATE TABLE ticket (id INT, FOREIGN KEY (id) REFERENCES seat (id));
                LOCK TABLES seat WRITE, ticket READ;
                %s""".formatted(rename));
    }
}
