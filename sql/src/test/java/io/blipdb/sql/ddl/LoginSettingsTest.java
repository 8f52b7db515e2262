package io.blipdb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoginSettingsTest {
    /** The mysql_native_password hash of "secret". */
    private static final String HASH = "'*14E65567ABDB5135D0CFD9A70B3032C179A49EE7'";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE USER `app`@`%` IDENTIFIED BY PASSWORD " + HASH + " WITH MAX_USER_CONNECTIONS 2",
                "CREATE USER app IDENTIFIED VIA mysql_native_password USING " + HASH
                        + " WITH MAX_QUERIES_PER_HOUR 0 MAX_USER_CONNECTIONS 2",
                "GRANT PROCESS, SLAVE MONITOR ON *.* TO `app`@`%` IDENTIFIED BY PASSWORD " + HASH
                        + " WITH GRANT OPTION MAX_USER_CONNECTIONS 2"
            })
    void accountOfMariaDbKeepsItsPasswordAndConnectionLimit(String sql) {
        root.execute(sql);
        TestConnection first = database.connect("app", "secret", null);
        database.connect("app", "secret", null);

        assertThat(getLoginErrorNumber("wrong")).isEqualTo(1045);
        assertThat(getLoginErrorNumber("secret")).isEqualTo(1226);
        first.close();
        assertThat(getLoginErrorNumber("secret")).isZero();
    }

    @Test
    void grantSetsAPasswordOnlyForAnAdministrator() {
        root.execute("CREATE USER owner, app; GRANT ALL ON test.* TO owner WITH GRANT OPTION");
        TestConnection owner = database.connect("owner", "", "test");

        assertThat(owner.getErrorNumber("GRANT SELECT ON test.* TO app IDENTIFIED BY 'taken'"))
                .isEqualTo(1227);
        assertThat(owner.getErrorNumber("GRANT SELECT ON test.* TO app")).isZero();
        assertThat(root.getErrorNumber("GRANT SELECT ON test.* TO absent")).isEqualTo(1410);
        assertThat(root.getErrorNumber("ALTER USER app WITH MAX_QUERIES_PER_HOUR 5"))
                .isEqualTo(1235);
    }

    @ParameterizedTest
    @ValueSource(strings = {"caching_sha2_password", "mysql_native_password"})
    void retainedPasswordWorksUntilItIsDiscarded(String plugin) {
        root.execute("CREATE USER old_name IDENTIFIED WITH " + plugin + " BY 'first'; RENAME USER old_name TO app");
        root.execute("ALTER USER app IDENTIFIED BY 'second' RETAIN CURRENT PASSWORD");
        assertThat(Stream.of("first", "second", "third").map(this::getLoginErrorNumber))
                .containsExactly(0, 0, 1045);

        root.execute("SET PASSWORD FOR app = 'third'");
        assertThat(Stream.of("third", "second", "first").map(this::getLoginErrorNumber))
                .containsExactly(0, 1045, 0);

        root.execute("ALTER USER app DISCARD OLD PASSWORD");
        assertThat(Stream.of("first", "third").map(this::getLoginErrorNumber)).containsExactly(1045, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    app IDENTIFIED WITH mysql_native_password BY 'new' | 3894
    app IDENTIFIED BY ''                               | 3895
    guest IDENTIFIED BY 'new'                          | 3878
    """)
    void passwordIsRetainedOnlyBesideAnotherOfItsPlugin(String change, int expectedErrorNumber) {
        root.execute("CREATE USER app IDENTIFIED BY 'first', guest");

        assertThat(root.getErrorNumber("ALTER USER " + change + " RETAIN CURRENT PASSWORD"))
                .isEqualTo(expectedErrorNumber);
    }

    private int getLoginErrorNumber(String password) {
        try {
            database.connect("app", password, null);
            return 0;
        } catch (SqlException error) {
            return error.getCode().getNumber();
        }
    }
}
