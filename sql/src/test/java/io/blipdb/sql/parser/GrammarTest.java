package io.blipdb.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LiteralKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the verdict on each line of three corpora. MySQL 8.4 answers 1064 to exactly the lines of invalid.sql. */
class GrammarTest {
    private static final int MUTATION_COUNT = 50_000;

    static List<String> readValidStatements() throws IOException {
        return readCorpus("valid.sql");
    }

    static List<String> readInvalidStatements() throws IOException {
        return readCorpus("invalid.sql");
    }

    static List<String> readUnsupportedStatements() throws IOException {
        return readCorpus("unsupported.sql");
    }

    @ParameterizedTest
    @MethodSource("readValidStatements")
    void validStatementParses(String sql) {
        assertThat(findError(sql)).isNull();
    }

    @ParameterizedTest
    @MethodSource("readInvalidStatements")
    void malformedStatementIsSyntaxError(String sql) {
        assertThat(findError(sql)).isEqualTo(ErrorCode.PARSE_ERROR);
    }

    @ParameterizedTest
    @MethodSource("readUnsupportedStatements")
    void unimplementedConstructIsRefusedAsUnsupported(String sql) {
        assertThat(findError(sql)).isEqualTo(ErrorCode.NOT_SUPPORTED_YET);
    }

    @Test
    void liftingLiteralsNeverChangesTheTreeOfMutatedStatements() throws IOException {
        List<String> corpus = readValidStatements();
        Splitter splitter = Splitter.onPattern("(?<=[ (),])|(?=[(),])");
        List<String> vocabulary = splitter.splitToList(String.join(" ", corpus).replace(";", ""));
        Random random = new Random(1);
        int parsedCount = 0;
        for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
            // Moving a select list into WHERE exposes all its syntax to lifting.
            String seed = corpus.get(random.nextInt(corpus.size())).replace(";", "");
            String text = random.nextBoolean()
                    ? seed
                    : seed.replaceFirst("^SELECT (.*?)( FROM t)?$", "SELECT * FROM t WHERE 1 IN ($1)");
            List<String> words = new ArrayList<>(splitter.splitToList(text));
            words.set(random.nextInt(words.size()), vocabulary.get(random.nextInt(vocabulary.size())));
            parsedCount += findError(String.join("", words)) == null ? 1 : 0;
        }
        assertThat(parsedCount).isGreaterThan(MUTATION_COUNT / 20);
    }

    /** Parses {@code sql} with and without lifted literals, and asserts that the outcomes agree. */
    private static ErrorCode findError(String sql) {
        String expectedTree;
        try {
            expectedTree = SqlParser.parsePrepared(sql, ParserOptions.DEFAULT)
                    .statement()
                    .toString();
        } catch (SqlException error) {
            assertThatThrownBy(
                            () -> StatementShape.scan(sql, 0, ParserOptions.DEFAULT)
                                    .parse(),
                            sql.replace("%", "%%"))
                    .isInstanceOf(SqlException.class);
            return error.getCode();
        }
        StatementShape shape = StatementShape.scan(sql, 0, ParserOptions.DEFAULT);
        String tree = shape.parse().toString();
        for (int index = 0; index < shape.getLiterals().size(); index++) {
            tree = tree.replace(
                    new ExpressionNode.Parameter(index, false).toString(),
                    shape.getLiterals().get(index).toString());
        }
        // A lifted binary string has no literal form to compare with.
        if (!tree.contains(LiteralKind.BINARY_STRING.name())) {
            assertThat(tree).isEqualTo(expectedTree);
        }
        return null;
    }

    private static List<String> readCorpus(String name) throws IOException {
        return Resources.readLines(Resources.getResource(GrammarTest.class, name), UTF_8);
    }
}
