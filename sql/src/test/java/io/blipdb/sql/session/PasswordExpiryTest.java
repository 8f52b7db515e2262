package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected errors are those of MySQL 8.4. */
class PasswordExpiryTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @ParameterizedTest
    @CsvSource({
        "PASSWORD EXPIRE, 0, 0, 1862",
        "PASSWORD EXPIRE INTERVAL 5 DAY, 4, 1, 0",
        "PASSWORD EXPIRE INTERVAL 5 DAY, 6, 0, 1862",
        "PASSWORD EXPIRE NEVER, 6, 5, 0",
        "PASSWORD EXPIRE DEFAULT, 6, 5, 1862",
        "PASSWORD EXPIRE DEFAULT, 6, 0, 0",
        "PASSWORD EXPIRE PASSWORD EXPIRE NEVER, 6, 5, 0"
    })
    void passwordExpiresByItsAge(String option, int ageDays, int defaultLifetimeDays, int expectedErrorNumber) {
        root.execute("SET GLOBAL default_password_lifetime = " + defaultLifetimeDays);
        root.execute("SET timestamp = "
                + Instant.now().minus(Duration.ofDays(ageDays)).getEpochSecond());
        root.execute("CREATE USER app IDENTIFIED BY 'old' " + option);
        root.execute("SET timestamp = DEFAULT; ALTER USER app WITH MAX_USER_CONNECTIONS 9");

        assertThat(database.getLoginErrorNumber("app", "wrong")).isEqualTo(1045);
        assertThat(database.getLoginErrorNumber("app", "old")).isEqualTo(expectedErrorNumber);
        root.execute("ALTER USER app IDENTIFIED BY 'new'");
        assertThat(database.getLoginErrorNumber("app", "new")).isZero();
    }

    @Test
    void futureTimestampDoesNotProlongAPassword() {
        root.execute("SET timestamp = 2147483000; CREATE USER app IDENTIFIED BY 'old'; SET timestamp = DEFAULT");

        assertThat(root.queryRow("SELECT password_last_changed <= NOW() FROM mysql.user WHERE user = 'app'"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER USER USER() IDENTIFIED BY 'new'",
                "ALTER USER app IDENTIFIED BY 'new'",
                "SET PASSWORD = 'new'"
            })
    void sandboxSurvivesAMoveAndEndsWithANewPassword(String change) {
        root.execute("CREATE USER app IDENTIFIED BY 'old' PASSWORD EXPIRE; GRANT ALL ON test.* TO app");
        try (var original = new TestConnection(database.getEngine());
                var moved = new TestConnection(database.getEngine())) {
            original.logInWithExpiredPassword("app", "old");
            moved.importSettings(
                    original.callSession(session -> session.getMigration().exportSettings()), 1);

            for (String sql : List.of(
                    "SELECT 1",
                    "SET @a = 1",
                    "USE test",
                    "COMMIT",
                    "SELECT * FROM test.missing",
                    "CREATE TABLE test.seat (id INT)",
                    "PREPARE later FROM 'DO 1'")) {
                assertThat(moved.getErrorNumber(sql)).as(sql).isEqualTo(1820);
                assertThatThrownBy(() -> moved.prepare(sql)).hasMessageContaining("must reset your password");
            }
            assertThat(moved.getErrorNumber("SELEC")).isEqualTo(1064);
            assertThat(moved.getErrorNumber("ALTER USER app PASSWORD EXPIRE NEVER"))
                    .isEqualTo(1227);
            assertThat(moved.getErrorNumber("SELECT 1")).isEqualTo(1820);

            moved.executePrepared(change);

            assertThat(moved.queryRow("SELECT 1")).isEqualTo("1");
            assertThat(original.getErrorNumber("SELECT 1")).isEqualTo(1820);
            assertThat(database.getLoginErrorNumber("app", "new")).isZero();
        }
    }

    @Test
    void expiryLeavesOpenSessionsAlone() {
        root.execute("CREATE USER app");
        TestConnection open = database.connect("app", "", null);

        root.execute("ALTER USER app PASSWORD EXPIRE; ALTER USER app PASSWORD EXPIRE NEVER");

        assertThat(open.queryRow("SELECT 1")).isEqualTo("1");
        assertThat(database.getLoginErrorNumber("app", "")).isEqualTo(1862);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PASSWORD EXPIRE INTERVAL 0 DAY",
                "PASSWORD EXPIRE INTERVAL 65536 DAY",
                "FAILED_LOGIN_ATTEMPTS 32768",
                "PASSWORD_LOCK_TIME 32768"
            })
    void valueOutOfRangeIsRefused(String option) {
        assertThat(root.getErrorNumber("CREATE USER app " + option)).isEqualTo(1525);
    }
}
