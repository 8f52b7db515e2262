package io.blipdb.testkit.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates procedures, functions and triggers with nested control flow, handlers and transactions, and statements that
 * run them. Every program appends to {@code @trace}, so that the order of its steps is compared too.
 */
final class ProgramGenerator {
    private static final int PROCEDURE_COUNT = 3;
    private static final List<String> FILTERS = List.of(
            "SQLEXCEPTION", "SQLWARNING", "NOT FOUND", "1062", "1048", "1264", "SQLSTATE '23000'", "SQLSTATE '45000'");

    private final Random random;
    private final List<String> labels = new ArrayList<>();
    private int nameCount;

    /** The procedures below this number can be called. It is negative within a function or trigger, which use only {@code side}. */
    private int procedureNumber;

    private boolean isInHandler;
    private boolean canCallFunction;

    private ProgramGenerator(long seed) {
        random = new Random(seed);
    }

    static ProgramScript generateScript(long seed) {
        return new ProgramScript("seed " + seed, new ProgramGenerator(seed).generateStatements());
    }

    private List<String> generateStatements() {
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE main (id INT PRIMARY KEY, v TINYINT NOT NULL)",
                "CREATE TABLE side (id INT PRIMARY KEY, v TINYINT NOT NULL)",
                "CREATE TABLE fixed AS SELECT 1 AS id",
                "INSERT INTO main VALUES (1, 1), (2, 2)",
                "INSERT INTO side VALUES (1, 1)"));
        procedureNumber = -1;
        statements.add("CREATE FUNCTION f(a INT) RETURNS INT BEGIN DECLARE b TINYINT DEFAULT 1; %s; RETURN %s; END"
                .formatted(generateBlock(1), generateValue()));
        canCallFunction = true;
        for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
            String timing = choose("BEFORE", "AFTER");
            String row = event.equals("DELETE") ? "OLD" : "NEW";
            if (random.nextInt(3) == 0) {
                statements.add(
                        "CREATE TRIGGER on_%s %s %s ON main FOR EACH ROW BEGIN DECLARE a INT DEFAULT %s.id; DECLARE b TINYINT DEFAULT %s.v; %s; %s END"
                                .formatted(
                                        event,
                                        timing,
                                        event,
                                        row,
                                        row,
                                        generateBlock(1),
                                        timing.equals("BEFORE") && row.equals("NEW") ? "SET NEW.v = b;" : ""));
            }
        }
        for (procedureNumber = 0; procedureNumber < PROCEDURE_COUNT; procedureNumber++) {
            statements.add(
                    "CREATE PROCEDURE p%d(a INT, INOUT b TINYINT) %s".formatted(procedureNumber, generateBlock(3)));
        }
        for (int index = 0; index < 10; index++) {
            statements.add(choose(
                    "DO 0", "DO 0", "DO 0", "BEGIN", "COMMIT", "ROLLBACK", "SET autocommit = 0", "SET autocommit = 1"));
            statements.add("SET @trace = '', @b = " + random.nextInt(4));
            statements.add(
                    random.nextInt(6) == 0
                            ? "SELECT f(id) FROM main ORDER BY id"
                            : "CALL p%d(%d, @b)".formatted(random.nextInt(PROCEDURE_COUNT), random.nextInt(5)));
            statements.add("SELECT @trace, @b");
            statements.add("SELECT 'main', id, v FROM main UNION ALL SELECT 'side', id, v FROM side ORDER BY 1, 2");
        }
        return statements;
    }

    private String generateBlock(int depth) {
        String label = "l" + ++nameCount;
        StringBuilder text = new StringBuilder(label + ": BEGIN ");
        boolean hasCursor = random.nextInt(4) == 0;
        if (random.nextInt(4) == 0) {
            text.append("DECLARE a INT DEFAULT ").append(generateValue()).append("; ");
        }
        if (hasCursor) {
            text.append("DECLARE c CURSOR FOR SELECT id, v FROM side WHERE id >= b ORDER BY id; ");
        }
        List<String> filters = new ArrayList<>(FILTERS);
        Collections.shuffle(filters, random);
        filters.subList(0, random.nextInt(4)).forEach(filter -> text.append(generateHandler(filter, depth)));
        labels.add(label);
        text.append(hasCursor ? "OPEN c; FETCH c INTO a, b; " : "")
                .append(generateList(depth))
                .append(hasCursor ? "FETCH c INTO b, a; " : "");
        labels.removeLast();
        return text.append("END").toString();
    }

    private String generateHandler(String filter, int depth) {
        List<String> outerLabels = List.copyOf(labels);
        boolean wasInHandler = isInHandler;
        labels.clear();
        isInHandler = true;
        String text =
                "DECLARE %s HANDLER FOR %s BEGIN GET STACKED DIAGNOSTICS CONDITION 1 @errno = MYSQL_ERRNO; %s; %s; END; "
                        .formatted(
                                choose("CONTINUE", "CONTINUE", "EXIT"),
                                filter,
                                generateTrace("@errno"),
                                generateStatement(depth - 1));
        isInHandler = wasInHandler;
        labels.addAll(outerLabels);
        return text;
    }

    private String generateList(int depth) {
        return IntStream.rangeClosed(0, random.nextInt(4))
                .mapToObj(_ -> generateStatement(depth) + "; ")
                .collect(Collectors.joining());
    }

    private String generateStatement(int depth) {
        if (depth <= 0 || random.nextInt(3) > 0) {
            return generateSimpleStatement();
        }
        String counter = "i" + ++nameCount;
        return switch (random.nextInt(5)) {
            case 0 ->
                "IF %s THEN %s ELSEIF %s THEN %s ELSE %s END IF"
                        .formatted(
                                generateCondition(),
                                generateList(depth - 1),
                                generateCondition(),
                                generateList(depth - 1),
                                generateList(depth - 1));
            case 1 ->
                "CASE %s WHEN 1 THEN %s WHEN b THEN %s %s END CASE"
                        .formatted(
                                generateValue(),
                                generateList(depth - 1),
                                generateList(depth - 1),
                                random.nextBoolean() ? "" : "ELSE " + generateList(depth - 1));
            case 2 ->
                "BEGIN DECLARE %1$s INT DEFAULT 0; WHILE %1$s < 3 DO SET %1$s = %1$s + 1, a = a + 1; %2$s END WHILE; END"
                        .formatted(counter, generateList(depth - 1));
            case 3 ->
                "BEGIN DECLARE %1$s INT DEFAULT 0; REPEAT SET %1$s = %1$s + 1; %2$s UNTIL %1$s > 1 OR %3$s END REPEAT; END"
                        .formatted(counter, generateList(depth - 1), generateCondition());
            default -> generateBlock(depth - 1);
        };
    }

    /** Within a function or trigger a write has one row, because MySQL keeps the earlier rows of one that fails there. */
    private String generateSimpleStatement() {
        boolean isProcedure = procedureNumber >= 0;
        String table = isProcedure ? choose("main", "main", "side") : "side";
        return switch (random.nextInt(isProcedure ? 22 : 14)) {
            case 0, 1 -> generateTrace("a, b, ROW_COUNT()");
            case 2, 3 -> "SET %s = %s".formatted(choose("a", "b"), generateValue());
            case 4, 5 ->
                "%s INTO %s VALUES (a %% 6, %s)%s"
                        .formatted(
                                choose("INSERT", "INSERT", "INSERT IGNORE", "REPLACE"),
                                table,
                                generateValue(),
                                isProcedure ? choose("", ", (b % 6, 3)") : "");
            case 6 ->
                "UPDATE %s SET v = %s WHERE id %s a ORDER BY id"
                        .formatted(table, choose("v + 1", "b", "v * 50"), isProcedure ? choose("=", "<", ">=") : "=");
            case 7 -> "DELETE FROM %s WHERE id %s b ORDER BY id".formatted(table, choose("=", ">"));
            case 8 ->
                "SELECT v INTO %s FROM %s WHERE id %s a ORDER BY id %s"
                        .formatted(choose("a", "b"), table, choose("=", "=", ">="), choose("", "FOR UPDATE"));
            case 9 ->
                "IF %s THEN SIGNAL SQLSTATE '%s'; END IF"
                        .formatted(generateCondition(), choose("45000", "01000", "02000", "23000"));
            case 10 ->
                labels.isEmpty()
                        ? "BEGIN END"
                        : "IF %s THEN LEAVE %s; END IF"
                                .formatted(generateCondition(), labels.get(random.nextInt(labels.size())));
            case 11 ->
                isInHandler
                        ? choose(
                                "RESIGNAL",
                                "RESIGNAL SET MYSQL_ERRNO = 1062",
                                "RESIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'again'")
                        : "DO 'x' + a";
            case 12 -> "INSERT INTO %s VALUES (a %% 6, 1) ON DUPLICATE KEY UPDATE v = v + b".formatted(table);
            case 13 -> "BEGIN GET DIAGNOSTICS @count = NUMBER; %s; END".formatted(generateTrace("@count"));
            case 14, 15 -> choose("START TRANSACTION", "START TRANSACTION", "COMMIT", "ROLLBACK");
            case 16 -> choose("SELECT a, b", "SELECT COUNT(*) FROM " + table);
            case 17 -> choose("DO SLEEP(0)", "SAVEPOINT s", "ROLLBACK TO s", "SET b = a + SLEEP(0)");
            case 18 -> choose("COMMIT", "ROLLBACK");
            default ->
                procedureNumber == 0
                        ? "SET a = a + 1"
                        : "CALL p%d(%s, %s)"
                                .formatted(random.nextInt(procedureNumber), generateValue(), choose("a", "b"));
        };
    }

    private String generateTrace(String values) {
        return "SET @trace = CONCAT_WS(' ', @trace, 't%d', %s)".formatted(++nameCount, values);
    }

    private String generateCondition() {
        return choose("a > b", "a % 2 = 0", "b IS NULL", "a < 3", "EXISTS (SELECT * FROM side WHERE id = a)");
    }

    private String generateValue() {
        return choose(
                "a + 1",
                "b",
                "a + b",
                "2",
                "0",
                "NULL",
                "a * 60",
                "a DIV b",
                "(SELECT COUNT(*) FROM fixed)",
                canCallFunction ? "f(a)" : "1");
    }

    private String choose(String... alternatives) {
        return alternatives[random.nextInt(alternatives.length)];
    }
}
