package io.blipdb.testkit.differential;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the locks, implicit commits and session settings of DDL with those of a real MySQL 8.4. */
@Timeout(300)
class DefinitionLockComparisonTest {
    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @Test
    void dropOfATableWithALockedRowTimesOut() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript("CREATE TABLE seat (id INT PRIMARY KEY) SELECT 1 AS id; SET lock_wait_timeout = 1");
            // The server ends the idle holder after wait_timeout, which releases its lock.
            connector.openSession().executeScript("BEGIN; SELECT * FROM seat FOR UPDATE; SET wait_timeout = 15");
            return session.executeScript("DROP TABLE seat");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME TABLE draft TO staged, staged TO seat",
                "ALTER TABLE draft DROP missing, RENAME TO staged"
            })
    void renameLeavesNoLockOnAnUnusedName(String rename) throws Exception {
        compareAfterLockedStatement(rename, "CREATE TABLE staged (id INT)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHARED", "EXCLUSIVE"})
    void alterTableWithALockWaitsForAnOpenWriter(String lockMode) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            var holder = connector.openSession();
            String alteration = "ALTER TABLE seat ADD INDEX by_price (price), LOCK = " + lockMode;
            session.executeScript("CREATE TABLE seat (id INT PRIMARY KEY) SELECT 1 AS id, 5 AS price");
            holder.executeScript("BEGIN; UPDATE seat SET price = 6 WHERE id = 1");
            return String.join(
                    ", ",
                    session.executeScript("SET lock_wait_timeout = 1; " + alteration),
                    holder.executeScript("COMMIT"),
                    session.executeScript("SET lock_wait_timeout = DEFAULT; " + alteration),
                    session.executeScript("SELECT id FROM seat WHERE price = 6"));
        });
    }

    @Test
    void failedLockTablesReleasesTheEarlierLocks() throws Exception {
        compareAfterLockedStatement("LOCK TABLES missing READ", "SELECT * FROM draft");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "`` READ",
                "`draft ` READ",
                "a1234567890123456789012345678901234567890123456789012345678901234 READ",
                "missing READ, missing READ",
                "missing READ, draft AS missing READ"
            })
    void lockTablesWithAnInvalidNameKeepsTheEarlierLocks(String locks) throws Exception {
        compareAfterLockedStatement("LOCK TABLES " + locks, "INSERT INTO draft VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LOCK TABLES draft READ LOCAL; TRUNCATE draft",
                "LOCK TABLES draft READ /*!32311 LOCAL */; TRUNCATE draft",
                "LOCK TABLES draft READ /*!32311 LOCAL */; DROP TABLE seat",
                "LOCK TABLES draft READ /*!32311 LOCAL */; UNLOCK TABLES; DROP TABLE seat",
                "LOCK TABLES draft READ /*!32311 LOCAL */; BEGIN; DROP TABLE seat",
                "LOCK TABLES draft READ /*!32311 LOCAL */; LOCK TABLES seat WRITE; DROP TABLE seat",
                "LOCK TABLES report WRITE; DROP TABLE seat",
                "LOCK TABLES report WRITE; SELECT * FROM seat",
                "LOCK TABLES report WRITE; INSERT INTO report VALUES (1)",
                "LOCK TABLES report WRITE; DROP TABLE report; SELECT * FROM seat",
                "LOCK TABLES report WRITE; UNLOCK TABLES; DROP TABLE seat",
                "LOCK TABLES report WRITE; BEGIN; SELECT * FROM seat",
                "LOCK TABLES draft WRITE, draft READ",
                "LOCK TABLES draft WRITE, draft AS source READ",
                "LOCK TABLES draft WRITE; SELECT * FROM performance_schema.missing",
                "LOCK TABLES draft WRITE; SELECT * FROM information_schema.missing",
                "LOCK TABLES draft WRITE; SELECT * FROM sys.missing",
                "LOCK TABLES draft WRITE; SELECT * FROM missing.missing",
                "LOCK TABLES draft WRITE; UNLOCK TABLES; SELECT * FROM INFORMATION_SCHEMA.missing",
                "LOCK TABLES draft WRITE; UNLOCK TABLES; SELECT * FROM missing.missing",
                "LOCK TABLES draft WRITE; SELECT * FROM missing"
            })
    void lockTablesRefusesWhatMySqlRefuses(String script) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE draft (id INT);
                CREATE TABLE seat (id INT);
                CREATE TEMPORARY TABLE report (id INT);
                %s""".formatted(script));
    }

    @Test
    void dropOfTheLastLockedTableEndsItsLock() throws Exception {
        compareAfterLockedStatement("DROP TABLE draft", "CREATE TABLE draft (id INT)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE seat",
                "TRUNCATE seat",
                "ALTER TABLE seat ADD price INT",
                "RENAME TABLE seat TO sale",
                "CREATE TABLE sale (id INT)",
                "CREATE VIEW sale AS SELECT 1",
                "DROP DATABASE IF EXISTS missing",
                "RENAME TABLE draft TO sale; TRUNCATE sale",
                "RENAME TABLE draft TO sale; TRUNCATE seat",
                "DROP TABLE draft; TRUNCATE seat"
            })
    void lockTablesRefusesDdlOnOtherTables(String ddl) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript("CREATE TABLE draft (id INT); CREATE TABLE seat (id INT); LOCK TABLES draft WRITE");
            return session.executeScript(ddl);
        });
    }

    @Test
    void alterTableChecksRenamePrivilegesBeforeExistence() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeStatement("CREATE USER migrator");
            session.executeStatement("GRANT ALTER, DROP ON %s.* TO migrator"
                    .formatted(session.connection().getCatalog()));
            return connector.openSession("migrator").executeScript("ALTER TABLE missing RENAME TO seat");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT NOW(9)",
                "SELECT DATE'x'",
                "SELECT CAST(1 AS CHAR(99999999999))",
                "(price DECIMAL(70))",
                "(note VARCHAR(70000))",
                "(id INT NOT NULL DEFAULT NULL)",
                "(id INT ON UPDATE NOW())",
                "(id INT, CHECK (id > DATE'x'))",
                "(note TEXT CHARSET missing)",
                "(note TEXT COLLATE missing)",
                "(id INT) CHARSET missing",
                "(note TEXT, CHECK (note COLLATE missing = 'a'))",
                "(note TEXT AS (CONVERT('a' USING missing)))",
                "(note TEXT DEFAULT 'x')",
                "(note JSON DEFAULT '{}')",
                "(note TEXT DEFAULT NULL, remark TEXT DEFAULT ('x'))",
                "(`id ` INT)",
                "(a1234567890123456789012345678901234567890123456789012345678901234 INT)",
                "LIKE ``"
            })
    void invalidDefinitionCommitsImplicitlyAsInMySql(String definition) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String error = session.executeScript(
                    "CREATE TABLE seat (id INT); BEGIN; INSERT INTO seat VALUES (1); CREATE TABLE report "
                            + definition);
            return error + " " + session.executeScript("ROLLBACK; SELECT COUNT(*) FROM seat");
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE IF NOT EXISTS report (note TEXT CHARSET missing)",
                "ALTER TABLE seat ADD note TEXT DEFAULT 'x'",
                "ALTER TABLE seat CONVERT TO CHARACTER SET missing",
                "ALTER DATABASE COLLATE missing"
            })
    void invalidStatementLeavesTheTransactionOpen(String ddl) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            String error =
                    session.executeScript("CREATE TABLE seat (id INT); BEGIN; INSERT INTO seat VALUES (1); " + ddl);
            return error + " " + session.executeScript("ROLLBACK; SELECT COUNT(*) FROM seat");
        });
    }

    @Test
    void tableCopyComputesAStoredColumnInTheTimeZoneOfItsSession() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (price INT, sold_at TIMESTAMP, sold_on DATE AS (DATE(sold_at)) STORED);
                SET time_zone = '+00:00';
                INSERT INTO sale (price, sold_at) VALUES (1, '2024-01-01 20:00:00');
                SET time_zone = '+09:00';
                ALTER TABLE sale MODIFY price DECIMAL(12, 2);
                SELECT sold_on FROM sale""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DOUBLE(10, 2) | DOUBLE
            FLOAT(7, 2) | FLOAT(9, 2)
            DOUBLE | DOUBLE UNSIGNED
            DECIMAL(9, 2) UNSIGNED | DECIMAL(9, 2) ZEROFILL
            DECIMAL(9, 2) | DECIMAL(10, 2)
            ENUM('a', 'b') | ENUM('a', 'B', 'c')
            ENUM('a', 'b') | ENUM('a', 'c')
            SET('a', 'b') | SET('A', 'b')
            SET('a', 'b') | SET('a')
            VARCHAR(12) CHARSET utf8mb3 | VARCHAR(9)
            VARCHAR(12) CHARSET utf8mb3 | VARCHAR(8)
            VARCHAR(12) CHARSET latin1 | VARCHAR(9)""")
    void storedColumnIsComputedOnlyIfMySqlCopiesTheTable(String oldType, String newType) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (code %s, sold_at TIMESTAMP, sold_on DATE AS (DATE(sold_at)) STORED);
                SET time_zone = '+00:00';
                INSERT INTO sale (sold_at) VALUES ('2024-01-01 20:00:00');
                SET time_zone = '+09:00';
                ALTER TABLE sale MODIFY code %s;
                SELECT sold_on FROM sale""".formatted(oldType, newType));
    }

    private static void compareAfterLockedStatement(String holderSql, String otherSql) throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            connector.openSession().executeScript("CREATE TABLE draft (id INT); LOCK TABLES draft WRITE; " + holderSql);
            return connector.openSession().executeScript("SET lock_wait_timeout = 1; " + otherSql);
        });
    }
}
