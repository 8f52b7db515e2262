package io.blipdb.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected values are those of MySQL 8.4.2. */
class PrivilegeTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final TestConnection clerk;

    PrivilegeTest() {
        root.execute("CREATE TABLE seat (id INT PRIMARY KEY); CREATE USER clerk");
        clerk = database.connect("clerk", "", null);
    }

    @Test
    void revokeAllOnGlobalScopeRemovesEveryLevel() {
        root.execute("GRANT ALL ON test.* TO clerk WITH GRANT OPTION; GRANT INSERT ON test.seat TO clerk");
        root.execute("REVOKE ALL PRIVILEGES ON *.* FROM clerk");

        assertThat(root.query("SHOW GRANTS FOR clerk")).containsExactly("GRANT USAGE ON *.* TO `clerk`@`%`");
        assertThat(clerk.getErrorNumber("INSERT INTO test.seat VALUES (1)")).isEqualTo(1142);
    }

    @Test
    void revokeOfAPrivilegeThatTheScopeLacksFails() {
        root.execute("GRANT SELECT ON *.* TO clerk; GRANT INSERT ON test.* TO clerk; GRANT INSERT ON seat TO clerk");

        assertThat(root.getErrorNumber("REVOKE SELECT, INSERT ON test.* FROM clerk"))
                .isEqualTo(1141);
        assertThat(root.getErrorNumber("REVOKE SELECT ON seat FROM clerk")).isEqualTo(1147);
        assertThat(root.getErrorNumber("REVOKE ALL ON test.* FROM clerk; REVOKE DROP ON *.* FROM clerk"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"t%, test", "%t, t%", "t%, tes_", "%, %t"})
    void onlyTheMostSpecificDatabaseGrantApplies(String widePattern, String narrowPattern) {
        root.execute(
                "GRANT ALL ON `%s`.* TO clerk; GRANT SELECT ON `%s`.* TO clerk".formatted(widePattern, narrowPattern));

        assertThat(clerk.getErrorNumber("DROP TABLE test.seat")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SELECT * FROM test.seat")).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP USER clerk; CREATE USER clerk",
                "CREATE USER other; RENAME USER clerk TO old, other TO clerk"
            })
    void sessionGetsNothingFromANewAccountWithItsName(String replacement) {
        root.execute(
                replacement + "; GRANT ALL ON *.* TO clerk; CREATE ROLE sales; GRANT sales TO clerk WITH ADMIN OPTION");

        assertThat(clerk.getErrorNumber("SELECT * FROM test.seat")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("CREATE USER intruder")).isEqualTo(1227);
        assertThat(clerk.getErrorNumber("SET PASSWORD = 'taken'")).isEqualTo(1227);
        assertThat(clerk.getErrorNumber("GRANT sales TO root")).isEqualTo(1227);
        assertThat(clerk.getErrorNumber("SET ROLE sales")).isEqualTo(3530);
        assertThat(clerk.getErrorNumber("SHOW GRANTS")).isEqualTo(1044);
        assertThat(database.connect("clerk", "", "test").query("SELECT * FROM seat"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.0/255.0.0.0, 127.0.0.0/255.255.255.0",
        "0.0.0.0/0, 127.0.0.0/24",
        "127.0.0.0/255.255.255.0, 127.0.0.0/8",
        "%.0.0.1, 127.%"
    })
    void loginUsesTheAccountWithTheMostSpecificHost(String wideHost, String narrowHost) {
        root.execute("CREATE USER agent@'%s'; CREATE USER agent@'%s' ACCOUNT LOCK".formatted(wideHost, narrowHost));

        assertThatThrownBy(() -> database.connect("agent", "", null)).hasMessageContaining("Account is locked");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE", "DELETE", "LOCK TABLES"})
    void forUpdateNeedsMoreThanSelect(String privilege) {
        root.execute("CREATE VIEW seats AS SELECT * FROM seat; GRANT SELECT ON test.* TO clerk");

        assertThat(clerk.getErrorNumber("SELECT * FROM test.seat FOR UPDATE")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SELECT * FROM test.seats FOR UPDATE")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SELECT * FROM test.seat FOR SHARE; CHECK TABLE test.seat"))
                .isZero();
        root.execute("GRANT %s ON test.* TO clerk".formatted(privilege));
        assertThat(clerk.getErrorNumber("SELECT * FROM test.seat, test.seats FOR UPDATE"))
                .isZero();
    }

    @Test
    void accountLearnsNoDefinitionOrNameWithoutAccess() {
        root.execute("CREATE VIEW secret AS SELECT 'literal' x; GRANT SHOW VIEW ON test.* TO clerk");

        assertThat(clerk.getErrorNumber("SHOW CREATE VIEW test.secret")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("USE absent")).isEqualTo(1044);
        assertThat(root.getErrorNumber("USE absent")).isEqualTo(1049);
    }

    @Test
    void accountChangesItsOwnPasswordButNotItsPlugin() {
        assertThat(clerk.getErrorNumber("ALTER USER clerk IDENTIFIED WITH mysql_native_password BY 'p'"))
                .isEqualTo(1227);
        assertThat(clerk.getErrorNumber("ALTER USER clerk IDENTIFIED BY 'p'")).isZero();
    }

    @Test
    void currentUserInAViewIsTheAccountWhosePrivilegesApply() {
        root.execute("""
    CREATE SQL SECURITY INVOKER VIEW by_invoker AS SELECT CURRENT_USER() account;
    CREATE VIEW by_definer AS SELECT CURRENT_USER own, account, USER() client FROM by_invoker;
    GRANT SELECT ON test.* TO clerk""");

        assertThat(clerk.queryRow("SELECT *, CURRENT_USER() FROM test.by_definer"))
                .isEqualTo("root@%|root@%|clerk@127.0.0.1|clerk@%");
        assertThat(clerk.queryRow("SELECT * FROM test.by_invoker")).isEqualTo("clerk@%");
    }

    @Test
    void accountOfAnEarlierReleaseHasNoId() {
        String record = """
    \1{"name":{"user":"clerk","host":"%"},"credential":{"plugin":"CACHING_SHA2_PASSWORD","digest":"",
    "encrypted":null,"configured":false},"locked":false,"tlsRequired":false,"grants":[],"roles":[]}""";

        assertThat(CatalogCodec.decodeRecord(record.getBytes(UTF_8), Account.class)
                        .id())
                .isEqualTo(Account.NO_ID);
    }
}
