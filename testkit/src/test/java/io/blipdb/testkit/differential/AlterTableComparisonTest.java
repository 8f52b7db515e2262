package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares with MySQL what ALTER TABLE does to the values of existing rows. */
class AlterTableComparisonTest {
    private static final String ZONED_SALE = """
            CREATE TABLE sale (id INT PRIMARY KEY, price INT, note VARCHAR(9), sold_at TIMESTAMP,
                sold_on DATE AS (DATE(sold_at)) STORED);
            SET time_zone = '+00:00';
            INSERT INTO sale (id, price, sold_at) VALUES (1, 1, '2024-01-01 20:00:00');
            """;

    @AutoClose
    private static ServerComparison servers;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        servers = new ServerComparison(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MODIFY price BIGINT",
                "MODIFY note VARCHAR(200)",
                "ALGORITHM=COPY",
                "ADD CHECK (price > 0)",
                "ADD total INT AS (price * 2) STORED",
                "ADD FOREIGN KEY (price) REFERENCES sale (id)",
                "DROP PRIMARY KEY"
            })
    void tableCopyRefusesToKeepAValueOfAnotherTimeZone(String action) throws Exception {
        String copy = "ALTER TABLE sale " + action + ";\nSELECT sold_on FROM sale";
        servers.assertSameResult(ZONED_SALE + copy);
        servers.assertSameResult(ZONED_SALE + """
                SET time_zone = '+09:00';
                ALTER TABLE sale MODIFY note VARCHAR(20), MODIFY price INT NOT NULL, ADD KEY (price), FORCE;
                SELECT sold_on FROM sale""");

        assertThat(servers.executeOnNode(ZONED_SALE + "SET time_zone = '+09:00';\nALTER TABLE sale " + action))
                .isEqualTo("error 1235");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATE", "DATETIME", "TIMESTAMP"})
    void alterTableRefusesADateAsAYear(String type) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (sold_on %s);
                INSERT INTO sale VALUES ('2027-01-02');
                ALTER TABLE sale MODIFY sold_on YEAR""".formatted(type));
    }

    /** MySQL's result depends on the algorithm that it chooses. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            n INT(2) ZEROFILL, s TEXT AS (CONCAT('x', n)) STORED | MODIFY n INT(4) ZEROFILL     | SELECT s FROM t | [x500]
            n INT                                                | ADD s TINYINT AS (n) VIRTUAL |                 | 0 affected""")
    void generatedColumnHasTheResultOfATableCopy(String columns, String action, String query, String inPlaceResult)
            throws Exception {
        String alter =
                "CREATE TABLE t (%s);\nINSERT INTO t (n) VALUES (500);\nALTER TABLE t %s".formatted(columns, action);
        String check = query == null ? "" : ";\n" + query;

        assertThat(servers.executeOnMySql(alter + check)).isEqualTo(inPlaceResult);
        assertThat(servers.executeOnNode(alter + check))
                .isEqualTo(servers.executeOnMySql(alter + ", ALGORITHM=COPY" + check))
                .isNotEqualTo(inPlaceResult);
    }

    /** MySQL numbers rows in their physical order, which depends on the key that InnoDB clusters them by. */
    @ParameterizedTest
    @CsvSource({"NOT NULL, a", "NULL, b"})
    void rowsWithoutAPrimaryKeyAreNumberedInTheOrderOfInsertion(String nullability, String firstInMySql)
            throws Exception {
        String script = """
                CREATE TABLE t (id INT, name CHAR(1) %s UNIQUE);
                INSERT INTO t VALUES (0, 'b'), (0, 'a');
                ALTER TABLE t MODIFY id INT AUTO_INCREMENT, ADD KEY (id);
                SELECT name FROM t WHERE id = 1""".formatted(nullability);

        assertThat(servers.executeOnMySql(script)).isEqualTo("[" + firstInMySql + "]");
        assertThat(servers.executeOnNode(script)).isEqualTo("[b]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE           | ALTER TABLE t MODIFY n VARCHAR(9)
            TABLE           | ALTER TABLE t ADD CHECK (n > 0)
            TABLE           | ALTER TABLE t ADD PRIMARY KEY (n)
            TABLE           | CREATE INDEX by_n ON t (n)
            TEMPORARY TABLE | ALTER TABLE t ADD m INT
            TEMPORARY TABLE | CREATE INDEX by_n ON t (n)""")
    void changeReportsTheRowsOfATableCopy(String kind, String statement) throws Exception {
        servers.assertSameResult("CREATE %s t (n INT);\nINSERT INTO t VALUES (1), (2);\n%s".formatted(kind, statement));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE           | ADD PRIMARY KEY (n)
            TABLE           | MODIFY n INT NOT NULL
            TABLE           | MODIFY n INT, ADD PRIMARY KEY (n)
            TABLE           | MODIFY n BIGINT, ADD PRIMARY KEY (n)
            TABLE           | MODIFY m BIGINT, ADD PRIMARY KEY (n)
            TABLE           | MODIFY n BIGINT NOT NULL
            TABLE           | MODIFY n INT NOT NULL, ADD CHECK (m > 0)
            TEMPORARY TABLE | ADD PRIMARY KEY (n)
            TEMPORARY TABLE | MODIFY n INT NOT NULL""")
    void nullInANotNullColumnGivesTheErrorOfMySql(String kind, String action) throws Exception {
        servers.assertSameResult("""
                CREATE %s t (n INT, m INT);
                INSERT INTO t VALUES (1, 1), (NULL, 2);
                ALTER TABLE t %s""".formatted(kind, action));
    }

    @Test
    @ExpectedFailure(
            issue = "null_in_requested_copy_gets_other_error",
            message = "MySQL: error 1265, BlipDB: error 1138")
    void nullInARequestedCopyGivesTheErrorOfMySql() throws Exception {
        nullInANotNullColumnGivesTheErrorOfMySql("TABLE", "MODIFY n INT NOT NULL, ALGORITHM = COPY");
    }

    @Test
    void virtualColumnBecomesStoredAlthoughMySqlRefusesThat() throws Exception {
        String alter = """
                CREATE TABLE seat (a INT, b INT AS (a));
                INSERT INTO seat (a) VALUES (7);
                ALTER TABLE seat MODIFY b INT AS (a) STORED""";

        assertThat(servers.executeOnMySql(alter)).isEqualTo("error 3106");
        assertThat(servers.executeOnNode(alter + """
                        ;
                        SELECT b, extra FROM seat, information_schema.columns
                        WHERE table_schema = DATABASE() AND column_name = 'b'""")).isEqualTo("[7, STORED GENERATED]");
    }
}
