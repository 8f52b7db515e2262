package io.blipdb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoleTest {
    private static final String READ = "SELECT * FROM test.t";

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();

    @BeforeEach
    void createRoles() {
        root.execute(
                "CREATE TABLE t (id INT); CREATE ROLE reader, staff; GRANT SELECT ON test.* TO reader; GRANT reader TO staff");
    }

    @Test
    void defaultRoleAppliesAtLoginUntilItIsRevoked() {
        root.execute("CREATE USER clerk DEFAULT ROLE staff");
        TestConnection clerk = database.connect("clerk", "", "test");
        assertThat(clerk.getErrorNumber(READ)).isZero();

        root.execute("REVOKE reader FROM staff");
        assertThat(clerk.getErrorNumber(READ)).isEqualTo(1142);
    }

    @Test
    void otherRolesApplyOnlyAfterSetRole() {
        root.execute("CREATE USER clerk; GRANT staff TO clerk");
        TestConnection clerk = database.connect("clerk", "", null);

        assertThat(clerk.getErrorNumber(READ)).isEqualTo(1142);
        assertThat(clerk.getErrorNumber("SET ROLE reader")).isEqualTo(3530);
        assertThat(clerk.getErrorNumber("SET ROLE staff; " + READ)).isZero();
        assertThat(clerk.queryRow("SELECT CURRENT_ROLE()")).isEqualTo("`staff`@`%`");
        assertThat(clerk.getErrorNumber("SET ROLE ALL EXCEPT staff; " + READ)).isEqualTo(1142);
    }

    @Test
    void newRoleWithTheNameOfADroppedOneIsNotGranted() {
        root.execute(
                "CREATE USER clerk DEFAULT ROLE reader; DROP ROLE reader; CREATE ROLE reader; GRANT ALL ON *.* TO reader");

        assertThat(database.connect("clerk", "", null).getErrorNumber(READ)).isEqualTo(1142);
    }

    @Test
    void accountAdministratorCannotGainPrivilegesThroughRoles() {
        root.execute(
                "GRANT SUPER ON *.* TO staff; CREATE USER manager, clerk; GRANT staff TO manager; GRANT CREATE USER ON *.* TO clerk");
        TestConnection clerk = database.connect("clerk", "", null);

        assertThat(List.of(
                        "GRANT reader TO clerk",
                        "CREATE USER second DEFAULT ROLE reader",
                        "ALTER USER manager IDENTIFIED BY 'x'"))
                .allMatch(sql -> clerk.getErrorNumber(sql) == 1227);
    }
}
