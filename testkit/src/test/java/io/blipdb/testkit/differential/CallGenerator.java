package io.blipdb.testkit.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates a procedure {@code p(a, INOUT b)} with nested calls, handlers and transactions. Each statement that uses data is a
 * <i>site</i>, and has a row of its own in the table {@code cell}, by whose key a test can tell which one is executing.
 */
public final class CallGenerator {
    public static final String CREATE_TABLE = "CREATE TABLE cell (id VARBINARY(10) PRIMARY KEY, v INT NOT NULL)";
    public static final String CREATE_FUNCTION = """
            CREATE FUNCTION increment(cell_id VARBINARY(10)) RETURNS INT DETERMINISTIC BEGIN
              UPDATE cell SET v = v + 1 WHERE id = cell_id;
              RETURN (SELECT v FROM cell WHERE id = cell_id);
            END""";

    private static final List<String> FILTERS =
            List.of("SQLEXCEPTION", "SQLEXCEPTION", "1205, 3572", "SQLSTATE '40001'", "1114, 1038, 1412");

    private final Random random;
    private final BiFunction<String, String, String> siteDecorator;
    private final List<String> definitions = new ArrayList<>();
    private int siteCount;
    private int traceCount;

    /** {@code siteDecorator} gets the key and the text of each site, and returns the statements that replace it. */
    public CallGenerator(long seed, BiFunction<String, String, String> siteDecorator) {
        this.random = new Random(seed * 7919);
        this.siteDecorator = siteDecorator;
        definitions.add("CREATE PROCEDURE store_value(value INT, OUT target INT) SET target = value");
        definitions.add("CREATE PROCEDURE q(a INT, INOUT b INT) " + generateBlock(2, false));
        definitions.add("CREATE PROCEDURE p(a INT, INOUT b INT) " + generateBlock(4, true));
    }

    public List<String> getDefinitions() {
        return definitions;
    }

    public List<String> listSiteKeys() {
        return IntStream.range(0, siteCount).mapToObj(CallGenerator::formatKey).toList();
    }

    private static String formatKey(int index) {
        return "site%02d".formatted(index);
    }

    private String generateBlock(int statementCount, boolean isOutermost) {
        boolean hasTransaction = random.nextInt(isOutermost ? 2 : 6) == 0;
        int callIndex = isOutermost ? random.nextInt(statementCount) : -1;
        return "BEGIN %s %s %s %s %s END"
                .formatted(
                        random.nextInt(4) == 0 ? "" : generateHandler(),
                        hasTransaction ? "START TRANSACTION;" : "",
                        IntStream.range(0, statementCount)
                                .mapToObj(index -> (index == callIndex ? "CALL q(a + 1, b); " : "")
                                        + (isOutermost && random.nextInt(4) == 0
                                                ? generateBlock(1, false) + ";"
                                                : generateSite())
                                        + generateOtherStatement())
                                .collect(Collectors.joining(" ")),
                        hasTransaction ? choose("COMMIT;", "COMMIT;", "COMMIT;", "ROLLBACK;", "") : "",
                        generateTrace("a, b"));
    }

    private String generateHandler() {
        return "DECLARE %s HANDLER FOR %s BEGIN GET STACKED DIAGNOSTICS CONDITION 1 @errno = MYSQL_ERRNO; %s %s END;"
                .formatted(
                        choose("CONTINUE", "EXIT"),
                        FILTERS.get(random.nextInt(FILTERS.size())),
                        generateTrace("@errno, a, b"),
                        choose("", "", "ROLLBACK;", "ROLLBACK; RESIGNAL;", "RESIGNAL;"));
    }

    private String generateSite() {
        String key = formatKey(siteCount++);
        String template = choose(
                "UPDATE cell SET v = v * 2 + a WHERE id = '%s'",
                "UPDATE cell SET v = v + 1 WHERE id = '%s'",
                "INSERT INTO cell VALUES ('%s', 0) ON DUPLICATE KEY UPDATE v = v + b",
                "DELETE FROM cell WHERE id = '%s'",
                "SELECT v + b INTO a FROM cell WHERE id = '%s' FOR UPDATE",
                "SELECT v + a INTO b FROM cell WHERE id = '%s'",
                "SELECT v FROM cell WHERE id = '%s' FOR SHARE",
                "CALL store_value(increment('%s') + a, b)",
                "EXECUTE");
        return template.equals("EXECUTE")
                ? "SET @amount = a + b; PREPARE s FROM 'UPDATE cell SET v = v + ? WHERE id = ''%s'''; %s;"
                        .formatted(key, siteDecorator.apply(key, "EXECUTE s USING @amount"))
                : siteDecorator.apply(key, template.formatted(key)) + ";";
    }

    private String generateOtherStatement() {
        return choose(generateTrace("a, b"), generateTrace("a, b"), "SET a = a + 3;", "SELECT a, b;", "");
    }

    private String generateTrace(String values) {
        return "SET @trace = CONCAT_WS(' ', @trace, 't%d', %s);".formatted(++traceCount, values);
    }

    private String choose(String... alternatives) {
        return alternatives[random.nextInt(alternatives.length)];
    }
}
