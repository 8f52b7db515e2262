package io.blipdb.testkit.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates writes of several rows whose functions and variables observe their own rows and triggers, and that can fail
 * halfway. A client, a procedure, or a function with a handler runs them.
 */
final class ProgramWriteGenerator {
    private static final String CONTENTS_QUERY = """
            SELECT (SELECT GROUP_CONCAT(CONCAT_WS(':', id, k, v) ORDER BY id) FROM t) AS t, \
            (SELECT GROUP_CONCAT(entry ORDER BY id) FROM log) AS log, (SELECT n FROM total) AS total""";

    private final Random random;

    private ProgramWriteGenerator(long seed) {
        random = new Random(seed);
    }

    static ProgramScript generateScript(long seed) {
        return new ProgramScript("writes, seed " + seed, new ProgramWriteGenerator(seed).generateStatements());
    }

    private List<String> generateStatements() {
        List<String> statements = new ArrayList<>(List.of(
                "SET sql_mode = " + choose("DEFAULT", "DEFAULT", "DEFAULT", "''"),
                "CREATE TABLE source (id INT PRIMARY KEY, w INT NOT NULL)",
                "INSERT INTO source VALUES (1, 4), (2, 3), (3, 9), (4, 1), (5, 2)",
                "CREATE TABLE total (n INT NOT NULL)",
                "INSERT INTO total VALUES (0)",
                "CREATE TABLE log (id INT AUTO_INCREMENT PRIMARY KEY, entry VARCHAR(40))",
                "CREATE TABLE t (id INT PRIMARY KEY, k INT UNIQUE, v TINYINT NOT NULL, CHECK (v <> 7))",
                "INSERT INTO t VALUES (2, 2, 1), (4, 4, 3), (6, 6, 2)",
                "CREATE FUNCTION get_total() RETURNS INT RETURN (SELECT n FROM total)",
                "CREATE FUNCTION sum_above(a INT) RETURNS INT DETERMINISTIC RETURN (SELECT IFNULL(SUM(v), 0) % 11 FROM t WHERE id > a - 3)",
                "CREATE FUNCTION get_count() RETURNS INT RETURN @count",
                "CREATE FUNCTION take_number() RETURNS INT BEGIN UPDATE total SET n = n + 1; RETURN get_total(); END"));
        for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
            for (String timing : List.of("BEFORE", "AFTER")) {
                if (random.nextInt(3) == 0) {
                    statements.add("CREATE TRIGGER %1$s_%2$s %1$s %2$s ON t FOR EACH ROW BEGIN %3$s; %4$s; END"
                            .formatted(timing, event, generateAction(timing, event), generateAction(timing, event)));
                }
            }
        }
        for (int index = 0; index < 8; index++) {
            String write = generateWrite();
            statements.add("SET @count = 0, @errno = 0");
            switch (random.nextInt(4)) {
                case 0 ->
                    statements.addAll(List.of(
                            "CREATE PROCEDURE p%d() %s".formatted(index, write), "CALL p%d()".formatted(index)));
                case 1 ->
                    statements.addAll(List.of("""
                        CREATE FUNCTION f%d() RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION \
                        GET DIAGNOSTICS CONDITION 1 @errno = MYSQL_ERRNO; %s; RETURN ROW_COUNT(); END""".formatted(index, write), "SELECT f%d(), @errno".formatted(index)));
                default -> statements.add(write);
            }
            statements.add(CONTENTS_QUERY);
            statements.add("UPDATE total SET n = 0");
            // After a trigger's NULL, MySQL fails unrelated writes with error 1048 until it opens the table again.
            statements.add("FLUSH TABLES");
        }
        return statements;
    }

    private String generateAction(String timing, String event) {
        String row = event.equals("DELETE") ? "OLD" : "NEW";
        boolean canAssign = timing.equals("BEFORE") && row.equals("NEW");
        return switch (random.nextInt(canAssign ? 7 : 5)) {
            case 0 -> "UPDATE total SET n = n + 1";
            case 1 -> "SET @count = @count + 1";
            case 2, 3 ->
                "INSERT INTO log (entry) VALUES (CONCAT_WS(' ', '%s %s', %3$s.id, %3$s.v, get_total()))"
                        .formatted(timing, event, row);
            case 4 ->
                "IF %s.v = %d THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'refused'; END IF"
                        .formatted(row, random.nextInt(6));
            case 5 -> event.equals("UPDATE") ? "SET NEW.v = OLD.v" : "SET NEW.v = NULLIF(NEW.v, 5)";
            default -> "SET NEW.v = NEW.v + " + choose("1", "@count", "get_total()");
        };
    }

    private String generateWrite() {
        return switch (random.nextInt(9)) {
            case 0, 1, 2 -> generateInsert(generateQuery());
            case 3 ->
                generateInsert("VALUES (%d, NULL, %s), (%d, 4, %s)"
                        .formatted(random.nextInt(8), generateValue("1"), random.nextInt(8), generateValue("2")));
            case 4, 5 -> generateUpdate();
            case 6 -> "UPDATE t STRAIGHT_JOIN source ON source.id = t.id SET v = " + generateValue("t.id");
            case 7 ->
                "UPDATE t SET v = %s + (SELECT %s FROM source WHERE source.id <= t.id)"
                        .formatted(generateValue("id"), choose("COUNT(*)", "COUNT(*)", "COUNT(*) + @count"));
            default -> "DELETE FROM t " + generateFilter("", "", "LIMIT 2", "ORDER BY id DESC LIMIT 1");
        };
    }

    /** Which of several errors comes first, and which rows a LIMIT without ORDER BY has under IGNORE, is not specified. */
    private String generateUpdate() {
        boolean ignores = random.nextInt(3) == 0;
        String assignments = choose(
                generateValue("id"),
                generateValue("id"),
                "get_total() + id * 30, k = id + 2",
                "sum_above(id), id = id + 1");
        return "UPDATE %s t SET v = %s %s"
                .formatted(
                        ignores ? "IGNORE" : "",
                        assignments,
                        generateFilter("", "", "ORDER BY id DESC", "ORDER BY v, id LIMIT 2", ignores ? "" : "LIMIT 2"));
    }

    private String generateInsert(String rows) {
        return choose(
                        "INSERT INTO t %s",
                        "INSERT IGNORE INTO t %s",
                        "REPLACE INTO t %s",
                        "INSERT INTO t %s ON DUPLICATE KEY UPDATE v = " + generateValue("t.id"))
                .formatted(rows);
    }

    private String generateQuery() {
        String select = "SELECT %s id + %d, %s, %s"
                .formatted(
                        choose("", "", "", "", "", "", "DISTINCT", "SQL_BUFFER_RESULT"),
                        random.nextInt(9),
                        choose("NULL", "NULL", "w"),
                        generateValue("id"));
        return switch (random.nextInt(8)) {
            case 0 ->
                "%1$s FROM source WHERE id = 1 UNION ALL %1$s FROM source WHERE id = 3"
                        .formatted(select.replace("SQL_BUFFER_RESULT", ""));
            case 1 -> select + " FROM (SELECT 1 AS id, 5 AS w UNION ALL SELECT 2, 8) AS numbers";
            case 2 ->
                select + " FROM source WHERE NOT EXISTS (SELECT * FROM t AS old WHERE old.id = source.w) ORDER BY id";
            default -> select + " FROM source " + generateFilter("", "", "ORDER BY w", "ORDER BY id DESC LIMIT 3");
        };
    }

    /** With ORDER BY, the plan decides in which order the condition is evaluated, so that has no side effect. */
    private String generateFilter(String... suffixes) {
        String suffix = choose(suffixes);
        return choose(
                        "",
                        "",
                        "WHERE id > 2",
                        "WHERE get_total() < 2",
                        "WHERE sum_above(id) > 2",
                        "WHERE get_count() < id",
                        suffix.startsWith("ORDER") ? "" : "WHERE take_number() % 2")
                + " " + suffix;
    }

    private String generateValue(String id) {
        return choose(
                "get_total()",
                "sum_above(" + id + ")",
                "get_count()",
                "take_number()",
                "@count",
                "@count + " + id,
                id + " * 30",
                id + " + 3");
    }

    private String choose(String... alternatives) {
        return alternatives[random.nextInt(alternatives.length)];
    }
}
