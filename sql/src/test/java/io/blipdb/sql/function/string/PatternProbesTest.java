package io.blipdb.sql.function.string;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.StrictEvaluationContext;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PatternProbesTest {
    private static final List<String> TOKENS = List.of(
            "a", "b", "0", ".", "(", "(", ")", ")", "(?:", "(?>", "(?=", "(?!", "(?<=", "(?<n>", "|", "|", "*", "+",
            "?", "{2}", "{0,1}", "^", "$", "\\b", "\\1", "\\k<n>", "[", "[^", "]", "\\Q", "\\E", "\\(", "\\x61", "\\pL",
            "\\0141", "(?i)", "(?x)", "(?-x:", " ", "#", "\n");

    static Stream<String> listPatternsThatReadNothing() {
        return Stream.of(
                "((((){1000}){1000}){1000}){1000}",
                "(a?|b?)".repeat(60) + "(?<!)",
                "((((\\x61{0}){1000}){1000}){1000}){1000}",
                "(|)".repeat(60) + "(?<!)",
                "^?".repeat(60) + "(?<!)",
                "()" + "\\1?".repeat(60) + "(?<!)",
                "^{2000000000}".repeat(100),
                "a?" + "{2000000000}".repeat(100),
                "(?x)#[\n( ?:( ( ( ) {1000} ) {1000} ) {1000} ) {1000}");
    }

    @Test
    void manyAnchoredAlternativesSearchALongText() {
        var context = new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        String search = "'" + "x".repeat(100_000) + "' REGEXP '" + "^a$|".repeat(300) + "^b$'";

        assertThat(TableExpressions.bindText(search, List.of()).evaluate(new Object[0], context))
                .isEqualTo(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"&&]", "& & ]", "&\\\\Q\\\\E&]"})
    void nestedIntersectionsAreLimited(String closing) {
        var context = new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        String pattern = "(?x)" + "[".repeat(22) + "a-z" + closing.repeat(22);

        assertThatThrownBy(() -> TableExpressions.bindText("'a' REGEXP '" + pattern + "'", List.of())
                        .evaluate(new Object[0], context))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getNumber()).isEqualTo(3699));
    }

    @ParameterizedTest
    @MethodSource("listPatternsThatReadNothing")
    void backtrackingWithoutReadsIsLimited(String pattern) {
        var context = new StrictEvaluationContext(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        var predicate = TableExpressions.bindText("'' REGEXP '" + pattern.replace("\\", "\\\\") + "'", List.of());

        assertThatThrownBy(() -> predicate.evaluate(new Object[0], context))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.REGEXP_TIME_OUT));
    }

    @Test
    void probesChangeNoMatch() {
        var random = new Random(1);
        for (int validCount = 0; validCount < 20_000; ) {
            String pattern = random.ints(1 + random.nextInt(9), 0, TOKENS.size())
                    .mapToObj(TOKENS::get)
                    .collect(Collectors.joining());
            if (isValid(pattern)) {
                validCount++;
                assertThat(listMatches(PatternProbes.insertProbes(pattern)))
                        .as(pattern)
                        .isEqualTo(listMatches(pattern));
            }
        }
    }

    private static boolean isValid(String pattern) {
        try {
            var _ = Pattern.compile(pattern);
            return true;
        } catch (PatternSyntaxException _) {
            return false;
        }
    }

    private static List<String> listMatches(String pattern) {
        return Pattern.compile(pattern)
                .matcher("aab a0(A)#b\n=?]ba00")
                .results()
                .flatMap(match -> IntStream.rangeClosed(0, match.groupCount())
                        .mapToObj(group -> match.start(group) + "-" + match.end(group)))
                .toList();
    }
}
