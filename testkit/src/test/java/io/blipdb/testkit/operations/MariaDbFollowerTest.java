package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.Operator.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower of MariaDB gets the accounts and definitions of its source. */
class MariaDbFollowerTest {
    private static final String PASSWORD = "secret";
    private static final String QUERY = "SELECT id FROM shop.seat";
    private static final int CHECK_VIOLATION = 3819;
    private static final int MARIADB_CHECK_VIOLATION = 4025;

    @AutoClose
    private static FollowedSource followed;

    @BeforeAll
    static void startFollower(@TempDir Path directory) throws Exception {
        followed = new FollowedSource(Product.MARIADB, directory, "UTC");
    }

    @BeforeEach
    void resetObjects() throws Exception {
        followed.startAt(followed.getSource().readLogEnd());
        followScript("""
                DROP DATABASE IF EXISTS shop;
                DROP USER IF EXISTS seller@localhost, buyer@localhost;
                DROP ROLE IF EXISTS sales, support;
                CREATE DATABASE shop;
                CREATE TABLE shop.seat (id INT PRIMARY KEY);
                CREATE USER seller@localhost IDENTIFIED BY '%s'""".formatted(PASSWORD));
    }

    @Test
    void changedPasswordIsAccepted() throws Exception {
        followScript(
                "GRANT SELECT ON shop.* TO seller@localhost; SET PASSWORD FOR seller@localhost = PASSWORD('changed')");

        assertEqualErrorCodes("changed", QUERY);
    }

    @Test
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
    void revocationOfGlobalPrivilegesKeepsDatabaseGrants() throws Exception {
        followScript("GRANT SELECT ON shop.* TO seller@localhost; REVOKE ALL ON *.* FROM seller@localhost");

        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (price INT CHECK (price > 0)); ALTER TABLE sale MODIFY price INT CHECK (price >= 0)",
                "CREATE TABLE sale (price INT, CHECK (price > 0)); ALTER TABLE sale DROP CONSTRAINT IF EXISTS CONSTRAINT_1",
                "CREATE TABLE sale (price INT CHECK (price > 0)); ALTER TABLE sale RENAME COLUMN price TO cost; ALTER TABLE sale MODIFY cost INT",
                "CREATE TABLE sale (price INT, CHECK (price > 0), CONSTRAINT CONSTRAINT_1 CHECK (price < 9)); ALTER TABLE sale DROP CONSTRAINT CONSTRAINT_2, ADD CHECK (price > 1); ALTER TABLE sale DROP CONSTRAINT CONSTRAINT_2",
                "CREATE TABLE draft (price INT, CONSTRAINT positive CHECK (price > 0)); CREATE TABLE sale LIKE draft; ALTER TABLE sale DROP CONSTRAINT IF EXISTS positive"
            })
    void droppedCheckRefusesNoRow(String script) throws Exception {
        followScript("GRANT INSERT ON shop.* TO seller@localhost; USE shop; " + script);

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (0)");
    }

    @Test
    void nullableColumnDefaultsToNullAfterDropDefault() throws Exception {
        followScript(
                "GRANT INSERT ON shop.* TO seller@localhost; CREATE TABLE shop.sale (price INT DEFAULT 1); ALTER TABLE shop.sale ALTER price DROP DEFAULT");

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale () VALUES ()");
    }

    @Test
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
    void removalOfTheDefaultRoleIsFollowed() throws Exception {
        followScript("SET DEFAULT ROLE NONE FOR seller@localhost");
    }

    @Test
    void passwordFunctionOfAPluginIsFollowed() throws Exception {
        followScript("ALTER USER seller@localhost IDENTIFIED VIA mysql_native_password USING PASSWORD('changed')");

        assertEqualErrorCodes("changed", "SELECT 1");
        assertEqualErrorCodes(PASSWORD, "SELECT 1");
    }

    @Test
    void revocationIgnoresPrivilegesThatTheGrantLacks() throws Exception {
        followScript(
                "GRANT SELECT ON shop.* TO seller@localhost; REVOKE INSERT, SELECT ON shop.* FROM seller@localhost");

        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "REVOKE sales FROM seller@localhost; GRANT sales TO seller@localhost",
                "DROP USER IF EXISTS sales",
                "DROP ROLE sales; CREATE ROLE sales; GRANT SELECT ON shop.* TO sales; GRANT sales TO seller@localhost",
                "REVOKE ALL PRIVILEGES, GRANT OPTION FROM seller@localhost; GRANT sales TO seller@localhost",
                "REVOKE ADMIN OPTION FOR sales FROM seller@localhost",
                "REVOKE sales FROM seller@localhost",
                "REVOKE sales FROM seller@localhost; SET DEFAULT ROLE NONE FOR seller@localhost; GRANT sales TO seller@localhost",
                "CREATE OR REPLACE ROLE sales; GRANT SELECT ON shop.* TO sales"
            })
    void defaultRoleIsActiveIfItIsOnTheSource(String script) throws Exception {
        followScript("""
                CREATE ROLE sales;
                GRANT SELECT ON shop.* TO sales;
                GRANT sales TO seller@localhost;
                SET DEFAULT ROLE sales FOR seller@localhost;
                """ + script);

        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @Test
    void tableChecksFollowAChangedColumn() throws Exception {
        followScript("""
                CREATE TABLE shop.sale (price INT, CHECK (price > 0), CONSTRAINT sale_chk_1 CHECK (price < 9));
                INSERT INTO shop.sale VALUES (1);
                ALTER TABLE shop.sale CHANGE price cost BIGINT;
                ALTER TABLE shop.sale MODIFY cost INT""");
        executeSql(followed.getNode(), "STOP REPLICA");

        assertThatThrownBy(() -> executeSql(followed.getNode(), "INSERT INTO shop.sale (cost) VALUES (0)"))
                .hasMessageContaining("CONSTRAINT_1");
        assertThatThrownBy(() -> executeSql(followed.getNode(), "INSERT INTO shop.sale (cost) VALUES (9)"))
                .hasMessageContaining("sale_chk_1");
    }

    @Test
    void everyFormatOfACompressedValueIsDecoded() throws Exception {
        followScript("""
                CREATE TABLE shop.mail (id INT PRIMARY KEY, title VARCHAR(255) COMPRESSED=zlib, body TEXT COMPRESSED, text INT);
                ALTER TABLE shop.mail CHANGE text compressed INT;
                INSERT INTO shop.mail VALUES (1, '', 'a', 1), (2, REPEAT('b', 255), REPEAT('c', 999), 2);
                SET column_compression_zlib_wrap = ON;
                UPDATE shop.mail SET body = REPEAT('d', 500) WHERE id = 2""");

        assertThat(executeSql(followed.getNode(), "SELECT title, body FROM shop.mail ORDER BY compressed"))
                .containsExactly("", "a", "b".repeat(255), "d".repeat(500));
    }

    @Test
    void partlyFailedDropIsFollowed() throws Exception {
        assertThatThrownBy(() -> followed.getSource().executeSql("DROP TABLE shop.seat, shop.missing"))
                .hasMessageContaining("Unknown table");
        followScript("CREATE TABLE shop.sale (id INT)");

        assertThat(executeSql(followed.getNode(), "SHOW TABLES FROM shop")).containsExactly("sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seat MODIFY document JSON PARTITION BY HASH (id) PARTITIONS 2",
                "ALTER TABLE seat RENAME COLUMN price TO cost",
                "ALTER TABLE seat ADD note TEXT; ALTER TABLE seat ALTER note SET DEFAULT 'x'",
                "CREATE TABLE sale (id INT PRIMARY KEY, sold_at DATETIME(6) DEFAULT CURRENT_TIMESTAMP)",
            })
    void definitionIsFollowed(String script) throws Exception {
        followScript("""
                USE shop;
                CREATE OR REPLACE TABLE seat (id INT PRIMARY KEY, document JSON, price INT, CHECK (price > 0));
                INSERT INTO seat VALUES (1, '{}', 1);
                """ + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JSON_SET('{}', '$.seat', details)",
                "JSON_OBJECT('seat', details)",
                "JSON_OBJECTAGG('seat', details)",
                "JSON_OBJECT('seat', IFNULL(MAX(details), JSON_ARRAY()))",
                "JSON_OBJECT('seat', (SELECT * FROM (TABLE shop.sale UNION TABLE shop.sale) united))"
            })
    void jsonColumnIsNestedAsADocument(String expression) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON); INSERT INTO shop.sale VALUES ('{}')");

        assertThat(executeSql(
                        followed.getNode(),
                        "SELECT JSON_TYPE(JSON_EXTRACT(%s, '$.seat')) FROM shop.sale".formatted(expression)))
                .as("the nested type")
                .containsExactly("OBJECT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LONGTEXT COLLATE utf8mb4_bin", "JSON CHECK (details <> '')"})
    void textWithoutAJsonCheckIsNestedAsAString(String type) throws Exception {
        followScript("CREATE TABLE shop.sale (details %s); INSERT INTO shop.sale VALUES ('{}')".formatted(type));

        assertEqualRows("SELECT CONCAT(JSON_ARRAY(details)) FROM shop.sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT shop.seat.id FROM (SELECT 5 id) seat",
                "SELECT shop.seat.id * 100 + seat.id * 10 + id FROM (SELECT 5 id) AS seat ORDER BY seat.id",
                "SELECT seat.* FROM (SELECT 5 id) seat WHERE seat.id > shop.seat.id",
                "WITH seat AS (SELECT 5 id) SELECT shop.seat.id + seat.id FROM seat",
                "SELECT shop.seat.id + seat.id FROM JSON_TABLE('5', '$' COLUMNS (id INT PATH '$')) seat"
            })
    void columnWithADatabaseInAViewSkipsADerivedTable(String subquery) throws Exception {
        followScript("USE shop; INSERT INTO seat VALUES (1); CREATE VIEW report AS SELECT (%s) AS id FROM seat"
                .formatted(subquery));

        assertEqualRows("SELECT id FROM shop.report");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (details JSON, list TEXT AS (JSON_ARRAY(details)))",
                "CREATE TABLE sale (details JSON, list JSON AS (JSON_ARRAY(IFNULL(details, JSON_OBJECT()), IFNULL(details, 'x'))))",
                "CREATE TABLE sale (draft JSON); ALTER TABLE sale RENAME COLUMN draft TO details, ADD list TEXT AS (JSON_OBJECT('seat', details))",
                "CREATE TABLE sale (details JSON); ALTER TABLE sale MODIFY details TEXT, ADD list TEXT AS (JSON_ARRAY(details))"
            })
    void followedGeneratedColumnNestsJsonAsTheSourceDoes(String script) throws Exception {
        followScript("USE shop; " + script + "; INSERT INTO sale (details) VALUES ('{}')");

        assertEqualRows("SELECT list FROM shop.sale");
    }

    @Test
    void generatedColumnThatNestsConvertedJsonStopsReplication() throws Exception {
        assertScriptStopsReplication(
                "CREATE TABLE shop.sale (details JSON, list TEXT AS (JSON_ARRAY(CONVERT(details USING utf8mb4))) STORED)",
                "through CONVERT ... USING");

        assertThat(executeSql(followed.getNode(), "SHOW TABLES FROM shop")).containsExactly("seat");
    }

    @ParameterizedTest
    @CsvSource({"JSON, TEXT, replace JSON_EXTRACT(details", "TEXT, JSON, use JSON_EXTRACT(column"})
    void changeOfANestedColumnBetweenJsonAndTextStopsReplication(String oldType, String newType, String expectedMessage)
            throws Exception {
        followScript(
                "CREATE TABLE shop.sale (details %s, list TEXT AS (JSON_ARRAY(details))); INSERT INTO shop.sale (details) VALUES ('{}')"
                        .formatted(oldType));
        followScript("ALTER TABLE shop.sale MODIFY details " + oldType + " COMMENT 'same type'");
        List<String> rows = executeSql(followed.getNode(), "SELECT * FROM shop.sale");

        assertScriptStopsReplication("ALTER TABLE shop.sale MODIFY details " + newType, expectedMessage);
        assertThat(executeSql(followed.getNode(), "SELECT * FROM shop.sale")).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (details JSON CHECK (JSON_VALID( details )))",
                "CREATE TABLE sale (draft JSON CHECK (JSON_VALID(draft))); ALTER TABLE sale RENAME COLUMN draft TO details",
                "CREATE TABLE draft (details JSON); CREATE TABLE sale LIKE draft",
                "CREATE TABLE sale (details LONGTEXT COLLATE utf8mb4_bin, CHECK (json_valid(`details`)))"
            })
    void onlyTheCheckOfAColumnMakesItJson(String script) throws Exception {
        followScript("USE shop; " + script + "; INSERT INTO sale VALUES ('{}')");

        assertEqualRows("SELECT CONCAT(JSON_ARRAY(details)) FROM shop.sale");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CHECK (JSON_VALID(details))", ", CONSTRAINT valid CHECK (json_valid(`details`))"})
    void validatedTextIsNestedAsInMySql(String check) throws Exception {
        assertTextIsNestedAsAString(check);
    }

    @Test
    void validatedTextOfAMySqlDumpIsNestedAsInMySql() throws Exception {
        assertTextIsNestedAsAString(", CONSTRAINT `sale_chk_1` CHECK (json_valid(`details`))");
    }

    @Test
    void jsonColumnOfAReloadedDumpIsNestedAsADocument() throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON)");
        for (int loadCount = 0; loadCount < 2; loadCount++) {
            String definition = executeSql(followed.getNode(), "SHOW CREATE TABLE shop.sale")
                    .getLast();
            executeSql(
                    followed.getNode(), definition.replace("CREATE TABLE `sale`", "CREATE OR REPLACE TABLE shop.sale"));
        }
        followScript("INSERT INTO shop.sale VALUES ('{}')");

        assertEqualRows("SELECT CONCAT(JSON_ARRAY(details)) FROM shop.sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (%s, list TEXT AS (JSON_ARRAY(details, note)))",
                "CREATE TABLE sale (%s); ALTER TABLE sale ADD list TEXT AS (JSON_ARRAY(details, note))",
                "CREATE TABLE sale (%s); ALTER TABLE sale RENAME COLUMN note TO remark; ALTER TABLE sale RENAME COLUMN remark TO note"
            })
    void checkOfAnotherColumnMakesItsOwnerJson(String script) throws Exception {
        String columns =
                "details LONGTEXT COLLATE utf8mb4_bin, note LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(`details`))";
        followScript(
                "USE shop; " + script.formatted(columns) + "; INSERT INTO sale (details, note) VALUES ('[1]', '[2]')");

        assertEqualRows("SELECT *, CONCAT(JSON_ARRAY(details, note)) FROM shop.sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MAX(details)",
                "MAX(IFNULL(details, JSON_OBJECT()))",
                "MIN(IFNULL(details, details))",
                "IFNULL(MAX(details), JSON_ARRAYAGG(1))",
                "FIRST_VALUE(details) OVER ()",
                "FIRST_VALUE(IFNULL(details, JSON_OBJECT())) OVER ()",
                "LEAD(IFNULL(details, details), 0) OVER (ORDER BY note)"
            })
    void aggregateIsJsonOnlyForAColumn(String expression) throws Exception {
        assertEqualRowsOfJsonAndText("SELECT CONCAT(JSON_ARRAY(%s)) FROM shop.sale".formatted(expression));
    }

    @ParameterizedTest
    @ValueSource(strings = {"document", "CAST(note AS JSON)", "(SELECT document)", "document->'$'"})
    void conditionalOfJsonTextAndADocumentIsNestedAsADocument(String operand) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON, note TEXT); INSERT INTO shop.sale VALUES ('[1]', '[2]')");
        executeSql(followed.getNode(), "ALTER TABLE shop.sale ADD document JSON");

        assertThat(executeSql(
                        followed.getNode(),
                        "SELECT CONCAT(JSON_ARRAY(IFNULL(details, %s))) FROM shop.sale".formatted(operand)))
                .containsExactly("[[1]]");
    }

    private void assertTextIsNestedAsAString(String check) throws SQLException {
        executeSql(followed.getNode(), "CREATE TABLE shop.sale (details LONGTEXT COLLATE utf8mb4_bin " + check + ")");
        executeSql(followed.getNode(), "INSERT INTO shop.sale VALUES ('{}')");

        assertThat(executeSql(
                        followed.getNode(),
                        "SELECT JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(details), '$[0]')) FROM shop.sale"))
                .as("the nested type")
                .containsExactly("STRING");
    }

    @Test
    void aggregateOfJsonOrOtherTextIsAccepted() throws Exception {
        assertEqualRowsOfJsonAndText("SELECT MAX(IFNULL(details, note)) FROM shop.sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT details AS list FROM shop.sale HAVING JSON_DEPTH(JSON_ARRAY(list)) = 3",
                "SELECT details FROM shop.sale HAVING JSON_DEPTH(JSON_ARRAY(details)) = 3",
                "SELECT MAX(details) AS list FROM shop.sale HAVING JSON_DEPTH(JSON_ARRAY(list)) = 3",
                "SELECT details AS list, (SELECT CONCAT(JSON_ARRAY(list))) FROM shop.sale",
                "SELECT CONCAT(JSON_ARRAY(details)) FROM (SELECT NULL AS details UNION ALL SELECT details FROM shop.sale) united",
                "SELECT CONCAT(JSON_ARRAY(details)) FROM (SELECT details FROM shop.sale UNION ALL SELECT JSON_ARRAY(2)) united",
                "SELECT CONCAT(JSON_ARRAY(details)) FROM (SELECT details FROM shop.sale UNION ALL SELECT note FROM shop.sale) united",
                "WITH RECURSIVE part AS (SELECT details, 1 AS n FROM shop.sale UNION ALL SELECT CONCAT(JSON_ARRAY(details)), 2 FROM part WHERE n = 1) SELECT details FROM part",
                "WITH RECURSIVE part AS (SELECT details FROM shop.sale UNION SELECT note FROM part, shop.sale) SELECT CONCAT(JSON_ARRAY(details)) FROM part",
                "WITH RECURSIVE part AS (SELECT note FROM shop.sale UNION SELECT details FROM part, shop.sale) SELECT CONCAT(JSON_ARRAY(note)) FROM part",
                "SELECT CONCAT(JSON_ARRAY(details)) FROM (SELECT details FROM shop.sale UNION ALL SELECT NULL) united",
                "WITH RECURSIVE part AS (SELECT details FROM shop.sale UNION SELECT details FROM part) SELECT CONCAT(JSON_ARRAY(details)) FROM part"
            })
    void aliasOrUnionNestsJsonAsTheSourceDoes(String query) throws Exception {
        assertEqualRowsOfJsonAndText(query);
    }

    @Test
    void groupingByJsonOrOtherTextIsAccepted() throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON, note TEXT); GRANT SELECT ON shop.* TO seller@localhost");

        assertEqualErrorCodes(PASSWORD, "SELECT IFNULL(details, note) AS label FROM shop.sale GROUP BY label");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (details TEXT CHECK (JSON_VALID(details)))",
                "CREATE TABLE sale (details JSON); ALTER TABLE sale CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci"
            })
    void jsonOfAnotherTextTypeIsNestedOnlyExplicitly(String script) throws Exception {
        followScript("USE shop; " + script + "; INSERT INTO sale VALUES ('{}')");

        assertThatThrownBy(() -> executeSql(followed.getNode(), "SELECT JSON_ARRAY(details) FROM shop.sale"))
                .hasMessageContaining("use JSON_EXTRACT(column, '$')");
        assertEqualRows("SELECT CONCAT(JSON_ARRAY(JSON_EXTRACT(details, '$'), CONCAT(details))) FROM shop.sale");
    }

    /** The log has the same event as for the permanent table. */
    @Test
    void renameOfATemporaryTableIsAppliedAsByAReplicaOfMariaDb(@TempDir Path directory) throws Exception {
        try (var replica = new SourceServer(Product.MARIADB, directory.resolve("replica"), "--server-id=2")) {
            List<String> start = followed.getSource().readLogEnd();
            replica.executeSql(
                    """
                    CREATE DATABASE shop;
                    CREATE TABLE shop.seat (id INT PRIMARY KEY);
                    CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %d, MASTER_USER = 'follower', MASTER_PASSWORD = '%s',
                        MASTER_LOG_FILE = '%s', MASTER_LOG_POS = %s;
                    START SLAVE""".formatted(followed.getSource().getPort(), SourceServer.PASSWORD, start.get(0), start.get(1)));

            followScript("USE shop; CREATE TEMPORARY TABLE seat (id INT); RENAME TABLE seat TO draft");
            replica.waitForPosition(followed.getSource().readLogEnd());

            try (Connection source = followed.getSource().openConnection();
                    Connection replicaConnection = replica.openConnection()) {
                assertThat(executeSql(source, "SHOW TABLES FROM shop")).containsExactly("seat");
                assertThat(executeSql(replicaConnection, "SHOW TABLES FROM shop"))
                        .containsExactly("draft");
                assertThat(executeSql(followed.getNode(), "SHOW TABLES FROM shop"))
                        .containsExactly("draft");
            }
        }
    }

    private void assertEqualRowsOfJsonAndText(String query) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON, note TEXT); INSERT INTO shop.sale VALUES ('[1]', '[2]')");

        assertEqualRows(query);
    }

    @Test
    void checkIsNotDroppedByANameThatTheSourceLacks() throws Exception {
        followScript("""
                GRANT INSERT ON shop.* TO seller@localhost;
                USE shop;
                CREATE TABLE draft (price INT, CONSTRAINT draft_chk_1 CHECK (price > 0));
                RENAME TABLE draft TO sale;
                ALTER TABLE sale DROP CONSTRAINT IF EXISTS sale_chk_1""");

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (0)");
    }

    @Test
    void checkOfAColumnIsNotDroppedByItsGeneratedName() throws Exception {
        followScript("""
                GRANT INSERT ON shop.* TO seller@localhost;
                CREATE TABLE shop.sale (price INT CHECK (price > 0));
                ALTER TABLE shop.sale DROP CONSTRAINT IF EXISTS sale_chk_1""");

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"draft_chk_1", "sale_chk_1"})
    void conditionalCheckWithTheNameOfARenamedOneStopsReplication(String name) throws Exception {
        followScript(
                "USE shop; CREATE TABLE draft (price INT, CONSTRAINT draft_chk_1 CHECK (price > 0)); RENAME TABLE draft TO sale");

        assertScriptStopsReplication(
                "ALTER TABLE shop.sale ADD CONSTRAINT IF NOT EXISTS %s CHECK (price < 9)".formatted(name),
                "has another name here");
    }

    @ParameterizedTest
    @ValueSource(strings = {"JSON_ARRAY(JSON_EXTRACT(details, '$'))", "JSON_VALUE(details, '$[0]')"})
    void otherValueOfAVirtualColumnStopsReplicationUntilItIsStored(String expression) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON, computed TEXT AS (%s))".formatted(expression));

        assertScriptStopsReplication(
                "INSERT INTO shop.sale (details) VALUES ('[true, 12345678901234567.89]')",
                "Virtual column shop.sale.computed");

        executeSql(
                followed.getNode(),
                "ALTER TABLE shop.sale DROP computed, ADD computed TEXT AS (%s) STORED".formatted(expression));
        executeSql(followed.getNode(), "START REPLICA");
        followScript("INSERT INTO shop.seat VALUES (1)");
        assertEqualRows("SELECT computed FROM shop.sale");
    }

    @Test
    void virtualColumnThatCouldDifferForExistingRowsStopsReplication() throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON); INSERT INTO shop.sale VALUES ('[true]')");

        assertScriptStopsReplication(
                "ALTER TABLE shop.sale ADD paid TEXT AS (JSON_VALUE(details, '$[0]'))",
                "JSON_VALUE by MariaDB's rules");
    }

    @ParameterizedTest
    @ValueSource(strings = {"JSON_VALUE(details, '$.%s')", "JSON_UNQUOTE(JSON_EXTRACT(details, '$.%s'))"})
    void newVirtualColumnWithEqualJsonMembersIsFollowed(String template) throws Exception {
        followScript("""
                USE shop;
                CREATE TABLE sale (id INT PRIMARY KEY, details JSON);
                INSERT INTO sale VALUES (1, '{"buyer": {"name": "a"}, "price": 1.50, "paid": true}'),
                    (2, '{"buyer": {"name": null}, "price": 2}'), (3, '{"buyer": {"name": 7}}'), (4, '[]'), (5, NULL);
                ALTER TABLE sale ADD name VARCHAR(9) AS (%1$s), ADD KEY (name), ADD price DECIMAL(6, 2) AS (%2$s);
                ALTER TABLE sale ADD label TEXT AS (UPPER(name));
                ALTER TABLE sale MODIFY name VARCHAR(20) AS (%1$s)""".formatted(template.formatted("buyer.name"), template.formatted("price")));

        assertEqualRows("SELECT name, price, label FROM shop.sale ORDER BY id");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "1.50", "1e2", "[1]", "1, \"paid\": 2"})
    void newVirtualColumnWithAnotherJsonMemberStopsReplication(String member) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON); INSERT INTO shop.sale VALUES ('{}'), ('{\"paid\": %s}')"
                .formatted(member));

        assertScriptStopsReplication(
                "ALTER TABLE shop.sale ADD paid TEXT AS (JSON_VALUE(details, '$.paid'))",
                "JSON_VALUE by MariaDB's rules");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"p\\\\u0061id\": 1}", "{\"paid\": 1, \"note\": \"\\\\ud83d\"}"})
    void newVirtualColumnOverAnEscapeThatMariaDbMisreadsStopsReplication(String document) throws Exception {
        followScript("CREATE TABLE shop.sale (details TEXT CHARSET utf8mb4); INSERT INTO shop.sale VALUES ('%s')"
                .formatted(document));

        assertScriptStopsReplication(
                "ALTER TABLE shop.sale ADD paid TEXT AS (JSON_UNQUOTE(JSON_EXTRACT(details, '$.paid')))",
                "JSON_UNQUOTE by MariaDB's rules");
    }

    @Test
    void virtualColumnsWithEqualOrSessionDependentValuesAreFollowed() throws Exception {
        followScript("""
                USE shop;
                CREATE TABLE sale (
                    id INT PRIMARY KEY, details JSON, sold_at TIMESTAMP NULL, changed_at DATETIME(6) ON UPDATE NOW(6),
                    name CHAR(9) AS (JSON_VALUE(details, '$.name')), price DECIMAL(6, 2) AS (JSON_VALUE(details, '$.price')),
                    label TEXT AS (CONCAT(name, price)), third DECIMAL(9, 4) AS (id / 3), growth DOUBLE AS (EXP(id)),
                    changed_micros INT AS (MICROSECOND(changed_at)),
                    sold_hour INT AS (HOUR(sold_at)), next_hour INT AS (sold_hour + 1),
                    month_name TEXT AS (MONTHNAME(changed_at)), month_label TEXT AS (UPPER(month_name)),
                    sold_label TEXT AS (DATE_FORMAT(sold_at, '%M %H')), KEY (name));
                SET time_zone = '+09:00', lc_time_names = 'fi_FI';
                INSERT INTO sale (id, details, sold_at) VALUES (1, '{"name": "a ", "price": 1.50}', '2024-05-02'), (2, NULL, NULL);
                INSERT INTO sale (id) VALUES (1) ON DUPLICATE KEY UPDATE sold_at = '2024-05-03';
                INSERT INTO sale (id, details) SELECT id + 2, details FROM sale;
                REPLACE INTO sale (id, details) VALUES (3, '{"name": "b"}');
                INSERT INTO seat VALUES (2);
                UPDATE sale JOIN seat USING (id) SET details = '{"price": 2}';
                UPDATE sale SET id = id + 10""");

        assertEqualRows("SELECT name, price, label, third, changed_micros FROM shop.sale ORDER BY id");
    }

    @Test
    void virtualDifferenceOfMathematicalFunctionsIsFollowed() throws Exception {
        followScript("""
                USE shop;
                CREATE TABLE price (
                    id INT PRIMARY KEY, amount DOUBLE,
                    growth DOUBLE AS (EXP(amount / 100) - EXP(id / 100e0)), ratio DOUBLE AS (LOG10(amount) - LOG10(id)));
                INSERT INTO price (id, amount) SELECT seq, seq + 0.37 FROM seq_1_to_500""");

        assertEqualRows("SELECT COUNT(*), MIN(growth) > 0, MIN(ratio) > 0 FROM shop.price");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DOUBLE AS (LENGTH(JSON_VALUE(details, '$[0]')))",
                "FLOAT AS (LENGTH(JSON_VALUE(details, '$[0]')))",
                "TEXT AS (CONCAT(MONTHNAME(sold_at), JSON_VALUE(details, '$[0]')))",
                "TIME(3) AS (TIME(sold_at))"
            })
    void otherValueOfAFloatingPointOrTemporalVirtualColumnStopsReplication(String definition) throws Exception {
        followScript("CREATE TABLE shop.sale (details JSON, sold_at DATETIME(3), computed %s)".formatted(definition));

        assertScriptStopsReplication(
                "INSERT INTO shop.sale (details, sold_at) VALUES ('[true]', '2026-01-31 03:04:05.678')",
                "Virtual column shop.sale.computed");
        assertThat(executeSql(followed.getNode(), "SELECT details FROM shop.sale"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MINIMAL; REPLACE INTO shop.sale (id, details) VALUES (1, '[true]')",
                "MINIMAL; INSERT INTO shop.sale (id, details) VALUES (2, '[true]')",
                "NOBLOB; UPDATE shop.sale SET fee = 2"
            })
    void partialRowImageStopsReplication(String script) throws Exception {
        followScript("""
                CREATE TABLE shop.sale (id INT PRIMARY KEY, details JSON, fee INT DEFAULT 0, computed TEXT AS (JSON_VALUE(details, '$[0]')));
                INSERT INTO shop.sale (id, details, fee) VALUES (1, '[7]', 1)""");

        assertScriptStopsReplication("SET binlog_row_image = " + script, "set binlog_row_image = FULL");
        assertThat(executeSql(followed.getNode(), "SELECT * FROM shop.sale")).containsExactly("1", "[7]", "1", "7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER IGNORE TABLE sale ADD CHECK (JSON_VALUE(details, '$[0]') <> '1' OR details = '[1]')",
                "ALTER IGNORE TABLE sale ADD paid VARCHAR(9) AS (JSON_VALUE(details, '$[0]')), ADD UNIQUE (paid)",
                "ALTER TABLE sale ADD paid VARCHAR(9) AS (LEFT(details, 1)); ALTER IGNORE TABLE sale ADD UNIQUE (paid)"
            })
    void alterationThatHasDeletedRowsByAnExpressionStopsReplication(String script) throws Exception {
        followScript("CREATE TABLE shop.sale (details TEXT); INSERT INTO shop.sale VALUES ('[1]'), ('[true]')");
        followed.getSource().executeSql("USE shop; " + script);

        assertThat(followed.waitForPosition(followed.getSource().readLogEnd())).contains("a check or a virtual column");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ANALYZE UPDATE shop.seat SET id = 2",
                "analyze format=json delete from shop.seat",
                "BEGIN; UPDATE shop.seat, shop.sale SET id = 2, price = 2; ROLLBACK"
            })
    void analyzedOrRolledBackWriteInStatementFormatStopsReplication(String script) throws Exception {
        followScript("CREATE TABLE shop.sale ENGINE = MyISAM SELECT 1 AS price; INSERT INTO shop.seat VALUES (1)");

        assertScriptStopsReplication("SET binlog_format = STATEMENT; " + script, "binlog_format = ROW");
    }

    @Test
    void labelThatRepeatsAColumnOfAWildcardIsFollowed() throws Exception {
        followScript(
                "USE shop; INSERT INTO seat VALUES (1); CREATE VIEW pair AS SELECT *, 'id' FROM seat; CREATE VIEW report AS SELECT My_exp_id FROM pair");

        assertEqualRows("SELECT My_exp_id FROM shop.report");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD computed VARCHAR(9) AS (LPAD(id, 5, 0)) STORED",
                "ADD ends_on DATE, ADD computed DATE AS (IFNULL(ends_on, '9999-12-31')) STORED",
                "ADD computed TEXT AS (IF(id > 1, id, 'none')) STORED",
                "ADD computed TEXT AS (ELT(id, REPEAT(id, 2), TO_BASE64(id))) STORED"
            })
    void storedColumnThatMixesTypesIsFollowed(String clause) throws Exception {
        followScript("INSERT INTO shop.seat VALUES (1), (2); ALTER TABLE shop.seat " + clause);

        assertEqualRows("SELECT computed FROM shop.seat ORDER BY id");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MODIFY cost BIGINT",
                "MODIFY price BIGINT",
                "MODIFY price INT CHECK (price >= cost)",
                "DROP price, ADD total INT",
                "RENAME COLUMN cost TO fee",
                "RENAME COLUMN price TO total; ALTER TABLE sale MODIFY total INT"
            })
    void checkThatUsesAnotherColumnBelongsToItsColumn(String clause) throws Exception {
        followScript(
                "GRANT INSERT ON shop.* TO seller@localhost; USE shop; CREATE TABLE sale (cost INT, price INT CHECK (price > cost)); ALTER TABLE sale "
                        + clause);

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (1, 1)");
    }

    @Test
    void alterationThatHasDeletedRowsStopsReplication() throws Exception {
        followScript("CREATE TABLE shop.sale (price INT); INSERT INTO shop.sale VALUES (1), (1)");
        followed.getSource().executeSql("ALTER IGNORE TABLE shop.sale ADD UNIQUE (price)");

        assertThat(followed.waitForPosition(followed.getSource().readLogEnd())).contains("Duplicate entry");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE USER IF NOT EXISTS sales", "GRANT USAGE ON *.* TO sales@'%' IDENTIFIED BY 'x'"})
    void userWithTheNameOfARoleStopsReplication(String sql) throws Exception {
        followed.getSource().executeSql("CREATE ROLE sales; " + sql + "; DROP USER sales");

        assertThat(followed.waitForPosition(followed.getSource().readLogEnd())).contains("a user and a role");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE sale (cost INT, CHECK (cost > 0)); ALTER TABLE sale DROP cost, ADD price INT, ADD CHECK (price > 0); ALTER TABLE sale DROP CONSTRAINT IF EXISTS CONSTRAINT_1",
                "CREATE TABLE draft (price INT, CONSTRAINT draft_chk_1 CHECK (price > 0)); RENAME TABLE draft TO sale; ALTER TABLE sale DROP CONSTRAINT IF EXISTS draft_chk_1"
            })
    void droppedCheckWithAGeneratedNameRefusesNoRow(String script) throws Exception {
        followScript("GRANT INSERT ON shop.* TO seller@localhost; USE shop; " + script);

        assertEqualErrorCodes(PASSWORD, "INSERT INTO shop.sale VALUES (0)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP USER seller@localhost, missing",
                "DROP VIEW shop.report, shop.missing",
                "drop view shop.seat, shop.missing, shop.report",
                "DROP ROLE missing, sales",
                "ALTER USER missing IDENTIFIED BY 'changed', seller@localhost IDENTIFIED BY 'changed'",
                "CREATE USER seller@localhost IDENTIFIED BY 'changed', buyer@localhost",
                "CREATE ROLE sales, support"
            })
    void statementThatFailedForSomeNamesIsFollowed(String sql) throws Exception {
        followScript("""
                CREATE VIEW shop.report AS SELECT 1;
                CREATE ROLE sales;
                GRANT SELECT ON shop.* TO sales;
                GRANT sales TO seller@localhost;
                SET DEFAULT ROLE sales FOR seller@localhost""");
        assertThatThrownBy(() -> followed.getSource().executeSql(sql))
                .hasMessageFindingMatch("failed for|Unknown VIEW");

        followScript("INSERT INTO shop.seat VALUES (1)");

        assertEqualRows("SHOW TABLES FROM shop");
        assertEqualRows(
                "SELECT COUNT(*) FROM mysql.user WHERE user IN ('seller', 'buyer', 'sales', 'support', 'missing')");
        assertEqualErrorCodes(PASSWORD, QUERY);
    }

    @Test
    @ExpectedFailure(
            issue = "follower_stops_at_partly_failed_drop",
            message = "the follower's error.*failed on the source")
    void partlyFailedRenameOfUsersIsFollowed() throws Exception {
        assertThatThrownBy(() -> followed.getSource()
                        .executeSql("RENAME USER seller@localhost TO buyer@localhost, missing TO other"))
                .hasMessageContaining("missing");

        followScript("INSERT INTO shop.seat VALUES (1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE USER seller@localhost",
                "CREATE ROLE sales; GRANT sales TO seller@localhost WITH ADMIN OPTION; REVOKE ADMIN OPTION FOR sales FROM seller@localhost",
                "CREATE ROLE sales WITH ADMIN seller@localhost",
                "ALTER USER seller@localhost IDENTIFIED VIA mysql_native_password"
            })
    void accountStatementIsFollowed(String script) throws Exception {
        followScript("GRANT SELECT ON shop.* TO seller@localhost; " + script);

        assertEqualErrorCodes("", QUERY);
    }

    @ParameterizedTest
    @CsvSource({"PASSWORD EXPIRE, Y, 1", "PASSWORD EXPIRE INTERVAL 5 DAY, N, 5", "PASSWORD EXPIRE NEVER, N, 0"})
    void passwordExpiryIsFollowed(String option, String expectedFlag, String expectedLifetime) throws Exception {
        followScript(
                "ALTER USER seller@localhost PASSWORD EXPIRE INTERVAL 1 DAY; ALTER USER seller@localhost " + option);

        assertThat(executeSql(
                        followed.getNode(),
                        "SELECT password_expired, password_lifetime FROM mysql.user WHERE user = 'seller'"))
                .containsExactly(expectedFlag, expectedLifetime);
    }

    @Test
    @ExpectedFailure(issue = "follower_stops_at_account_statements", message = "the follower's error.*support")
    void privilegeOfMariaDbIsFollowed() throws Exception {
        followScript("GRANT BINLOG ADMIN ON *.* TO seller@localhost");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ONLINE TABLE shop.seat ADD price INT",
                "ALTER TABLE IF EXISTS shop.seat ADD price INT",
                "ALTER TABLE shop.seat WAIT 60 ADD price INT",
                "ALTER TABLE shop.seat ADD price INT, ALGORITHM = NOCOPY",
                "ALTER TABLE shop.seat ADD note TEXT NOT NULL COMPRESSED",
                "DROP VIEW IF EXISTS shop.seat",
                "USE shop; RENAME TABLE IF EXISTS missing TO draft; RENAME TABLE IF EXISTS seat TO sale; INSERT INTO sale VALUES (1)",
                "CREATE TABLE shop.sale (price INT); CREATE OR REPLACE UNIQUE INDEX by_price ON shop.sale (price); CREATE OR REPLACE INDEX by_price USING BTREE ON shop.sale (price) WAIT 60 LOCK = NONE; INSERT INTO shop.sale VALUES (1), (1)",
                "ALTER TABLE IF EXISTS shop.missing ADD price INT",
                "ALTER IGNORE TABLE shop.seat NOWAIT ADD UNIQUE (id)",
                "SET STATEMENT lock_wait_timeout = 60 FOR ALTER TABLE shop.seat ADD details JSON COMPRESSED",
                "USE shop; CREATE INDEX by_id ON seat (id) WAIT 60; DROP INDEX by_id ON seat WAIT 60; TRUNCATE seat WAIT 60; RENAME TABLE seat WAIT 60 TO wait",
                "ALTER TABLE shop.seat ADD CHECK (id = 1 || id = 2); SET sql_mode = 'PIPES_AS_CONCAT'; ALTER TABLE shop.seat RENAME COLUMN id TO code",
                "CREATE TABLE shop.sale (cost INT, price INT CHECK (price > cost))"
            })
    void syntaxOfMariaDbIsFollowed(String sql) throws Exception {
        followScript(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME TABLE IF EXISTS shop.seat TO shop.sale, shop.missing TO shop.seat",
                "USE shop; RENAME TABLES IF EXISTS seat TO draft, seat TO other, draft WAIT 60 TO sale",
                "USE shop; RENAME TABLE IF EXISTS missing TO draft, draft TO sale",
                "CREATE OR REPLACE DATABASE shop",
                "USE shop; CREATE OR REPLACE SCHEMA shop CHARSET utf8mb4; CREATE TABLE shop.sale SELECT 1 AS id",
                "DROP DATABASE shop; CREATE OR REPLACE DATABASE shop"
            })
    void conditionalRenameOrReplacementIsFollowed(String sql) throws Exception {
        followScript(sql);

        assertEqualRows("SHOW TABLES FROM shop");
        assertEqualRows("SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = 'shop'");
    }

    @Test
    @ExpectedFailure(
            issue = "follower_stops_at_mariadb_syntax",
            message = "the follower's error.*SET STATEMENT with sql_mode")
    void statementWithItsOwnSqlModeIsFollowed() throws Exception {
        followScript("SET STATEMENT sql_mode = '' FOR ALTER TABLE shop.seat ADD price INT");
    }

    @Test
    @ExpectedFailure(
            issue = "follower_stops_at_mariadb_syntax",
            message = "the follower's error.*generated column dependency")
    void renamedOperandOfAGeneratedColumnIsFollowed() throws Exception {
        followScript(
                "CREATE TABLE shop.sale (price INT, total INT AS (price * 2)); ALTER TABLE shop.sale RENAME COLUMN price TO cost");
    }

    @Test
    void missingColumnOfATableWithoutAHashKeyStopsReplication() throws Exception {
        followScript("CREATE TABLE shop.sale (code INT, UNIQUE (code), KEY (code) USING HASH)");

        assertScriptStopsReplication(
                "SET sql_log_bin = 0; ALTER TABLE shop.sale ADD total BIGINT; SET sql_log_bin = 1; INSERT INTO shop.sale VALUES (1, 1)",
                "has 1 columns here");
    }

    @Test
    void missingColumnOfATableWithAHashKeyStopsReplication() throws Exception {
        followScript("CREATE TABLE shop.sale (id INT PRIMARY KEY, code INT, UNIQUE (code) USING HASH)");

        assertScriptStopsReplication(
                "SET sql_log_bin = 0; ALTER TABLE shop.sale ADD total BIGINT; SET sql_log_bin = 1; INSERT INTO shop.sale VALUES (1, 1, 500)",
                "has 2 columns here");
    }

    @Test
    void joinedUpdateWhoseTriggerChangesTheOperandOfAVirtualColumnIsFollowed() throws Exception {
        assertUpdateWithTriggerIsFollowed("price * 2");
    }

    @Test
    @ExpectedFailure(
            issue = "follower_stops_at_stale_virtual_value",
            message = "the follower's error.*Virtual column shop.sale.total")
    void joinedUpdateWhoseTriggerChangesTheOperandOfAnUnlistedFunctionIsFollowed() throws Exception {
        assertUpdateWithTriggerIsFollowed("LOCATE('0', price)");
    }

    @Test
    void errorForAStaleVirtualValueDoesNotAdviseStoringIt() throws Exception {
        followed.getSource().executeSql(formatUpdateWithTrigger("LOCATE('0', price)"));

        assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                .contains("shop.sale.total", "stale", "compare the source's row")
                .doesNotContain("STORED");
    }

    private void assertUpdateWithTriggerIsFollowed(String expression) throws Exception {
        followScript(formatUpdateWithTrigger(expression));

        assertEqualRows("SELECT * FROM shop.sale");
    }

    private static String formatUpdateWithTrigger(String expression) {
        return """
                USE shop;
                CREATE TABLE sale (id INT PRIMARY KEY, price INT, quantity INT, total INT AS (%s));
                INSERT INTO sale (id, price) VALUES (1, 1);
                INSERT INTO seat VALUES (1);
                SET sql_log_bin = 0;
                CREATE TRIGGER add_fee BEFORE UPDATE ON sale FOR EACH ROW SET NEW.price = NEW.price + 100;
                SET sql_log_bin = 1;
                UPDATE seat STRAIGHT_JOIN sale USING (id) SET quantity = 5""".formatted(expression);
    }

    private void assertScriptStopsReplication(String script, String expectedMessage) throws Exception {
        followed.getSource().executeSql(script);

        assertThat(followed.waitForPosition(followed.getSource().readLogEnd()))
                .as("the follower's error")
                .contains(expectedMessage);
    }

    private void assertEqualRows(String query) throws SQLException {
        try (Connection source = followed.getSource().openConnection()) {
            assertThat(executeSql(followed.getNode(), query))
                    .as("the follower's rows")
                    .isEqualTo(executeSql(source, query));
        }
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
            return switch (error.getErrorCode()) {
                case 0 -> -1;
                case MARIADB_CHECK_VIOLATION -> CHECK_VIOLATION;
                default -> error.getErrorCode();
            };
        }
    }
}
