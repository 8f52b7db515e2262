package io.blipdb.sql.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected texts are those of MySQL 8.4, which lacks only MAX_STATEMENT_TIME and MAX_CONCURRENT_STATEMENTS. */
class ShowCreateUserTest {
    private static final String REUSE_CLAUSES =
            "PASSWORD HISTORY DEFAULT PASSWORD REUSE INTERVAL DEFAULT PASSWORD REQUIRE CURRENT DEFAULT";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PASSWORD EXPIRE | REQUIRE NONE PASSWORD EXPIRE ACCOUNT UNLOCK %s
            PASSWORD EXPIRE NEVER PASSWORD_LOCK_TIME 3 | REQUIRE NONE PASSWORD EXPIRE NEVER ACCOUNT UNLOCK %s PASSWORD_LOCK_TIME 3
            DEFAULT ROLE sales PASSWORD EXPIRE INTERVAL 5 DAY | DEFAULT ROLE `sales`@`%%` REQUIRE NONE PASSWORD EXPIRE INTERVAL 5 DAY ACCOUNT UNLOCK %s
            FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME UNBOUNDED | REQUIRE NONE PASSWORD EXPIRE DEFAULT ACCOUNT UNLOCK %s FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME UNBOUNDED
            REQUIRE SSL WITH MAX_USER_CONNECTIONS 3 ACCOUNT LOCK | REQUIRE SSL WITH MAX_USER_CONNECTIONS 3 PASSWORD EXPIRE DEFAULT ACCOUNT LOCK %s
            WITH MAX_STATEMENT_TIME 1.5 MAX_CONCURRENT_STATEMENTS 2 | REQUIRE NONE WITH MAX_STATEMENT_TIME 1.500 MAX_CONCURRENT_STATEMENTS 2 PASSWORD EXPIRE DEFAULT ACCOUNT UNLOCK %s
            """)
    void textRecreatesTheAccount(String options, String expectedOptions) {
        root.execute("CREATE ROLE sales; CREATE USER app IDENTIFIED WITH mysql_native_password BY 'p' " + options);
        String expected =
                "CREATE USER `app`@`%` IDENTIFIED WITH 'mysql_native_password' AS '*7B9EBEED26AA52ED10C0F549FA863F13C39E0209' "
                        + expectedOptions.formatted(REUSE_CLAUSES);

        assertThat(root.queryRow("SHOW CREATE USER app")).isEqualTo(expected);
        root.execute("DROP USER app; " + expected);
        assertThat(root.queryRow("SHOW CREATE USER app")).isEqualTo(expected);
    }

    @Test
    void roleIsLockedAndExpired() {
        root.execute("CREATE ROLE sales");

        assertThat(root.queryRow("SHOW CREATE USER sales"))
                .isEqualTo(
                        "CREATE USER `sales`@`%` IDENTIFIED WITH 'caching_sha2_password' REQUIRE NONE PASSWORD EXPIRE ACCOUNT LOCK "
                                + REUSE_CLAUSES);
        assertThat(root.getErrorNumber("SHOW CREATE USER missing")).isEqualTo(1396);
    }

    @Test
    void saltedHashKeepsThePasswordAndNeedsAPrivilege() {
        root.execute("CREATE USER app IDENTIFIED BY 'secret'");
        String text = root.queryRow("SHOW CREATE USER app");

        root.execute(text.replace("`app`", "`copy`"));

        assertThat(database.getLoginErrorNumber("copy", "wrong")).isEqualTo(1045);
        TestConnection copy = database.connect("copy", "secret", null);
        assertThat(copy.queryRow("SHOW CREATE USER CURRENT_USER()")).contains(" AS <secret> REQUIRE");
        assertThat(copy.getErrorNumber("SHOW CREATE USER app")).isEqualTo(1044);
        assertThat(root.getErrorNumber(text.replace("`app`", "`slow`").replace("$100000$", "$2000000000$")))
                .isEqualTo(1827);
    }
}
