package io.blipdb.testkit.differential;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates statements about the table {@code t}, with names from its current definition on MySQL. */
final class AlterTableGenerator {
    static final String TABLE_FILTER = " WHERE table_schema = DATABASE() AND table_name = 't'";

    /** Omits the indexes that foreign keys create for themselves, because MySQL can keep a redundant one. */
    static final String INDEX_FILTER = TABLE_FILTER + " AND index_name NOT LIKE 'r%'";

    private static final Pattern PLACEHOLDER = Pattern.compile("\\$[a-z]+");
    private static final int MAX_CLAUSE_GROUP_COUNT = 3;
    private static final int ROW_COUNT = 5;

    private final ServerPair servers;
    private final Grammar grammar;
    private final Random random;
    private List<String> columns = List.of();
    private List<String> writableColumns = List.of();
    private List<String> indexes = List.of();
    private List<String> checks = List.of();
    private List<String> foreignKeys = List.of();
    private boolean hasAutoIncrement;
    private boolean hasPrimaryKey;
    private int nameCount;

    AlterTableGenerator(ServerPair servers, long seed) throws IOException {
        this.servers = servers;
        this.grammar = new Grammar(seed, "alter-table.grammar");
        this.random = new Random(seed);
    }

    /** Returns the statements that create and fill {@code t}, its possible parent and its possible child. */
    List<String> generateSetup() {
        String options = grammar.expandTemplate("<table_options>");
        String keyType = grammar.expandTemplate("<key_type>");
        List<String> statements = new ArrayList<>(List.of(
                "DROP TABLE IF EXISTS child, t, parent",
                "CREATE TABLE parent (id " + keyType + " PRIMARY KEY) " + options,
                "INSERT INTO parent VALUES (1), (2), (3), (4), (5), (6), (7), (8)",
                "CREATE TABLE t (id " + keyType + " NOT NULL, a <type>, b <type>, c <type>, p " + keyType
                        + ", <primary_key>) " + options,
                "CREATE TABLE child (t_id " + keyType + ") " + options));
        List<Integer> digits = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6, 7));
        Collections.shuffle(digits, random);
        for (int id = 1; id <= ROW_COUNT; id++) {
            statements.add("INSERT INTO t VALUES (%d, %d, %d, %d, %s)"
                    .formatted(id, digits.get(id), digits.get(id + 1), digits.get(id - 1), id == 1 ? "NULL" : id));
        }
        statements.add("INSERT INTO child VALUES (1), (2)");
        statements.add("ALTER TABLE t ADD <initial_constraint>, ADD <initial_expression>");
        statements.add("ALTER TABLE t ADD <initial_constraint>, ADD d <type> NOT NULL DEFAULT '<digit>'");
        if (random.nextInt(3) == 0) {
            statements.add("ALTER TABLE t ADD CONSTRAINT r0 FOREIGN KEY (p) REFERENCES parent (id) ON DELETE <action>");
        }
        if (random.nextInt(4) == 0) {
            statements.add("ALTER TABLE child ADD FOREIGN KEY (t_id) REFERENCES t (id) ON DELETE <action>");
        }
        return statements.stream().map(grammar::expandTemplate).toList();
    }

    void loadNames() throws SQLException {
        String columnQuery = "SELECT column_name FROM information_schema.columns" + TABLE_FILTER;
        String constraintQuery = "SELECT constraint_name FROM information_schema.table_constraints" + TABLE_FILTER;
        columns = listNames(columnQuery);
        writableColumns = listNames(columnQuery + " AND generation_expression = ''");
        hasAutoIncrement =
                !listNames(columnQuery + " AND extra LIKE '%auto_increment%'").isEmpty();
        indexes = listNames("SELECT DISTINCT index_name FROM information_schema.statistics" + INDEX_FILTER
                + " AND index_name <> 'PRIMARY'");
        hasPrimaryKey = listNames(constraintQuery).contains("PRIMARY");
        checks = listNames(constraintQuery + " AND constraint_type = 'CHECK'");
        foreignKeys = listNames(constraintQuery + " AND constraint_type = 'FOREIGN KEY'");
    }

    List<String> getColumns() {
        return columns;
    }

    String generateAlter() {
        Set<String> distinctClauses = new LinkedHashSet<>();
        for (int count = 1 + random.nextInt(MAX_CLAUSE_GROUP_COUNT); count > 0; count--) {
            Splitter.on(" & ").split(expandRule("<clause>")).forEach(distinctClauses::add);
        }
        List<String> clauses = new ArrayList<>(distinctClauses);
        Collections.shuffle(clauses, random);
        return "ALTER TABLE t " + String.join(", ", clauses);
    }

    String generateWrite() {
        return expandRule("<write>");
    }

    /** Expands {@code rule} until the table has an object for each placeholder. */
    private String expandRule(String rule) {
        while (true) {
            String template = grammar.expandTemplate(rule);
            Map<String, String> names = chooseNames();
            if (PLACEHOLDER.matcher(template).results().allMatch(match -> names.containsKey(match.group()))) {
                return PLACEHOLDER
                        .matcher(template)
                        .replaceAll(match -> Matcher.quoteReplacement(names.getOrDefault(match.group(), "")));
            }
        }
    }

    private Map<String, String> chooseNames() {
        nameCount++;
        Map<String, String> names =
                new HashMap<>(Map.of("$n", "n" + nameCount, "$k", "i" + nameCount, "$r", "r" + nameCount));
        chooseDistinct(columns, List.of("$x", "$y"), names);
        chooseDistinct(indexes, List.of("$i", "$j"), names);
        chooseDistinct(checks, List.of("$c"), names);
        chooseDistinct(foreignKeys, List.of("$f"), names);
        chooseDistinct(listColumnsWithObject("f_", indexes), List.of("$u"), names);
        chooseDistinct(listColumnsWithObject("c_", checks), List.of("$v"), names);
        names.put(
                "$all",
                writableColumns.stream()
                        .map(column -> column + " = '" + (1 + random.nextInt(9)) + "'")
                        .collect(Collectors.joining(", ")));
        // Without a primary key, the servers can number the rows in different orders.
        if (hasPrimaryKey) {
            names.put("$numbered", names.get("$x"));
        }
        // The servers leave different gaps between generated values.
        if (!hasAutoIncrement) {
            names.put("$some", names.get("$x") + ", " + names.get("$y"));
        }
        return names;
    }

    private List<String> listColumnsWithObject(String prefix, List<String> objectNames) {
        return columns.stream()
                .filter(column -> objectNames.contains(prefix + column))
                .toList();
    }

    private void chooseDistinct(List<String> candidates, List<String> placeholders, Map<String, String> names) {
        List<String> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        IntStream.range(0, Math.min(shuffled.size(), placeholders.size()))
                .forEach(index -> names.put(placeholders.get(index), shuffled.get(index)));
    }

    private List<String> listNames(String query) throws SQLException {
        return servers.listReferenceValues(query).stream().sorted().toList();
    }
}
