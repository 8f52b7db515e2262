package io.blipdb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShapeCacheTest {
    private static final Pattern OPERAND = Pattern.compile("%");
    private static final List<String> OPERANDS = List.of(
            "1",
            "50000",
            "0x1",
            "x'0a'",
            "x'0'",
            "b'1'",
            "1e3",
            "1e+3",
            "1.5e",
            "1.",
            "X'0A'",
            "x'0a''",
            "007",
            "9223372036854775807",
            "1\u00e9",
            "'longer than one word of eight bytes'",
            "'\uFFFD'",
            "'\uD83D\uDE00\\n'",
            "\"a'\"\"b\"",
            "1e999",
            "1st",
            ".5",
            "0.5",
            "1.50",
            "0.00",
            "01.50",
            "1.5.5",
            "1234567890123456.7",
            "12345678901234567.8",
            "18446744073709551615",
            "''",
            "'a'",
            "'it''s'",
            "'a\\'b'",
            "'a\\\\'",
            "'a' 'b'",
            "'a' OR '1'",
            "'a'; SELECT '1'",
            "'\uDCFF'",
            "'\u00e9'",
            "'open",
            "\"a\"",
            " 1",
            "-1",
            "NULL",
            "?",
            "");
    private static final List<ParserOptions> OPTIONS =
            List.of(ParserOptions.DEFAULT, new ParserOptions(true, true, false, false));

    @Test
    void repeatedShapeReusesItsKeyWithNewLiterals() {
        ShapeCache cache = new ShapeCache(1);
        StatementShape first =
                cache.getShape(RequestText.of("UPDATE t1 SET a = 'x' WHERE id = 5"), 0, ParserOptions.DEFAULT);
        StatementShape second =
                cache.getShape(RequestText.of("UPDATE t1 SET a = 'it''s' WHERE id = 678"), 0, ParserOptions.DEFAULT);

        assertThat(second.getKey()).isSameAs(first.getKey());
        assertThat(second.getLiterals()).extracting(literal -> literal.value()).containsExactly("it's", 678L);
        assertThat(second.parse()).isEqualTo(first.parse());
    }

    @Test
    void templateServesOnlyItsParserOptions() {
        ShapeCache cache = new ShapeCache(1);

        assertThat(OPTIONS.stream()
                        .map(options -> cache.getShape(RequestText.of("DELETE FROM t WHERE a = \"b\""), 0, options)
                                .getLiterals()
                                .size()))
                .containsExactly(1, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a FROM t WHERE b = %",
                "SELECT % FROM t WHERE b=%;",
                "UPDATE t SET a = 1e+% WHERE b=1 AND%",
                "DELETE FROM t WHERE a = _binary% -- %",
                "SELECT a FROM t WHERE b = /*!%*/",
                "INSERT INTO t VALUES (%%)",
                "INSERT INTO `\u00e9\uDCFF` VALUES (%, %)",
                "DELETE FROM t WHERE a = --%; USE %"
            })
    void matchingTemplateGivesTheShapeOfAFullScan(String pattern) {
        Random random = new Random(1);
        int matchCount = 0;
        for (int round = 0; round < 20_000; round++) {
            ParserOptions options = OPTIONS.get(round % OPTIONS.size());
            List<String> operands = List.of(drawOperand(random), drawOperand(random));
            String model = fillOperands(pattern, operands);
            String sql = fillOperands(
                    pattern,
                    operands.stream()
                            .map(operand -> random.nextInt(3) == 0 ? operand : drawOperand(random))
                            .toList());
            if (describeShape(() -> StatementShape.scan(model, 0, options)).startsWith("error")) {
                continue;
            }
            ShapeTemplate template = ShapeTemplate.of(0, StatementShape.scan(model, 0, options), model, options);
            String matched = describeShape(() -> template == null ? null : matchText(template, sql, options));
            if (!matched.isEmpty()) {
                matchCount++;
                assertThat(matched)
                        .as("%s after %s", sql, model)
                        .isEqualTo(describeShape(() -> StatementShape.scan(sql, 0, options)));
            }
        }
        assertThat(matchCount == 0).isEqualTo(pattern.contains("/*!"));
    }

    @Test
    void templatesOfSimilarStatementsCoexist() {
        ShapeCache cache = new ShapeCache(1);
        int matchCount = 0;
        for (String literals : List.of("1 AND b = 'x'", "1234567890 AND b = 'it''s \\' 42'")) {
            for (int tableNumber = 1; tableNumber <= 32; tableNumber++) {
                RequestText text = RequestText.of("SELECT c FROM table" + tableNumber + " WHERE a = " + literals);
                matchCount += cache.getShape(text, 0, ParserOptions.DEFAULT).findTemplate() == null ? 0 : 1;
            }
        }
        // Two templates of one bucket can replace each other.
        assertThat(matchCount).isBetween(20, 32);
    }

    private static StatementShape matchText(ShapeTemplate template, String sql, ParserOptions options) {
        byte[] payload = SqlText.encode("\3" + sql);
        Object[] values = template.matchText(payload, 1);
        return values == null
                ? null
                : StatementShape.ofMatch(RequestText.ofBytes(payload, 1), options, template, values);
    }

    private static String drawOperand(Random random) {
        return OPERANDS.get(random.nextInt(OPERANDS.size()));
    }

    private static String fillOperands(String pattern, List<String> operands) {
        Iterator<String> remaining = operands.iterator();
        return OPERAND.matcher(pattern).replaceAll(_ -> Matcher.quoteReplacement(remaining.next()));
    }

    private static String describeShape(Supplier<StatementShape> scan) {
        try {
            StatementShape shape = scan.get();
            return shape == null
                    ? ""
                    : Arrays.deepToString(new Object[] {
                        shape.getKey(),
                        shape.hasNextStatement(),
                        shape.getParameterValues(),
                        shape.getLiftedLiterals().stream()
                                .map(lifted -> new Object[] {
                                    lifted.start(), lifted.literal().value()
                                })
                                .toArray()
                    });
        } catch (SqlException error) {
            return "error " + error.getMessage();
        }
    }
}
