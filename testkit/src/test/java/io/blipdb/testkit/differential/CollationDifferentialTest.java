package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.type.CaseMapping;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares every collation with MySQL 8.4, on every code point of its character set and on random strings. */
class CollationDifferentialTest {
    private static final int PAIRS_PER_QUERY = 500;

    /** Spaces, ignorable and combining characters, expansions, and the parts of Unicode's contractions. */
    private static final int[] ALPHABET =
            "  \t\0\1\u00A0\u3000aAbsSßlL·'’_-9éeÉæ\u0301\u0306иЙเกァあー一豈가ᄀ\u1161ﬁ😀😁\uFFFD€š"
                    .codePoints()
                    .toArray();

    private static ReferenceServer mysql;

    private record Pair(String left, String right) {}

    private record WeightedText(String text, byte[] weights) {}

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        mysql = ReferenceServer.start(directory);
    }

    @AfterAll
    static void stopServer() {
        mysql.close();
    }

    @Test
    void everyCollationComparesAndMapsCaseAsMySqlDoes() {
        List<String> differences = Collation.SUPPORTED.parallelStream()
                .filter(collation ->
                        collation != Collation.BINARY && !collation.name().contains("UCA1400"))
                .flatMap(collation ->
                        findDifferences(collation).stream().limit(12).map(difference -> collation + ": " + difference))
                .toList();
        assertThat(differences).isEmpty();
    }

    private static List<String> findDifferences(Collation collation) {
        List<String> differences = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:mysql://127.0.0.1:" + mysql.port(), "root", "");
                Statement statement = connection.createStatement()) {
            List<WeightedText> characters = readCharacters(statement, collation, differences);
            List<Pair> equalCharacters = compareNeighbors(characters, collation, differences);
            comparePairs(statement, collation, equalCharacters, differences);
            comparePairs(statement, collation, createRandomPairs(collation.getCharacterSet()), differences);
        } catch (SQLException e) {
            throw new AssertionError(collation.getName(), e);
        }
        return differences;
    }

    /** Returns MySQL's weights of each character between two letters, where padding has no effect. */
    private static List<WeightedText> readCharacters(Statement statement, Collation collation, List<String> differences)
            throws SQLException {
        String characterSet = collation.getCharacterSet().getName();
        int lastCode = switch (collation.getCharacterSet()) {
            case UTF8MB4 -> Character.MAX_CODE_POINT;
            case UTF8MB3 -> Character.MAX_VALUE;
            case LATIN1, BINARY -> 0xFF;
            case ASCII -> 0x7F;
        };
        statement.execute("SET cte_max_recursion_depth = 2000");
        List<WeightedText> characters = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(
                """
                WITH RECURSIVE factors (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM factors WHERE n < 1087),
                    codes (n) AS (SELECT high.n * 1088 + low.n FROM factors high, factors low)
                SELECT CONVERT(c USING utf8mb4), WEIGHT_STRING(CONCAT('a', c, 'a')),
                    CONVERT(UPPER(CONCAT(c, '   ')) USING utf8mb4), CONVERT(LOWER(CONCAT(c, '   ')) USING utf8mb4)
                FROM (SELECT CONVERT(CHAR(n USING %s) USING %s) COLLATE %s AS c
                    FROM codes WHERE n <= %d AND n NOT BETWEEN 55296 AND 57343) AS characters
                """.formatted(lastCode > 0xFF ? "utf32" : characterSet, characterSet, collation.getName(), lastCode))) {
            while (rows.next()) {
                int codePoint = rows.getString(1).codePointAt(0);
                characters.add(new WeightedText(rows.getString(1), rows.getBytes(2)));
                if (CaseMapping.toUpperCase(codePoint, collation)
                                != rows.getString(3).codePointAt(0)
                        || CaseMapping.toLowerCase(codePoint, collation)
                                != rows.getString(4).codePointAt(0)) {
                    differences.add("case of " + formatText(rows.getString(1)));
                }
            }
        }
        assertThat(characters).hasSize(lastCode + 1 - (lastCode > 0xFF ? 2048 : 0));
        return characters;
    }

    /** Agreement on all neighbors in MySQL's order is agreement on all pairs. Returns the equal neighbors. */
    private static List<Pair> compareNeighbors(
            List<WeightedText> characters, Collation collation, List<String> differences) {
        characters.sort(Comparator.comparing(WeightedText::weights, Arrays::compareUnsigned));
        List<Pair> equalCharacters = new ArrayList<>();
        for (int index = 1; index < characters.size(); index++) {
            WeightedText left = characters.get(index - 1);
            WeightedText right = characters.get(index);
            int expected = Integer.signum(Arrays.compareUnsigned(left.weights(), right.weights()));
            checkOrder(new Pair("a" + left.text() + "a", "a" + right.text() + "a"), expected, collation, differences);
            // Two collations equate all supplementary characters, of which a sample suffices.
            if (expected == 0 && (right.text().codePointAt(0) < 0x3_0000 || index % 256 == 0)) {
                equalCharacters.add(new Pair(left.text(), right.text()));
            }
        }
        return equalCharacters;
    }

    private static void comparePairs(
            Statement statement, Collation collation, List<Pair> pairs, List<String> differences) throws SQLException {
        for (int start = 0; start < pairs.size(); start += PAIRS_PER_QUERY) {
            List<Pair> batch = pairs.subList(start, Math.min(start + PAIRS_PER_QUERY, pairs.size()));
            String query = batch.stream()
                    .map(pair -> "STRCMP(%1$s, %2$s), %1$s LIKE %2$s ESCAPE '|'"
                            .formatted(formatLiteral(pair.left(), collation), formatLiteral(pair.right(), collation)))
                    .collect(Collectors.joining(", ", "SELECT ", ""));
            try (ResultSet row = statement.executeQuery(query)) {
                row.next();
                for (int index = 0; index < batch.size(); index++) {
                    Pair pair = batch.get(index);
                    checkOrder(pair, row.getInt(2 * index + 1), collation, differences);
                    checkLike(pair, row.getBoolean(2 * index + 2), collation, differences);
                }
            }
        }
    }

    private static void checkOrder(Pair pair, int expected, Collation collation, List<String> differences) {
        int keyOrder =
                Arrays.compareUnsigned(collation.createSortKey(pair.left()), collation.createSortKey(pair.right()));
        if (Integer.signum(collation.compare(pair.left(), pair.right())) != expected
                || Integer.signum(keyOrder) != expected) {
            differences.add("STRCMP(" + formatText(pair.left()) + ", " + formatText(pair.right()) + ") = " + expected);
        }
    }

    private static void checkLike(Pair pair, boolean expected, Collation collation, List<String> differences) {
        int[] left = pair.left().codePoints().toArray();
        int[] right = pair.right().codePoints().toArray();
        if (left.length == 1
                && right.length == 1
                && "%_|".indexOf(right[0]) < 0
                && collation.areCharactersEqual(left[0], right[0]) != expected) {
            differences.add(formatText(pair.left()) + " LIKE " + formatText(pair.right()) + " = " + expected);
        }
    }

    private static List<Pair> createRandomPairs(CharacterSet characterSet) {
        Random random = new Random(1);
        return IntStream.range(0, 10_000)
                .mapToObj(_ -> {
                    String prefix = createText(random, 1);
                    return new Pair(
                            characterSet.replaceUnsupported(prefix + createText(random, 2)),
                            characterSet.replaceUnsupported(prefix + createText(random, 2)));
                })
                .toList();
    }

    private static String createText(Random random, int maxLength) {
        return random.ints(random.nextInt(maxLength + 1), 0, ALPHABET.length)
                .mapToObj(index -> Character.toString(ALPHABET[index]))
                .collect(Collectors.joining());
    }

    private static String formatLiteral(String text, Collation collation) {
        return "CONVERT(_utf8mb4 x'%s' USING %s) COLLATE %s"
                .formatted(
                        HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)),
                        collation.getCharacterSet().getName(),
                        collation.getName());
    }

    private static String formatText(String text) {
        return text.codePoints().mapToObj("U+%04X"::formatted).collect(Collectors.joining(" "));
    }
}
