package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a follower of MariaDB gets other accounts or definitions than its source. */
class FollowerKnownIssuesTest {
    private static final String PASSWORD = "secret";
    private static final String QUERY = "SELECT id FROM shop.seat";

    @AutoClose
    private FollowedSource followed;

    @BeforeEach
    void startFollower(@TempDir Path directory) throws Exception {
        followed = new FollowedSource(Product.MARIADB, directory, "UTC");
        followScript("""
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                CREATE USER seller@localhost IDENTIFIED BY '%s'""".formatted(PASSWORD));
    }

    @Test
    @ExpectedFailure(issue = "follower_takes_password_hash_as_password", message = "the client's error.*but was: 1045")
    void changedPasswordIsAccepted() throws Exception {
        followScript(
                "GRANT SELECT ON shop.* TO seller@localhost; SET PASSWORD FOR seller@localhost = PASSWORD('changed')");

        assertEqualErrorCodes("changed", QUERY);
    }

    @Test
    @ExpectedFailure(issue = "follower_revokes_other_privileges", message = "the client's error.*1142.*but was: 0")
    void revocationOfAllPrivilegesIncludesRoles() throws Exception {
        followScript("""
                CREATE ROLE sales;
                GRANT SELECT ON shop.* TO sales;
                GRANT sales TO seller@localhost;
                SET DEFAULT ROLE sales FOR seller@localhost;
                REVOKE ALL PRIVILEGES, GRANT OPTION FROM seller@localhost""");

        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @Test
    @ExpectedFailure(issue = "follower_revokes_other_privileges", message = "the client's error.*but was: 1142")
    void revocationOfGlobalPrivilegesKeepsDatabaseGrants() throws Exception {
        followScript("GRANT SELECT ON shop.* TO seller@localhost; REVOKE ALL ON *.* FROM seller@localhost");

        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (price INT CHECK (price > 0)); ALTER TABLE sale MODIFY price INT CHECK (price >= 0)",
                "CREATE TABLE sale (price INT, CHECK (price > 0)); ALTER TABLE sale DROP CONSTRAINT IF EXISTS CONSTRAINT_1"
            })
    @ExpectedFailure(issue = "follower_keeps_dropped_check", message = "the client's error.*but was: 3819")
    void droppedCheckRefusesNoRow(String script) throws Exception {
        followScript("GRANT INSERT ON shop.* TO seller@localhost; USE shop; " + script);

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (0)");
    }

    @Test
    @ExpectedFailure(
            issue = "compressed_column_stops_migration",
            message = "the follower's error.*NullPointerException")
    void rowWithACompressedColumnIsFollowed() throws Exception {
        followScript("CREATE TABLE shop.mail (id INT PRIMARY KEY, body TEXT)");

        // The unlogged change leaves the definitions as the load of a dump does.
        followScript("""
                SET sql_log_bin = 0;
                ALTER TABLE shop.mail MODIFY body TEXT COMPRESSED;
                SET sql_log_bin = 1;
                INSERT INTO shop.mail VALUES (1, 'text')""");

        assertThat(executeSql(followed.getNode(), "SELECT body FROM shop.mail")).containsExactly("text");
    }

    @Test
    @ExpectedFailure(
            issue = "follower_stops_at_default_role_none",
            message = "the follower's error.*NONE.*is not granted")
    void removalOfTheDefaultRoleIsFollowed() throws Exception {
        followScript("SET DEFAULT ROLE NONE FOR seller@localhost");
    }

    private void followScript(String script) throws Exception {
        followed.getSource().executeSql(script);
        assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                .as("the follower's error")
                .isEmpty();
    }

    /** Stops replication, and executes {@code sql} as the account seller on the source and on the follower. */
    private void assertEqualErrorCodes(String password, String sql) throws SQLException {
        executeSql(followed.getNode(), "STOP REPLICA");
        int followerPort = followed.getNode().getMember().getSqlAddress().getPort();
        assertThat(getErrorCode(followerPort, password, sql))
                .as("the client's error")
                .isEqualTo(getErrorCode(followed.getSource().getPort(), password, sql));
    }

    /** Returns 0 if both the login and {@code sql} succeed, and -1 for an error of the driver. */
    private static int getErrorCode(int port, String password, String sql) {
        try (Connection connection =
                DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + port, "seller", password)) {
            executeSql(connection, sql);
            return 0;
        } catch (SQLException error) {
            return error.getErrorCode() == 0 ? -1 : error.getErrorCode();
        }
    }
}
