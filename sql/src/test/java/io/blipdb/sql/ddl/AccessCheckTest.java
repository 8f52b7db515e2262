package io.blipdb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected values are those of MySQL 8.4, which has no sequences. */
class AccessCheckTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private final TestConnection clerk;

    AccessCheckTest() {
        root.execute("""
                CREATE TABLE seat (id INT PRIMARY KEY, sold INT, price INT DEFAULT 40);
                INSERT INTO seat VALUES (1, 0, 40);
                CREATE VIEW free AS SELECT id, price, price + 1 AS gross FROM seat WHERE sold = 0;
                CREATE DATABASE own;
                CREATE USER clerk, other;
                CREATE ROLE reader, manager;
                GRANT SELECT ON test.* TO reader;
                GRANT ALL ON own.* TO clerk""");
        clerk = database.connect("clerk", "", "own");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT reader TO clerk WITH ADMIN OPTION; GRANT reader TO root | REVOKE reader FROM root | 1227
            GRANT reader TO clerk WITH ADMIN OPTION | GRANT reader TO root | 1227
            GRANT reader TO manager WITH ADMIN OPTION; GRANT manager TO clerk | GRANT reader TO other | 1227
            GRANT reader TO manager WITH ADMIN OPTION; GRANT manager TO clerk | SET ROLE manager; GRANT reader TO other | 0
            GRANT reader TO clerk; SET DEFAULT ROLE reader TO clerk | SELECT id FROM test.seat | 1142
            GRANT reader TO clerk; SET DEFAULT ROLE reader TO clerk | SET ROLE DEFAULT; SELECT id FROM test.seat | 0
            GRANT SELECT (id) ON seat TO clerk WITH GRANT OPTION | GRANT SELECT (id) ON test.seat TO other | 0
            GRANT SELECT (id) ON seat TO clerk WITH GRANT OPTION | GRANT SELECT (price) ON test.seat TO other | 1143
            GRANT SELECT (id) ON seat TO clerk WITH GRANT OPTION | GRANT SELECT ON test.seat TO other | 1142
            GRANT SELECT (id) ON seat TO clerk | GRANT SELECT (id) ON test.seat TO other | 1142
            GRANT SELECT (id) ON seat TO clerk WITH GRANT OPTION | SHOW CREATE TABLE test.seat | 1142
            GRANT SELECT (id) ON seat TO clerk | SELECT DEFAULT(price) FROM test.seat | 1143
            GRANT SELECT (price) ON seat TO clerk | SELECT DEFAULT(price) FROM test.seat | 0
            GRANT ALL ON test.* TO clerk | ALTER VIEW test.free AS SELECT 1 | 1227
            GRANT ALL ON test.* TO clerk | ALTER DEFINER = CURRENT_USER VIEW test.free AS SELECT 1 | 0
            GRANT ALL ON test.* TO clerk | CREATE OR REPLACE VIEW test.free AS SELECT 1 | 0
            CREATE VIEW own.login AS SELECT user FROM mysql.user | SELECT * FROM login | 0
            CREATE DEFINER = other VIEW own.login AS SELECT user FROM mysql.user | SELECT * FROM login | 1356
            DO 0 | CREATE VIEW login AS SELECT user FROM mysql.user | 1142
            DO 0 | SELECT user FROM mysql.user | 1142
            GRANT UPDATE ON free TO clerk | UPDATE test.free SET price = 5 | 0
            GRANT DELETE ON free TO clerk | DELETE FROM test.free | 0
            GRANT UPDATE ON free TO clerk | UPDATE test.free SET missing = 5 | 1054
            DO 0 | INSERT test.missing VALUES (1) | 1142
            DO 0 | INSERT test.free VALUES (1) | 1142
            DO 0 | UPDATE test.seat SET missing = 1 | 1142
            DO 0 | UPDATE test.free SET missing = 1 | 1142
            DO 0 | UPDATE test.seat a JOIN test.seat b USING (missing) SET a.id = 1 | 1142
            DO 0 | SELECT 1 FROM test.seat USE INDEX (missing) | 1142
            DO 0 | CREATE VIEW copy AS SELECT missing FROM test.seat | 1142
            GRANT ALTER ON seat TO clerk | CREATE INDEX price ON test.seat (price) | 1142
            GRANT ALTER ON seat TO clerk | DROP INDEX `PRIMARY` ON test.seat | 1142
            GRANT ALTER ON seat TO clerk | ALTER TABLE test.seat ADD INDEX (price) | 0
            GRANT INDEX ON seat TO clerk | ALTER TABLE test.seat ADD INDEX (price) | 1142
            GRANT INDEX ON seat TO clerk | CREATE INDEX price ON test.seat (price); DROP INDEX price ON test.seat | 0
            DO 0 | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO basket | 0
            DO 0 | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO missing.cart | 1142
            GRANT CREATE ON test.* TO clerk | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO test.cart | 1142
            GRANT INSERT ON test.* TO clerk | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO test.cart | 1142
            GRANT CREATE, INSERT ON test.* TO clerk | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO test.cart | 0
            GRANT CREATE, INSERT ON *.* TO clerk | CREATE TEMPORARY TABLE cart (id INT); ALTER TABLE cart RENAME TO missing.cart | 1049
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT NEXTVAL(test.serial), LASTVAL(test.serial), SETVAL(test.serial, 9) | SELECT * FROM v | 0
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, NEXTVAL(test.serial) n FROM seat | SELECT n FROM v WHERE id = 1 | 0
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, price, NEXTVAL(test.serial) n FROM seat | SELECT id, NEXTVAL(test.serial) FROM v | 1142
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, price FROM seat | SELECT id FROM v WHERE NEXTVAL(test.serial) > 0 | 1142
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, price FROM seat | UPDATE v SET price = NEXTVAL(test.serial) | 1142
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, price FROM seat | UPDATE v SET price = 1 WHERE NEXTVAL(test.serial) > 0 | 1142
            CREATE SEQUENCE serial; CREATE VIEW own.v AS SELECT id, price FROM seat | INSERT v VALUES (NEXTVAL(test.serial), 1) | 1142
            CREATE SEQUENCE serial; CREATE SQL SECURITY INVOKER VIEW own.v AS SELECT NEXTVAL(test.serial) | SELECT * FROM v | 1142
            CREATE SEQUENCE serial; CREATE DEFINER = other VIEW own.v AS SELECT NEXTVAL(test.serial); GRANT INSERT ON serial TO clerk | SELECT * FROM v | 1142
            CREATE SEQUENCE serial | CREATE VIEW v AS SELECT NEXTVAL(test.serial); SELECT * FROM v | 1142
            DO 0 | INSERT own.missing VALUES (1) | 1146
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | LOCK TABLES test.seat WRITE | 1290
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | LOCK TABLES test.free WRITE | 1290
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | LOCK TABLES test.seat READ | 0
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | SELECT id FROM test.free FOR UPDATE | 1290
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | SELECT id FROM test.seat FOR SHARE | 0
            GRANT ALL ON test.* TO clerk; SET GLOBAL read_only = ON | EXPLAIN SELECT id FROM test.seat FOR UPDATE | 0
            GRANT ALL ON test.* TO clerk | START TRANSACTION READ ONLY; SELECT id FROM test.seat FOR UPDATE | 1792
            """)
    void statementHasTheOutcomeThatMySqlGives(String preparation, String sql, int expectedError) {
        root.execute(preparation);
        assertThat(clerk.getErrorNumber(sql)).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DEFINER = clerk | SELECT ON test.* TO clerk | 1356
            SQL SECURITY INVOKER | SELECT ON test.* TO clerk | 1356
            SQL SECURITY INVOKER | LOCK TABLES ON test.* TO clerk | 1356
            DEFINER = other | ALL ON test.* TO clerk | 1356
            DEFINER = clerk | SELECT, LOCK TABLES ON test.* TO clerk | 0
            SQL SECURITY INVOKER | SELECT, LOCK TABLES ON test.* TO clerk | 0
            DEFINER = other | SELECT, LOCK TABLES ON test.* TO other | 0
            """)
    void lockOfAViewNeedsThePrivilegesToLockItsTables(String security, String grant, int expectedError) {
        root.execute("CREATE VIEW own.seat AS SELECT * FROM test.seat");
        root.execute("CREATE DEFINER = clerk VIEW own.nested AS SELECT * FROM own.seat");
        root.execute("ALTER " + security + " VIEW own.seat AS SELECT * FROM test.seat; GRANT " + grant);

        assertThat(clerk.getErrorNumber("LOCK TABLES seat WRITE")).isEqualTo(expectedError);
        assertThat(clerk.getErrorNumber("LOCK TABLES seat READ")).isEqualTo(expectedError);
        assertThat(clerk.getErrorNumber("LOCK TABLES nested WRITE")).isEqualTo(expectedError);
    }

    @Test
    void writeThatReadsAColumnOfAViewNeedsSelect() {
        root.execute("GRANT UPDATE, DELETE ON free TO clerk");
        assertThat(new String[] {
                    "UPDATE test.free SET price = price + 1",
                    "UPDATE test.free SET price = gross",
                    "UPDATE test.free SET price = DEFAULT(price)",
                    "UPDATE test.free SET price = (SELECT price)",
                    "UPDATE test.free SET price = 1 WHERE id = 1",
                    "DELETE FROM test.free ORDER BY id",
                    "DELETE FROM test.free RETURNING *"
                })
                .allSatisfy(sql -> assertThat(clerk.getErrorNumber(sql)).as(sql).isIn(1142, 1143));
    }

    @Test
    void sessionKeepsTheRolesOfItsLoginUntilTheyAreRevoked() {
        root.execute("GRANT reader TO other; SET DEFAULT ROLE reader TO other");
        TestConnection other = database.connect("other", "", null);
        root.execute("SET DEFAULT ROLE NONE TO other");
        assertThat(other.getErrorNumber("SELECT id FROM test.seat")).isZero();

        root.execute("REVOKE reader FROM other");
        assertThat(other.getErrorNumber("SELECT id FROM test.seat")).isEqualTo(1142);
    }

    @Test
    void sessionOfADroppedAccountHasNoRightsOverANewAccountWithItsName() {
        root.execute("DROP USER clerk; CREATE USER clerk");
        String successorId = database.connect("clerk", "", null).queryRow("SELECT CONNECTION_ID()");

        assertThat(clerk.query("SHOW PROCESSLIST")).hasSize(1);
        assertThat(clerk.getErrorNumber("KILL QUERY " + successorId)).isEqualTo(1095);
        assertThat(clerk.getErrorNumber("KILL " + successorId)).isEqualTo(1095);
    }

    @Test
    void changingWhichAccountDefinesAViewNeedsSuper() {
        root.execute("GRANT CREATE USER ON *.* TO clerk; CREATE DEFINER = other VIEW one AS SELECT 1");
        assertThat(clerk.getErrorNumber("DROP USER other")).isEqualTo(4006);
        assertThat(clerk.getErrorNumber("RENAME USER other TO moved")).isEqualTo(4006);

        root.execute("RENAME USER other TO moved");
        assertThat(clerk.getErrorNumber("CREATE USER other")).isEqualTo(4006);
        assertThat(clerk.getErrorNumber("RENAME USER moved TO other")).isEqualTo(4006);
        assertThat(root.getErrorNumber("CREATE USER other")).isZero();
    }

    @Test
    void columnPrivilegesAreListedForTheirAccount() {
        root.execute("GRANT SELECT (id) ON seat TO clerk WITH GRANT OPTION; GRANT SELECT (price) ON seat TO other");
        String sql = "SELECT CONCAT_WS(' ', grantee, table_name, column_name, privilege_type, is_grantable)"
                + " FROM information_schema.column_privileges";

        assertThat(clerk.query(sql)).containsExactly("'clerk'@'%' seat id SELECT YES");
        assertThat(root.query(sql)).hasSize(2).contains("'other'@'%' seat price SELECT NO");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT `reader` TO `other`@`%`; SET DEFAULT ROLE `reader` FOR `other`@`%`",
                "GRANT SELECT, TRIGGER, DELETE HISTORY ON `test`.* TO `other`@`%`"
            })
    void grantsThatMariaDbPrintsGiveAccess(String sql) {
        root.execute(sql);
        assertThat(database.connect("other", "", null).queryRow("SELECT id FROM test.seat"))
                .isEqualTo("1");
    }

    @Test
    void alterViewKeepsWhatItDoesNotSpecify() {
        root.execute("CREATE ALGORITHM = TEMPTABLE DEFINER = other SQL SECURITY INVOKER VIEW one AS SELECT 1 AS id");
        root.execute("ALTER VIEW one AS SELECT 2 AS id");
        assertThat(root.queryRow("SHOW CREATE VIEW one"))
                .contains("ALGORITHM=TEMPTABLE DEFINER=`other`@`%` SQL SECURITY INVOKER");
    }

    @Test
    void definitionOfAViewNeedsSelectBesidesShowView() {
        String sql = "SELECT LENGTH(view_definition) > 0 FROM information_schema.views WHERE table_name = 'free'";
        root.execute("GRANT SHOW VIEW ON free TO clerk");
        assertThat(clerk.queryRow(sql)).isEqualTo("0");

        root.execute("GRANT SELECT ON free TO clerk");
        assertThat(clerk.queryRow(sql)).isEqualTo("1");
    }
}
