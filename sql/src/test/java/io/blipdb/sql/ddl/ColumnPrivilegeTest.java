package io.blipdb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPrivilegeTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection root = database.connect();
    private TestConnection support;

    @BeforeEach
    void grantColumns() {
        root.execute("""
                CREATE TABLE t (code INT PRIMARY KEY, id INT, name CHAR(9), secret INT, twice INT AS (secret * 2), KEY (secret), KEY ((secret + 1)));
                INSERT INTO t (code, id, name, secret) VALUES (5, 1, 'a', 7);
                CREATE USER support IDENTIFIED BY 'p'; GRANT SELECT (ID, name), INSERT ON test.t TO support""");
        support = database.connect("support", "p", "test");
    }

    @Test
    void grantedColumnsAreReadable() {
        assertThat(support.query("SELECT CONCAT(name, COUNT(*)) FROM t WHERE id = 1 GROUP BY name"))
                .containsExactly("a1");
        assertThat(support.query("SELECT COUNT(*) FROM t")).containsExactly("1");
        assertThat(support.query("SHOW GRANTS")).contains("GRANT SELECT (`id`) ON `test`.`t` TO `support`@`%`");
        assertThat(support.query("SELECT privilege_type FROM information_schema.table_privileges"))
                .containsExactly("INSERT");
    }

    @Test
    void everyUseOfAnotherColumnIsDenied() {
        assertThat(List.of(
                        "SELECT * FROM t",
                        "TABLE t",
                        "SELECT secret FROM t",
                        "SELECT twice FROM t",
                        "SELECT id FROM t WHERE code = 5",
                        "SELECT id FROM t WHERE secret = 7",
                        "SELECT id FROM t WHERE secret IN (7, 8)",
                        "SELECT id FROM t WHERE secret + 1 = 8",
                        "SELECT id FROM t WHERE secret * 2 = 14",
                        "SELECT id FROM t WHERE (code, id) > (4, 0)",
                        "SELECT id FROM t WHERE secret IS NULL",
                        "SELECT id FROM t ORDER BY code",
                        "SELECT id FROM t ORDER BY secret LIMIT 1",
                        "SELECT MAX(code) FROM t",
                        "SELECT MIN(secret) FROM t",
                        "SELECT COUNT(DISTINCT secret) FROM t",
                        "SELECT COUNT(*) FROM t GROUP BY secret",
                        "SELECT RANK() OVER (ORDER BY secret) FROM t",
                        "SELECT a.id FROM t a JOIN t b USING (secret)",
                        "SELECT id FROM t NATURAL JOIN (SELECT 7 AS secret) x",
                        "SELECT s FROM (SELECT secret AS s FROM t) x",
                        "SELECT 1 FROM (SELECT secret AS s FROM t) x WHERE s = 7",
                        "WITH x AS (SELECT * FROM t) SELECT secret FROM x",
                        "SELECT (SELECT secret) FROM t",
                        "SELECT 7 IN (SELECT secret FROM t)",
                        "SELECT 1 FROM DUAL WHERE EXISTS (SELECT 1 FROM t WHERE secret = 7)",
                        "SELECT id FROM t UNION SELECT secret FROM t",
                        "SELECT v FROM t, JSON_TABLE(JSON_ARRAY(secret), '$[*]' COLUMNS (v INT PATH '$')) j",
                        "SET @v = (SELECT secret FROM t)",
                        "INSERT INTO t (code, id) SELECT 6, secret FROM t"))
                .allSatisfy(
                        sql -> assertThat(support.getErrorNumber(sql)).as(sql).isEqualTo(1143));
        assertThat(List.of("INSERT INTO t (code) VALUES (6) RETURNING secret", "CHECKSUM TABLE t"))
                .allSatisfy(
                        sql -> assertThat(support.getErrorNumber(sql)).as(sql).isPositive());
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT (Name, id)", "SELECT", "ALL"})
    void revokeRemovesColumnPrivileges(String privilege) {
        assertThat(support.query("SELECT name FROM t")).containsExactly("a");
        root.execute("REVOKE " + privilege + " ON test.t FROM support");
        assertThat(support.getErrorNumber("SELECT name FROM t")).isEqualTo(1142);
    }

    @Test
    void invalidGrantIsRefused() {
        assertThat(root.getErrorNumber("GRANT SELECT (missing) ON test.t TO support"))
                .isEqualTo(1054);
        assertThat(root.getErrorNumber("GRANT SELECT (id) ON test.* TO support"))
                .isEqualTo(1144);
        assertThat(root.getErrorNumber("GRANT UPDATE (id) ON test.t TO support"))
                .isEqualTo(1235);
        assertThat(root.getErrorNumber("REVOKE SELECT (secret) ON test.t FROM support"))
                .isEqualTo(1147);
        assertThat(support.getErrorNumber("GRANT SELECT (secret) ON test.t TO support"))
                .isEqualTo(1142);
    }
}
