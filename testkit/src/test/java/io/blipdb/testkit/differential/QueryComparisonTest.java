package io.blipdb.testkit.differential;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries and parameters whose results on one node are compared with those of a real MySQL 8.4. */
@Timeout(300)
class QueryComparisonTest {
    /** The ids 0 to 999, in ten events. */
    private static final String ENTRIES = """
            CREATE TABLE entry (id INT PRIMARY KEY, event_id INT, KEY (event_id));
            INSERT INTO entry WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 999)
                SELECT id, id % 10 FROM ids;
            CREATE TABLE event (id INT PRIMARY KEY);
            INSERT INTO event SELECT DISTINCT event_id FROM entry;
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
                "SELECT id, SUM(remaining - 1) AS result FROM stock GROUP BY id",
                "SELECT id, remaining - 1 AS result FROM stock UNION ALL SELECT 3, 0",
                "SELECT id, (SELECT remaining - 1 FROM stock other WHERE other.id = stock.id) AS result FROM stock"
            })
    void viewDoesNotComputeARowThatTheQueryExcludes(String viewQuery) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE stock (id INT, remaining BIGINT UNSIGNED);
                INSERT INTO stock VALUES (1, 5), (2, 0);
                CREATE VIEW report AS %s;
                SELECT result FROM report WHERE id + 0 = 1""".formatted(viewQuery));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM seat WHERE NOT EXISTS (SELECT 1 FROM sale WHERE seat_id = id)",
                "SELECT * FROM sale NATURAL JOIN refund",
                "SELECT * FROM seat NATURAL LEFT JOIN sale",
                "SELECT status, SUM(id) FROM seat JOIN sale ON seat_id = id GROUP BY status HAVING SUM(id) > 0",
                "SELECT `id + price` FROM (SELECT id + price FROM seat, sale) d"
            })
    void addedColumnDoesNotChangeAView(String viewQuery) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT, status VARCHAR(9));
                CREATE TABLE sale (seat_id INT, price INT);
                CREATE TABLE refund (seat_id INT, amount INT);
                INSERT INTO seat VALUES (1, 'free'), (3, 'sold');
                INSERT INTO sale VALUES (3, 50);
                INSERT INTO refund VALUES (3, 10);
                CREATE VIEW report AS %s;
                ALTER TABLE sale ADD id INT, ADD status VARCHAR(9), ADD amount INT;
                SELECT * FROM report ORDER BY 1""".formatted(viewQuery));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s FROM seat, sale",
                "SELECT (SELECT %s FROM sale) AS amount FROM seat",
                "SELECT * FROM (SELECT %s FROM seat, sale) d",
                "SELECT id`number` FROM seat, sale"
            })
    void mySqlAcceptsTheShownDefinitionOfAView(String viewQuery) throws Exception {
        String longItem = "CASE WHEN price > 100 THEN price * 100 WHEN price > 50 THEN 0 ELSE price + id END";
        String tables = """
                CREATE TABLE seat (id INT);
                CREATE TABLE sale (price INT);
                INSERT INTO seat VALUES (1);
                INSERT INTO sale VALUES (50);
                """;
        String definitions = servers.executeOnNode(tables + "CREATE VIEW report AS " + viewQuery.replace("%s", longItem)
                + "; SELECT view_definition FROM information_schema.views WHERE table_schema = DATABASE()");

        servers.assertSameResult(tables + "CREATE VIEW report AS " + definitions.substring(1, definitions.length() - 1)
                + "; SELECT * FROM report");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM customer WHERE name = (SELECT MAX(document->>'$.name') FROM booking)",
                "SELECT FIRST_VALUE(document->>'$.name') OVER () = name FROM booking, customer"
            })
    void aggregateOfJsonTextIsComparedInTheCollationOfTheColumn(String query) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE booking (document JSON);
                INSERT INTO booking VALUES ('{"name": "Ann"}');
                CREATE TABLE customer (name VARCHAR(9));
                INSERT INTO customer VALUES ('ann');
                """ + query);
    }

    @Test
    void tableTypeIsComparedCaseSensitively() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT PRIMARY KEY);
                SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = DATABASE() AND table_type = 'base table'""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE entry SET event_id = (@n := @n + 1) WHERE EXISTS (SELECT 1 FROM event WHERE @n < 2)",
                "SELECT @n := @n + 1 FROM event WHERE id IN (SELECT event_id FROM entry WHERE id = @n + 1)"
            })
    void semiJoinReadsAVariableBeforeItsFirstAssignment(String statement) throws Exception {
        servers.assertSameResult(ENTRIES + "SET @n = 0; " + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "KEY ((CAST(details->>'$.name' AS CHAR(20)) COLLATE utf8mb4_bin))",
                "name VARCHAR(20) COLLATE utf8mb4_bin AS (details->>'$.name'), KEY (name)"
            })
    void indexedJsonTextIsComparedWithAVariableInTheCollationOfItsIndex(String index) throws Exception {
        servers.assertSameResult("CREATE TABLE customer (details JSON, " + index + "); " + """
                INSERT INTO customer (details) VALUES ('{"name": "Ann"}'), ('{"name": "ann"}');
                SET @name = 'ann';
                SELECT COUNT(*) FROM customer WHERE details->>'$.name' = @name""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE event SET id = (@n := id + 100) WHERE @n = 0",
                "UPDATE entry SET event_id = (@n := @n + 1) WHERE @n = 0 ORDER BY id",
                "UPDATE entry SET event_id = (@n := @n + 20) WHERE @n = 0 AND event_id = 3",
                "UPDATE entry SET event_id = (@n := @n + 20) WHERE @n = 0",
                "UPDATE entry SET event_id = (@n := @n + 1) WHERE 0 = (@n := 0); SELECT SUM(event_id) FROM entry",
                "SELECT @n := @n + 1 FROM event WHERE EXISTS (SELECT 1 FROM event other WHERE other.id = event.id AND @n < 2)",
                "SELECT @n := @n + 1 FROM event WHERE EXISTS (SELECT 1 FROM entry WHERE entry.event_id = event.id AND @n < 2)",
                "SELECT COUNT(*) FROM event, (SELECT RAND()) sample WHERE @n = 1 AND EXP(id + 1000) > 0"
            })
    void conditionOnAVariableSelectsTheRowsThatMySqlSelects(String statement) throws Exception {
        servers.assertSameResult(ENTRIES + "SET @n = 0; " + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM customer WHERE details->>'$.name' IN (@name, 'x')",
                "SELECT COUNT(*) FROM customer WHERE details->>'$.name' IN (@name, 5)",
                "SELECT COUNT(*) FROM customer WHERE details->>'$.name' BETWEEN @name AND @name",
                "SELECT COUNT(*) FROM customer WHERE details->>'$.name' <> @name",
                "SELECT COUNT(*) FROM customer WHERE details->>'$.name' LIKE @name",
                "DELETE FROM customer WHERE details->>'$.name' = @name",
                "SELECT COUNT(*) FROM customer IGNORE INDEX (name) WHERE details->>'$.name' = @name",
                "SELECT COUNT(*) FROM (SELECT details->>'$.name' AS label FROM customer) d WHERE label = @name"
            })
    void indexedColumnReplacesJsonTextOnlyWhereMySqlSubstitutesIt(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (details JSON, name VARCHAR(20) COLLATE utf8mb4_bin AS (details->>'$.name'), KEY (name));
                INSERT INTO customer (details) VALUES ('{"name": "Ann"}'), ('{"name": "ann"}');
                SET @name = 'ann';
                """ + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM customer WHERE login IN (SELECT name FROM customer UNION SELECT details->>'$.name' FROM customer)",
                "SELECT COUNT(*) FROM customer WHERE login NOT IN (SELECT name FROM customer UNION SELECT 'bob')",
                "SELECT COUNT(*) FROM customer WHERE 'Bob' IN (SELECT name FROM customer UNION SELECT login FROM customer)"
            })
    void stringIsComparedWithEachOperandOfAUnion(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(20), login VARCHAR(20) COLLATE utf8mb4_bin, details JSON) CHARSET utf8mb4;
                INSERT INTO customer VALUES ('BOB', 'bob', '{"name": "bob"}');
                """ + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT name, GROUP_CONCAT(details->>'$.name') AS names FROM customer GROUP BY name HAVING names = name",
                "SELECT details->>'$.name' AS label, MAX(name) AS maximum FROM customer GROUP BY label WITH ROLLUP HAVING label = maximum",
                "SELECT MAX(name COLLATE utf8mb4_general_ci) = MAX(login) FROM customer",
                "SELECT maximum = name FROM customer, (SELECT MAX(details->>'$.name') AS maximum FROM customer) d"
            })
    void groupedTextHasTheCoercibilityOfItsArgument(String statement) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(20), login VARCHAR(20) COLLATE utf8mb4_bin, details JSON) CHARSET utf8mb4;
                INSERT INTO customer VALUES ('BOB', 'bob', '{"name": "bob"}');
                """ + statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT seat FROM item_view WHERE kind = 'valid'",
                "SELECT COUNT(*) FROM item_view",
                "SELECT free FROM (SELECT *, capacity - sold AS free FROM item) d WHERE capacity >= sold"
            })
    void viewComputesOnlyTheRowsAndColumnsThatAreRead(String query) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE item (kind VARCHAR(10), body TEXT, capacity INT UNSIGNED, sold INT UNSIGNED);
                CREATE VIEW item_view AS SELECT kind, body->>'$.seat' AS seat FROM item;
                INSERT INTO item VALUES ('valid', '{"seat": 7}', 10, 5), ('other', 'plain text', 0, 2);
                """ + query);
    }

    @Test
    void operandOfADisjunctionIsEvaluatedOnlyAfterItsGuard() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE setting_kind (id INT PRIMARY KEY, kind VARCHAR(5));
                CREATE TABLE setting (id INT PRIMARY KEY, body VARCHAR(20));
                INSERT INTO setting_kind VALUES (1, 'json'), (2, 'text');
                INSERT INTO setting VALUES (1, '[2]'), (2, 'abc');
                SELECT s.id FROM setting_kind k JOIN setting s ON s.id = k.id
                WHERE (k.kind = 'json' AND JSON_EXTRACT(s.body, '$[0]') > 1) OR (k.kind = 'text' AND s.body = 'abc')
                ORDER BY s.id""");
    }

    @Test
    void foundRowsCountsBeyondTheSelectLimit() throws Exception {
        servers.assertSameResult(
                ENTRIES + "SET sql_select_limit = 20; SELECT SQL_CALC_FOUND_ROWS id FROM entry; SELECT FOUND_ROWS()");
    }

    @Test
    void restartedStatementAssignsAGlobalVariableOnce() throws Exception {
        servers.assertSameResult("mysql", "", connector -> {
            var session = connector.openSession();
            session.executeScript(ENTRIES + "SET GLOBAL long_query_time = 100; BEGIN; SELECT id FROM event");
            connector.openSession().executeScript("UPDATE entry SET event_id = 5 WHERE id = 1");
            return session.executeScript("""
                    SET GLOBAL long_query_time = @@global.long_query_time + (SELECT event_id FROM entry WHERE id = 1 FOR UPDATE);
                    SELECT @@global.long_query_time""");
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    IF(price > 0, ?, price) | free
                    COALESCE(?, details)    | [1,2]
                    """)
    void textParameterOfAConditionalIsReturnedAsItIs(String expression, String value) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (price DECIMAL(5, 2), details JSON);
                INSERT INTO seat VALUES (1, NULL);
                PREPARE read_seat FROM 'SELECT CONCAT(%s) FROM seat';
                SET @value = '%s';
                EXECUTE read_seat USING @value""".formatted(expression, value));
    }

    @Test
    void numberParameterBesideADateIsADate() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE ticket (day DATE);
                INSERT INTO ticket VALUES (NULL);
                PREPARE read_day FROM 'SELECT COALESCE(?, day) FROM ticket';
                SET @day = 20240105;
                EXECUTE read_day USING @day""");
    }

    @Test
    void emptyParameterOfAnOptionalFilterIsNotConverted() throws Exception {
        servers.assertSameResult(ENTRIES + """
                PREPARE move_entries FROM "UPDATE entry SET event_id = 0 WHERE ? = '' OR id = ?";
                SET @id = '';
                EXECUTE move_entries USING @id, @id""");
    }

    @Test
    void literalWithAnIntroducerNamesItsColumn() throws Exception {
        servers.assertSameResult("""
                SET CHARACTER SET latin1;
                CREATE TABLE label AS SELECT _latin1'é';
                CREATE VIEW label_view AS SELECT CONCAT(_latin1'é', 'a');
                SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY table_name""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT details FROM seat_view", "SELECT state FROM seat GROUP BY state WITH ROLLUP LIMIT 1"})
    void driverReturnsTheClassThatItReturnsForMySql(String query) throws Exception {
        servers.assertSameResult("mariadb", "", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE seat (state TINYINT(1), details JSON);
                    INSERT INTO seat VALUES (3, '[1]');
                    CREATE VIEW seat_view AS SELECT details FROM seat""");
            try (Statement statement = session.connection().createStatement();
                    ResultSet rows = statement.executeQuery(query)) {
                rows.next();
                return rows.getObject(1).getClass().getSimpleName();
            }
        });
    }

    @Test
    void queryTimeoutOfACursorIsReportedAsATimeout() throws Exception {
        servers.assertSameResult("mysql", "useCursorFetch=true&defaultFetchSize=2", connector -> {
            var session = connector.openSession();
            session.executeScript(ENTRIES + "DO 1");
            try (var query = session.connection().prepareStatement("SELECT id, SLEEP(3) FROM event")) {
                query.setQueryTimeout(1);
                ResultSet rows = query.executeQuery();
                return "a row: " + rows.next();
            } catch (SQLException error) {
                return error.getClass().getSimpleName() + session.executeStatement("SELECT COUNT(*) FROM event");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT SQL_CALC_FOUND_ROWS id INTO @id FROM entry LIMIT 1",
                "SELECT id INTO @id FROM entry LIMIT 2, 1",
                "REPLACE INTO event SELECT SQL_CALC_FOUND_ROWS id FROM entry LIMIT 2"
            })
    void queryWithoutAResultSetSetsFoundRows(String query) throws Exception {
        servers.assertSameResult(ENTRIES + query + "; SELECT FOUND_ROWS()");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            IF(price > 0, ?, price)                      | 'free'
            CASE WHEN price = 0 THEN ? ELSE price END    | 'free'
            UPPER(IF(price > 0, ?, id))                  | 'free'
            IF(price > 0, ?, id)                         | '007'
            JSON_ARRAY(COALESCE(?, details))             | '[1,2]'
            JSON_UNQUOTE(COALESCE(?, details))           | '[1,2]'
            CONCAT(COALESCE(?, day))                     | 20240105123000
            CONCAT(COALESCE(?, duration))                | 1230
            """)
    void parameterOfAConditionalIsConvertedForItsReader(String expression, String value) throws Exception {
        servers.assertSameResult(
                "mariadb", "", connector -> connector.openSession().executeScript("""
                CREATE TABLE seat (id INT, price DECIMAL(5, 2), details JSON, day DATE, duration TIME);
                INSERT INTO seat (id, price) VALUES (1, 1);
                PREPARE read_seat FROM 'SELECT CONCAT(%s) FROM seat';
                SET @value = %s;
                EXECUTE read_seat USING @value""".formatted(expression, value)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "? = '' OR id = ? OR event_id = ?",
                "? = 'x' OR id = ? OR event_id = ?",
                "? = '' OR id > ? AND id < ?"
            })
    void invalidOperandOfADisjunctionFailsOnlyIfARowEvaluatesIt(String condition) throws Exception {
        servers.assertSameResult(ENTRIES + """
                PREPARE delete_entries FROM "DELETE FROM entry WHERE %s";
                SET @id = '';
                EXECUTE delete_entries USING @id, @id, @id""".formatted(condition));
    }

    /** Each sample has another size with a probability of 80%, so 100 samples of the right size do not occur. */
    @Test
    void correlatedRandomSampleIsDrawnOnceForEachOuterRow() throws Exception {
        servers.assertSameResult(ENTRIES + """
                SELECT MAX(5 <> (SELECT COUNT(*) FROM entry WHERE event_id = outer_entry.event_id AND id IN (
                    SELECT id FROM (
                        SELECT id FROM entry WHERE event_id = outer_entry.event_id ORDER BY RAND() LIMIT 5) sampled)))
                FROM entry outer_entry WHERE outer_entry.id < 100""");
    }

    /** A sample that is reused for another outer row has one distinct value, and one that is drawn again another size. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT STRAIGHT_JOIN COUNT(s.id) FROM event e JOIN entry x ON x.event_id = e.id JOIN LATERAL (%s) s ON s.id = x.id GROUP BY e.id",
                "SELECT (WITH s AS (%s) SELECT COUNT(*) FROM s a JOIN s b USING (id)) FROM event e",
                "SELECT COUNT(DISTINCT s.id) > 5 FROM (SELECT event_id AS id FROM entry WHERE event_id = 3 LIMIT 100) e, LATERAL (%s) s",
                "SELECT COUNT(DISTINCT (SELECT SUM(id) FROM (%s) s)) > 1 FROM (SELECT event_id AS id FROM entry WHERE event_id = 3 LIMIT 100) e"
            })
    void eachOuterRowHasOneSampleOfItsOwn(String query) throws Exception {
        servers.assertSameResult(
                ENTRIES + query.formatted("SELECT id FROM entry WHERE event_id = e.id ORDER BY RAND() LIMIT 5"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM account WHERE YEAR(day) > ?",
                "UPDATE account SET balance = IF(id = 1, ?, NULL)"
            })
    void negativeParameterKeepsItsSign(String sql) throws Exception {
        servers.assertSameResult("mysql", "useServerPrepStmts=true", connector -> {
            var session = connector.openSession();
            session.executeScript("""
                    CREATE TABLE account (id INT PRIMARY KEY, day DATE, balance BIGINT UNSIGNED);
                    INSERT INTO account VALUES (1, '2024-01-05', 10)""");
            try (var statement = session.connection().prepareStatement(sql)) {
                statement.setObject(1, -3);
                return statement.execute() && statement.getResultSet().next()
                        ? statement.getResultSet().getString(1)
                        : "no row";
            } catch (SQLException error) {
                return "error " + error.getErrorCode();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ((1, 2), 3) = ((1, 2), 3), ((1, 2), 3) < ((1, 3), 0), ((1, NULL), 3) <> ((1, 2), 4)",
                "SELECT id FROM entry WHERE ((id, event_id), 1) IN (((11, 1), 1), ((12, 1), 1))",
                "SELECT ((1, 2), 3) = (1, (2, 3))",
                "PREPARE mean FROM 'SELECT ROUND(AVG(id * ?), 12) FROM event WHERE id IN (0, 1, 3)'; SET @factor = 1.1; EXECUTE mean USING @factor"
            })
    void nestedRowsAndAveragesOfParametersHaveTheValuesOfMySql(String script) throws Exception {
        servers.assertSameResult(ENTRIES + script);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TEXT", "BLOB", "VARCHAR(9)"})
    void columnInAUnionKeepsItsDisplayFormatOnlyInALargeObject(String type) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (code INT(4) ZEROFILL, flags BIT(8), note %s);
                INSERT INTO seat VALUES (7, 65, 'x');
                SELECT CONCAT(HEX(code), ' ', HEX(flags))
                FROM (SELECT code, flags FROM seat UNION ALL SELECT note, note FROM seat) d""".formatted(type));
    }

    @Test
    void quotientInAUnionWithTextKeepsItsDigits() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (id INT);
                INSERT INTO seat VALUES (1);
                SELECT * FROM (SELECT id / 3 FROM seat UNION ALL SELECT 'x') d""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIT(8)", "INT(4) ZEROFILL"})
    void computedNumberIsStoredInALargeObjectAsItsDigits(String type) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (code %s);
                INSERT INTO seat VALUES (65);
                CREATE TABLE report (note TEXT);
                INSERT INTO report VALUES ((SELECT code FROM seat));
                INSERT INTO report SELECT ANY_VALUE(code) FROM seat;
                SELECT note FROM report""".formatted(type));
    }

    @Test
    void zerofillDecimalInAUnionWithTextKeepsItsZeros() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (price DECIMAL(5, 2) ZEROFILL, note TEXT);
                INSERT INTO seat VALUES (1.5, 'x');
                SELECT price FROM seat UNION ALL SELECT note FROM seat""");
    }

    @Test
    void computedBitInAUnionWithTextGivesItsDigits() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (code BIT(8), note TEXT);
                INSERT INTO seat VALUES (65, 'x');
                SELECT CONVERT(label USING utf8mb4)
                FROM (SELECT COALESCE(code) AS label FROM seat UNION ALL SELECT note FROM seat) d""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"price", "(SELECT price FROM sale)", "weight", "COALESCE(weight)", "DISTINCT COALESCE(weight)"})
    void onlyAColumnKeepsItsDisplayFormatInAUnionWithALargeObject(String item) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (price DECIMAL(6, 2) ZEROFILL, weight DOUBLE(7, 2) ZEROFILL, note TEXT);
                INSERT INTO sale VALUES (1.5, 2.5, 'x');
                SELECT %s FROM sale UNION ALL SELECT note FROM sale""".formatted(item));
    }

    @Test
    void castToTextKeepsTheScaleOfTheSelectedBranch() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price DECIMAL(5, 2));
                INSERT INTO sale VALUES (1, 1);
                SELECT CAST(IF(id = 1, 2, price) AS CHAR) FROM sale""");
    }

    @Test
    void largeTimeWithInvalidMinutesIsStoredAsMidnight() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (hold TIME); INSERT IGNORE INTO seat VALUES ('4294967295'); SELECT CONCAT(hold) FROM seat");
    }

    @Test
    void timeWithoutAnHourIsCast() throws Exception {
        servers.assertSameResult("SELECT CONCAT(CAST(':10' AS TIME))");
    }

    @ParameterizedTest
    @ValueSource(strings = {":10", "0 :10", "4294967295", "9999999999"})
    void malformedTimeIsComparedAndAdded(String text) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (hold TIME);
                INSERT INTO seat VALUES ('00:00:00'), ('00:10:00');
                SELECT CONCAT_WS('/', hold = '%1$s', ADDTIME('01:00', '%1$s')) FROM seat ORDER BY hold""".formatted(text));
    }

    @Test
    void generatedTimeAcceptsTextWithoutAnHour() throws Exception {
        servers.assertSameResult(
                "CREATE TABLE seat (note VARCHAR(9), hold TIME AS (note) STORED); INSERT INTO seat (note) VALUES (':10')");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "03 PM",
                "03:04 PM",
                "03:04:00 PM",
                "03:04:00+01",
                "03:04:00.1-0500",
                "03:04:00+01:00",
                "03:04:00Z"
            })
    void dateTimeWithAnInvalidSuffixIsNotTruncated(String time) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (sold_at DATETIME);
                INSERT IGNORE INTO sale VALUES ('2026-01-02 %1$s');
                SELECT CONCAT_WS('/', sold_at, DATE('2026-01-02 %1$s')) FROM sale""".formatted(time));
    }

    /** MySQL reports the ambiguity when the view is read, and BlipDB when it is created. */
    @ParameterizedTest
    @ValueSource(strings = {"id", "*"})
    void viewDoesNotReadADerivedTableInsteadOfATableOfTheSameName(String item) throws Exception {
        servers.assertSameResult("mysql", "useServerPrepStmts=false", connector -> {
            var session = connector.openSession();
            session.executeScript("CREATE TABLE seat (id INT); INSERT INTO seat VALUES (2)");
            try (Statement statement = session.connection().createStatement()) {
                statement.execute("CREATE VIEW report AS SELECT " + item
                        + " FROM (SELECT 1 AS id) seat RIGHT JOIN seat USING (id)");
                return String.valueOf(statement.execute("SELECT * FROM report"));
            } catch (SQLException error) {
                return "error " + error.getErrorCode();
            }
        });
    }

    @Test
    void computedBitOfADerivedTableIsStoredAsItsDigits() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE seat (code BIT(8));
                INSERT INTO seat VALUES (65);
                CREATE TABLE report (note TEXT);
                INSERT INTO report SELECT * FROM (SELECT COALESCE(code) FROM seat) d;
                SELECT note FROM report""");
    }

    @Test
    void caseWithAComputedOperandKeepsTheScaleOfItsBranch() throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price DECIMAL(5, 2));
                INSERT INTO sale VALUES (1, 1), (2, 1);
                SELECT CAST(CASE id + 0 WHEN 1 THEN 2 ELSE price END AS CHAR) FROM sale ORDER BY id""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'ANN' UNION SELECT 'ann' ORDER BY 1",
                "(SELECT 'ANN' UNION SELECT 'ann' ORDER BY 1) ORDER BY 1 DESC",
                "SELECT 'x' UNION (SELECT 'ANN' UNION SELECT 'ann' ORDER BY 1)",
                "SELECT 'ANN' UNION SELECT 'ann' ORDER BY missing"
            })
    void stringIsComparedWithEachOperandOfAnOrderedUnion(String union) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE customer (name VARCHAR(20) COLLATE utf8mb4_bin);
                INSERT INTO customer VALUES ('Ann'), ('ann');
                SELECT COUNT(*) FROM customer WHERE name IN (%s)""".formatted(union));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0 UNION ALL SELECT 2, 1 / 0",
                "0 UNION ALL SELECT 2, (SELECT 1 / (n - 1))",
                "0 UNION ALL SELECT 2, CONCAT(n, 'x') + 0",
                "1 / 0 UNION ALL SELECT 2, 0",
                "1e0 UNION ALL SELECT 2, n / 3",
                "CAST(0 AS DECIMAL(20, 8)) UNION ALL SELECT 2, n / 3",
                "SPACE(30) UNION ALL SELECT 2, n / 3",
                "SPACE(7) UNION ALL SELECT 2, n / 3"
            })
    void recursiveStepHasTheValueOfMySql(String operands) throws Exception {
        String query = "WITH RECURSIVE r (n, v) AS (SELECT 1, %s FROM r WHERE n = 1) SELECT v, 1 / (n - 1) FROM r";
        servers.assertSameResult(query.formatted(operands));
        servers.assertSameResult("SET sql_mode = ''; " + query.formatted(operands));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sale.*, ? AS note FROM sale",
                "SELECT * FROM (SELECT 1 AS id, 0 AS price, ? AS note) d",
                "SELECT id, price, COALESCE(?) AS note FROM sale"
            })
    void indirectNullParameterOfAnAnchorIsText(String anchor) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, price INT);
                INSERT INTO sale VALUES (1, 0);
                SET @note = NULL;
                PREPARE query FROM "WITH RECURSIVE r AS (%s UNION ALL SELECT 2, 0, 'x' FROM r WHERE id = 1) SELECT MAX(note) FROM r";
                EXECUTE query USING @note""".formatted(anchor));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT vat FROM sale UNION ALL SELECT NULL",
                "SELECT NULL AS vat UNION SELECT vat FROM sale UNION SELECT NULL",
                "SELECT vat FROM sale UNION ALL SELECT NULL UNION ALL SELECT vat FROM sale",
                "SELECT vat FROM sale EXCEPT SELECT NULL",
                "SELECT rates AS vat FROM sale UNION ALL SELECT NULL",
                "SELECT MAX(vat) AS vat FROM sale",
                "SELECT MAX(vat) AS vat FROM sale HAVING vat = 7",
                "SELECT MIN(rates) AS vat FROM sale GROUP BY id",
                "SELECT MAX(vat) OVER () AS vat FROM sale",
                "SELECT MAX(vat) AS vat FROM sale UNION ALL SELECT NULL",
                "SELECT MAX(vat) AS vat FROM sale UNION ALL SELECT MIN(vat) FROM sale"
            })
    void memberOfADerivedTableKeepsItsNumber(String query) throws Exception {
        servers.assertSameResult("""
                CREATE TABLE sale (id INT, vat ENUM('7', '19'), rates SET('7', '19'));
                INSERT INTO sale VALUES (1, '7', '7'), (2, '19', '7,19');
                SELECT CAST(vat + 0 AS SIGNED), vat FROM (%s) d ORDER BY vat""".formatted(query));
    }
}
