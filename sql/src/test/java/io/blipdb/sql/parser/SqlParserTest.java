package io.blipdb.sql.parser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode.IntroducedLiteral;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Logical;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SelectItem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlParserTest {
    @Test
    void secondIntoClauseHasTheErrorNumberOfMySql() {
        assertThatThrownBy(() ->
                        SqlParser.parsePrepared("SELECT 1 INTO @a FROM DUAL INTO @b", ParserOptions.ofSqlMode("")))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.getNumber()).isEqualTo(3953));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            a OR b XOR c AND d;          a OR (b XOR (c AND d))
            NOT a = b;                   NOT (a = b)
            !a = b;                      (NOT a) = b
            a - b - c * d;               (a - b) - (c * d)
            a | b & c << d + e * f ^ g;  a | (b & (c << (d + (e * (f ^ g)))))
            -a ^ b;                      (-a) ^ b
            a = b IS NULL;               (a = b) IS NULL
            a = b IN (c);                a = (b IN (c))
            a BETWEEN b AND c AND d;     (a BETWEEN b AND c) AND d
            a + INTERVAL b DAY > c;      DATE_ADD(a, INTERVAL b DAY) > c
            a->>"$.b";                   JSON_UNQUOTE(JSON_EXTRACT(a, "$.b"))
            1 /*!80000 + 2 */ /*!90000 + 3 */ /*M! + 4 */ /*!100616 + 5 */;  1 + 2
            """)
    void expressionEqualsItsExplicitForm(String expression, String explicitForm) {
        assertThat(SqlParser.parseExpression(expression)).isEqualTo(SqlParser.parseExpression(explicitForm));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT * FROM a JOIN b LEFT JOIN c ON x;       SELECT * FROM (a JOIN b) LEFT JOIN c ON x
            SELECT * FROM a LEFT JOIN b JOIN c ON x ON y;  SELECT * FROM a LEFT JOIN (b JOIN c ON x) ON y
            SELECT 1 UNION SELECT 2 INTERSECT SELECT 3;    SELECT 1 UNION (SELECT 2 INTERSECT SELECT 3)
            TABLE a UNION TABLE b FOR UPDATE;              SELECT * FROM a UNION (SELECT * FROM b FOR UPDATE)
            """)
    void queryEqualsItsExplicitForm(String query, String explicitForm) {
        assertThat(SqlParser.parseQuery(query)).isEqualTo(SqlParser.parseQuery(explicitForm));
    }

    @Test
    void selectItemsAreLabeledAsInMySql() {
        var select = (QueryBody.Select) SqlParser.parseQuery("SELECT t.a, b  +1, 'x' 'y', count( * ), null, 1 AS `c`")
                .body();

        assertThat(select.items())
                .extracting(item -> ((SelectItem.SingleColumn) item).label())
                .containsExactly("a", "b  +1", "x", "count( * )", "NULL", "c");
    }

    @Test
    void escapeSequencesAreResolvedExceptBeforeWildcards() {
        assertThat(SqlParser.parseExpression("'\\0\\n\\Z\\\\\\'''\\%\\_\\q'"))
                .isEqualTo(Literal.ofString("\0\n\032\\''\\%\\_q"));
    }

    @Test
    void bytesThatAreNotUtf8SurviveInStringLiteral() {
        byte[] bytes = "'\377a\303\251\360\237\230\200\355\260\200'".getBytes(ISO_8859_1);

        assertThat(SqlParser.parseExpression(SqlText.decode(bytes, 0, bytes.length)))
                .isEqualTo(new IntroducedLiteral(
                        "binary", new Literal(LiteralKind.HEXADECIMAL, "ff61c3a9f09f9880edb080")));
    }

    @Test
    void storedTextMeansTheSameUnderDefaultSqlMode() {
        String sql = "CREATE VIEW v AS SELECT \"a`\" /*!50001 FROM t */ WHERE b = 'c:\\' -- comment";
        var view =
                (SchemaStatement.CreateView) SqlParser.parsePrepared(sql, new ParserOptions(true, true, false, false))
                        .statement();

        assertThat(view.queryText()).isEqualTo("SELECT `a``` FROM t WHERE b = 'c:\\\\'");
        assertThat(SqlParser.parseQuery(view.queryText())).isEqualTo(view.query());
    }

    @Test
    void syntaxErrorNamesExpectationAndPosition() {
        assertThatThrownBy(() -> SqlParser.parseQuery("SELECT a\nFROM t ORDER a"))
                .hasMessageEndingWith("expected BY near 'a' at line 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(",
                "NOT ",
                "- ",
                "1 + ",
                "f(",
                "(SELECT ",
                "@a := ",
                "1 BETWEEN 1 AND ",
                "INTERVAL ",
                "1 EXCEPT SELECT ",
                "CASE ",
                "POSITION(",
                "* FROM (SELECT "
            })
    void excessiveNestingIsErrorInsteadOfStackOverflow(String prefix) {
        assertThatThrownBy(() -> SqlParser.parseQuery("SELECT " + prefix.repeat(100_000)))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("exceeds the limit");
    }

    @Test
    void longDisjunctionIsNotNesting() {
        assertThat(((Logical) SqlParser.parseExpression("a = 0" + " OR a = 1 + 1".repeat(20_000))).operands())
                .hasSize(20_001);
    }

    /** SHOW CREATE VIEW, and so every dump, rewrites the text that an earlier release has stored. */
    @Test
    void storedQueryKeepsALiteralThatANewOneCannotHave() {
        String query = "SELECT 1" + "0".repeat(85) + " AS amount";
        assertThatThrownBy(() -> SqlParser.parsePrepared(query, ParserOptions.DEFAULT))
                .hasMessageContaining("81 integer digits");
        assertThat(QueryRewriter.replaceInvalidLabels(query)).isEqualTo(query);
    }

    @Test
    void preparedTextHasExactlyOneStatement() {
        assertThat(SqlParser.parsePrepared("SELECT ?, '?' LIMIT ?;", ParserOptions.DEFAULT)
                        .parameterCount())
                .isEqualTo(2);
        assertThatThrownBy(() -> SqlParser.parsePrepared("SELECT 1; SELECT 2", ParserOptions.DEFAULT))
                .hasMessageContaining("expected a single statement");
    }
}
