package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.EncryptedDigests;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AccountStatementsTest {
    private final TestDatabase database = new TestDatabase();
    private final TestConnection root = database.connect();
    private TestConnection clerk;

    @BeforeEach
    void createAccount() {
        root.execute("CREATE TABLE seat (id INT PRIMARY KEY); CREATE TABLE payment (id INT PRIMARY KEY)");
        root.execute("CREATE USER clerk IDENTIFIED BY 'secret'; GRANT SELECT ON seat TO clerk");
        clerk = database.connect("clerk", "secret", "test");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void grantAndRevokeApplyToAnOpenConnection() {
        assertThat(clerk.getErrorNumber("INSERT INTO seat VALUES (1)")).isEqualTo(1142);
        root.execute("GRANT INSERT ON `te%`.* TO clerk");
        assertThat(clerk.getErrorNumber("INSERT INTO seat VALUES (1)")).isZero();
        root.execute("REVOKE INSERT ON `te%`.* FROM clerk");
        assertThat(clerk.getErrorNumber("INSERT INTO seat VALUES (2)")).isEqualTo(1142);
        assertThat(root.getErrorNumber("REVOKE INSERT ON `te%`.* FROM clerk")).isEqualTo(1141);
    }

    @Test
    void definitionStatementsNeedTheirPrivileges() {
        assertThat(Stream.of(
                                "CREATE TABLE t (a INT)",
                                "DROP TABLE seat",
                                "TRUNCATE seat",
                                "CREATE INDEX i ON seat (id)",
                                "RENAME TABLE seat TO t",
                                "CREATE VIEW v AS SELECT 1")
                        .map(clerk::getErrorNumber))
                .containsOnly(1142);
        assertThat(clerk.getErrorNumber("DROP DATABASE test")).isEqualTo(1044);
        assertThat(clerk.getErrorNumber("CREATE USER other")).isEqualTo(1227);
    }

    @Test
    void queryOfANewTableOrViewNeedsSelect() {
        root.execute("GRANT CREATE, CREATE VIEW, INSERT ON test.* TO clerk");

        assertThat(clerk.getErrorNumber("CREATE TABLE t AS SELECT * FROM payment"))
                .isEqualTo(1142);
        assertThat(clerk.getErrorNumber("CREATE VIEW v AS SELECT * FROM payment"))
                .isEqualTo(1142);
        assertThat(clerk.getErrorNumber("CREATE DEFINER = root VIEW v AS SELECT * FROM seat"))
                .isEqualTo(1227);
    }

    @Test
    void metadataShowsOnlyAccessibleObjects() {
        root.execute("CREATE DATABASE finance");

        assertThat(clerk.query("SHOW DATABASES")).containsExactly("information_schema", "performance_schema", "test");
        assertThat(clerk.query("SHOW TABLES")).containsExactly("seat");
        assertThat(clerk.query("SELECT user FROM information_schema.processlist"))
                .containsExactly("clerk");
        assertThat(clerk.getErrorNumber("SHOW CREATE TABLE payment")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SELECT * FROM mysql.user")).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SHOW GRANTS FOR root")).isEqualTo(1044);
        assertThat(clerk.query("SHOW GRANTS"))
                .containsExactly("GRANT USAGE ON *.* TO `clerk`@`%`", "GRANT SELECT ON `test`.`seat` TO `clerk`@`%`");
    }

    @Test
    void accountCannotGrantMoreThanItHolds() {
        root.execute("CREATE USER other; GRANT SELECT ON `shop_`.* TO clerk WITH GRANT OPTION");

        assertThat(clerk.getErrorNumber("GRANT SELECT ON shop1.* TO other")).isZero();
        assertThat(clerk.getErrorNumber("GRANT INSERT ON shop1.* TO other")).isEqualTo(1044);
        assertThat(clerk.getErrorNumber("GRANT SELECT ON `shop%`.* TO other")).isEqualTo(1044);
        assertThat(clerk.getErrorNumber("GRANT SELECT ON seat TO other")).isEqualTo(1142);
    }

    @Test
    void createUserPrivilegeDoesNotReachRoot() {
        root.execute("GRANT CREATE USER ON *.* TO clerk");

        assertThat(clerk.getErrorNumber("CREATE USER other")).isZero();
        assertThat(clerk.getErrorNumber("ALTER USER root IDENTIFIED BY 'x'")).isEqualTo(1227);
    }

    @Test
    void accountChangesItsOwnPasswordAndKeepsItWhenRenamed() {
        clerk.execute("SET PASSWORD = 'changed'");
        root.execute("RENAME USER clerk TO cashier@localhost");

        assertThatThrownBy(() -> database.connect("cashier", "secret", null)).hasMessageContaining("Access denied");
        assertThat(database.connect("cashier", "changed", "test").queryRow("SELECT COUNT(*) FROM seat"))
                .isEqualTo("0");
    }

    @Test
    void nativePasswordHashOfAnotherServerIsAccepted() {
        root.execute(
                "CREATE USER moved IDENTIFIED WITH mysql_native_password AS '*14E65567ABDB5135D0CFD9A70B3032C179A49EE7'");

        assertThat(database.connect("moved", "secret", null).queryRow("SELECT CURRENT_USER()"))
                .isEqualTo("moved@%");
    }

    @Test
    void failedStatementChangesNoAccount() {
        assertThat(root.getErrorNumber("CREATE USER other, clerk")).isEqualTo(1396);
        assertThat(root.getErrorNumber("DROP USER clerk, root")).isEqualTo(1396);

        assertThat(root.query("SELECT user FROM mysql.user")).containsExactly("clerk", "root");
    }

    @Test
    void planningRevealsNothingAboutAnInaccessibleTable() {
        assertThat(Stream.of(
                                "SELECT absent FROM payment",
                                "SELECT * FROM absent",
                                "PREPARE s FROM 'SELECT * FROM payment'")
                        .map(clerk::getErrorNumber))
                .containsOnly(1142);
    }

    @Test
    void changingThePluginAloneDoesNotRemoveThePassword() {
        assertThat(root.getErrorNumber("ALTER USER clerk IDENTIFIED WITH mysql_native_password"))
                .isEqualTo(1235);
        assertThatThrownBy(() -> database.connect("clerk", "", null)).hasMessageContaining("Access denied");
    }

    @Test
    void rootPasswordFollowsTheConfigurationUntilAlterUserChangesIt() {
        Credential regenerated = Credential.ofConfiguredPassword("regenerated");
        CatalogCache restoredCatalog = new CatalogCache(database.getTransactionManager(), regenerated);
        assertThat(getRootCredential(restoredCatalog)).isSameAs(regenerated);
        root.execute("ALTER USER root IDENTIFIED BY 'changed'");
        assertThat(getRootCredential(restoredCatalog).configured()).isFalse();
        assertThat(database.connect("root", "changed", null).queryRow("SELECT CURRENT_USER()"))
                .isEqualTo("root@%");
    }

    @Test
    void equalPasswordsAreStoredDifferentlyAndWithoutTheirDigest() {
        CatalogCache cache = new CatalogCache(database.getTransactionManager(), Credential.NO_PASSWORD);
        root.execute("ALTER USER root IDENTIFIED BY 'same'");
        Credential first = getRootCredential(cache);
        root.execute("ALTER USER root IDENTIFIED BY 'same'");

        assertThat(first.digest()).isEmpty();
        assertThat(first.encrypted().ciphertexts()).isEmpty();
        Credential second = getRootCredential(cache);
        assertThat(second.encrypted().salt()).isNotEqualTo(first.encrypted().salt());
        assertThat(second.sealed().ciphertexts())
                .doesNotContainAnyElementsOf(first.sealed().ciphertexts());
        assertThat(second.sealed().hash()).isNotEqualTo(first.sealed().hash());
        assertThat(first.createSuccessor("root", "same").encrypted().ciphertexts())
                .as("the ciphertexts before their sealing")
                .doesNotContainAnyElementsOf(
                        first.createSuccessor("root", "same").encrypted().ciphertexts());
    }

    @Test
    @Timeout(60)
    void credentialsOfEarlierReleasesAreSealedWithoutTheirPasswords() throws InterruptedException {
        CatalogCache cache = new CatalogCache(database.getTransactionManager(), Credential.NO_PASSWORD);
        var name = new AccountName("clerk", "%");
        Credential current = Credential.ofPassword(AuthenticationPlugin.CACHING_SHA2_PASSWORD, "clerk", "new");
        new CatalogTransactions(database.getTransactionManager(), cache).executeEdit(editor -> {
            editor.putAccount(
                    editor.findAccount(name).withCredentials(current, current.createSuccessor("clerk", "old")));
            return true;
        });

        database.getEngine().startBackgroundTasks();
        while (cache.getLocalCatalog()
                        .getAccounts()
                        .findAccount(name)
                        .credential()
                        .sealed()
                == null) {
            Thread.sleep(10);
        }

        Account account = cache.getLocalCatalog().getAccounts().findAccount(name);
        assertThat(List.of(account.credential(), account.retainedCredential()))
                .allMatch(credential -> credential.encrypted().ciphertexts().isEmpty());
        for (String password : List.of("new", "old")) {
            assertThat(database.connect("clerk", password, null).queryRow("SELECT CURRENT_USER()"))
                    .isEqualTo("clerk@%");
        }
    }

    @Test
    void keyResponseWithoutAnAnswerToTheRandomNonceIsRefused() {
        root.execute("CREATE USER cashier IDENTIFIED BY 'secret'");
        AuthenticationPlugin plugin = AuthenticationPlugin.CACHING_SHA2_PASSWORD;
        byte[] keyResponse = plugin.computeResponse("secret", EncryptedDigests.deriveNonce("cashier"));
        byte[] nonce = new byte[AuthenticationPlugin.NONCE_BYTES];
        PasswordProof stale = new PasswordProof(plugin.getPluginName(), nonce, keyResponse, keyResponse);

        assertThatThrownBy(() -> root.logIn("cashier", stale)).hasMessageContaining("Access denied");
        assertThat(root.logIn(
                        "cashier", stale.withResponse(plugin.getPluginName(), plugin.computeResponse("secret", nonce))))
                .isInstanceOf(Login.Accepted.class);
    }

    @Test
    void renamedAccountKeepsItsPasswordAndAChangedOneInvalidatesTheCachedDigest() {
        root.execute("CREATE USER cashier IDENTIFIED BY 'first'; RENAME USER cashier TO teller");
        database.connect("teller", "first", null).close();
        root.execute("ALTER USER teller IDENTIFIED BY 'second'");

        assertThatThrownBy(() -> database.connect("teller", "first", null)).hasMessageContaining("Access denied");
        database.connect("teller", "second", null).close();
    }

    private static Credential getRootCredential(CatalogCache cache) {
        return requireNonNull(cache.getLocalCatalog().getAccounts().findAccount(AccountName.ROOT))
                .credential();
    }
}
