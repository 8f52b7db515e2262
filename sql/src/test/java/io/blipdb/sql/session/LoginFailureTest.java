package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.LoginFailures;
import io.blipdb.sql.account.PasswordPolicy;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoginFailureTest {
    private static final String CREATE_USER =
            "CREATE USER app IDENTIFIED BY 'right' FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME 3";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @ParameterizedTest
    @ValueSource(strings = {"caching_sha2_password", "mysql_native_password"})
    void consecutiveFailuresBlockTheAccount(String plugin) {
        root.execute(CREATE_USER.replace("IDENTIFIED", "IDENTIFIED WITH " + plugin));

        assertThat(tryPasswords("wrong", "right", "", "wrong", "right")).containsExactly(1045, 0, 1045, 3955, 3955);
        assertThatThrownBy(() -> database.connect("app", "right", null))
                .hasMessage(
                        "Access denied for user 'app'@'127.0.0.1'. Account is blocked for 3 day(s) (3 day(s) remaining) due to 2 consecutive failed logins.");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER USER app ACCOUNT UNLOCK | 0
            ALTER USER app PASSWORD_LOCK_TIME 3 | 0
            ALTER USER app FAILED_LOGIN_ATTEMPTS 2 | 0
            FLUSH PRIVILEGES | 0
            RENAME USER app TO other; RENAME USER other TO app | 0
            ALTER USER app IDENTIFIED BY 'right' | 3955
            FLUSH TABLES | 3955
            """)
    void someStatementsEndTheBlock(String sql, int expectedErrorNumber) {
        root.execute(CREATE_USER);
        assertThat(tryPasswords("wrong", "wrong")).containsExactly(1045, 3955);

        root.execute(sql);

        assertThat(tryPasswords("right")).containsExactly(expectedErrorNumber);
    }

    @Test
    void bothPasswordsOfARotationWork() {
        root.execute(CREATE_USER + "; ALTER USER app IDENTIFIED BY 'next' RETAIN CURRENT PASSWORD");

        assertThat(tryPasswords("next", "next", "wrong", "right", "wrong", "wrong"))
                .containsExactly(0, 0, 1045, 0, 1045, 3955);
    }

    @Test
    void onlyACountedFailureAndTheSuccessAfterItWrite() {
        root.execute(CREATE_USER + "; CREATE USER other IDENTIFIED BY 'right' FAILED_LOGIN_ATTEMPTS 1");
        long catalogVersion = database.getTransactionManager().getLocalCatalogVersion();
        long seqno = getSeqno();
        assertThat(tryPasswords("right", "right")).containsOnly(0);
        assertThat(getSeqno()).isEqualTo(seqno);
        assertThat(tryPasswords("wrong", "wrong")).containsExactly(1045, 3955);
        seqno = getSeqno();

        assertThat(tryPasswords("wrong", "right", "wrong")).containsOnly(3955);
        assertThat(Stream.of("other", "other", "unknown").map(user -> database.getLoginErrorNumber(user, "wrong")))
                .containsOnly(1045);

        assertThat(getSeqno()).isEqualTo(seqno);
        assertThat(database.getTransactionManager().getLocalCatalogVersion()).isEqualTo(catalogVersion);
    }

    /** A client that got a further challenge would know that its guess is wrong, and could disconnect uncounted. */
    @Test
    void guessAtACachedPasswordCountsWithoutAnotherChallenge() {
        root.execute(CREATE_USER);
        TestConnection connection = database.connect("app", "right", null);
        byte[] nonce = new byte[AuthenticationPlugin.NONCE_BYTES];
        AuthenticationPlugin plugin = AuthenticationPlugin.CACHING_SHA2_PASSWORD;
        var guess = new PasswordProof(plugin.getPluginName(), nonce, plugin.computeResponse("wrong", nonce), null);

        assertThatThrownBy(() -> connection.logIn("app", guess)).hasMessageContaining("using password: YES");
        assertThatThrownBy(() -> connection.logIn("app", guess)).hasMessageContaining("Account is blocked");
    }

    @Test
    void blockEndsAfterTheLockTimeWithANewCount() {
        var policy = new PasswordPolicy(false, null, null, 2, 3);
        Instant end = Instant.EPOCH.plus(Duration.ofDays(3));
        LoginFailures blocked = new LoginFailures(2, 0).addLogin(false, policy, end.minusSeconds(1));

        assertThat(blocked.findBlockError(policy, end.minusSeconds(1), "app", "host"))
                .hasMessageContaining("(1 day(s) remaining)");
        assertThat(blocked.findBlockError(policy, end, "app", "host")).isNull();
        assertThat(blocked.addLogin(false, policy, end).count()).isOne();
        assertThat(blocked.findBlockError(
                        new PasswordPolicy(false, null, null, 2, PasswordPolicy.UNBOUNDED), end, "app", "host"))
                .hasMessageContaining("unlimited day(s) remaining");
    }

    private List<Integer> tryPasswords(String... passwords) {
        return Stream.of(passwords)
                .map(password -> database.getLoginErrorNumber("app", password))
                .toList();
    }

    private long getSeqno() {
        return database.getTransactionManager().executeBlocking(Transaction::getSnapshotSeqno);
    }
}
