package io.blipdb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.WriteStatement;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementShapeTest {
    @Test
    void statementsThatDifferOnlyInOperandsShareKey() {
        StatementShape first = scan("UPDATE t SET a = 'x', b = b - 1 WHERE id IN (5, 6) AND c < 1.50 LIMIT 3");
        StatementShape second = scan("UPDATE t SET a = 'it''s', b = b - 20 WHERE id IN (7, 8) AND c < 9.99 LIMIT 4");

        assertThat(second.getKey()).isNotNull().isEqualTo(first.getKey());
        assertThat(second.getLiterals())
                .extracting(Literal::value)
                .containsExactly("it's", 20L, 7L, 8L, new BigDecimal("9.99"), 4L);
    }

    @Test
    void literalsOfDifferentTypesHaveDifferentKeys() {
        assertThat(Stream.of("1", "'1'", "1.0", "1.00", "1e0", "18446744073709551615", "0x01", "_binary'1'", "NULL")
                        .map(literal ->
                                scan("DELETE FROM t WHERE a = " + literal).getKey()))
                .doesNotHaveDuplicates();
    }

    @Test
    void byteArraysOfDriversAreLifted() {
        StatementShape shape = scan("DELETE FROM t WHERE a = x'0a' AND b = _binary'\uDCFFz'");

        assertThat(shape.getKey())
                .isEqualTo(scan("DELETE FROM t WHERE a = x'0b0c' AND b = _binary'y'")
                        .getKey());
        assertThat(shape.getLiterals().getLast().value()).isEqualTo(new byte[] {-1, 'z'});
    }

    @Test
    void parserOptionsArePartOfKey() {
        String sql = "SELECT \"a\" || b FROM t";

        assertThat(StatementShape.scan(sql, 0, new ParserOptions(true, false, false, false))
                        .getKey())
                .isNotEqualTo(scan(sql).getKey());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1, (SELECT a FROM t WHERE b = 2), EXTRACT(DAY FROM '2020-01-01')",
                "SELECT a FROM t GROUP BY 1 HAVING a + 1 > 2 ORDER BY 1",
                "SELECT a FROM t WHERE ROUND(a, 2) = CAST(b AS DECIMAL(5, 2)) AND c < NOW(3)",
                "SELECT a FROM t WHERE d = DATE '2020-01-01' AND j->'$.a' = _latin1'x'",
                "SELECT DISTINCT (SELECT a FROM t WHERE b = 2) AS c FROM t ORDER BY (SELECT a FROM t WHERE b = 2)",
                "SELECT DISTINCT FIELD(a, 1, 2) FROM t ORDER BY FIELD(a, 1, 2)",
                "SELECT a, b FROM t ORDER BY FIELD(a, b), 2",
                "SELECT EXISTS(SELECT a FROM t WHERE b = 2) + 1",
                "INSERT INTO t SELECT a + 1 FROM t GROUP BY a + 1",
                "CREATE VIEW v AS SELECT a FROM t WHERE a = 1"
            })
    void literalsThatAffectPlanningStay(String sql) {
        assertThat(scan(sql).getLiterals()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/* trace=% */ SELECT a FROM t WHERE b = % /* span=% */",
                "INSERT INTO t VALUES (CAST('[%]' AS JSON), FROM_UNIXTIME(%), UNHEX(REPLACE('%-0', '-', '')))",
                "INSERT INTO t SELECT %, '%' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE a = % ORDER BY a)",
                "SELECT EXISTS(SELECT 1 FROM t WHERE a = %)",
                "SELECT a FROM t WHERE a IN (%, 7) ORDER BY FIELD(a, %, 7), 1 LIMIT %",
                "SELECT EXISTS(SELECT 1 FROM t WHERE a = %) AS found, 7 FROM u WHERE b = %"
            })
    void requestsOfAnApplicationShareKey(String pattern) {
        assertThat(scan(pattern.replace('%', '1')).getKey())
                .isNotNull()
                .isEqualTo(scan(pattern.replace('%', '2')).getKey());
    }

    @Test
    void preparedTextLosesOnlyItsOuterComments() {
        assertThat(StatementShape.stripOuterComments(
                        "/* a */ SELECT /*+ b */ '/* c */' /* d */", ParserOptions.DEFAULT))
                .isEqualTo("SELECT /*+ b */ '/* c */'");
        assertThat(StatementShape.stripOuterComments("SELECT 1 /*! + 1 */", ParserOptions.DEFAULT))
                .endsWith("*/");
    }

    @Test
    void versionCommentsArePartOfKey() {
        assertThat(scan("/*! SELECT */ 1").getKey())
                .isNotEqualTo(scan("SELECT */ 1").getKey());
    }

    @Test
    void textCannotImitateKeyOfAnotherStatement() {
        String key = scan("DELETE FROM t WHERE a = 1").getKey();

        assertThat(scan(key.substring(1)).getKey()).isNull();
    }

    @Test
    void bulkInsertIsNotCachedAndKeepsItsLiterals() {
        StatementShape shape = scan("INSERT INTO t VALUES (0)" + ", (1)".repeat(10_000) + "; SELECT 1");

        assertThat(shape.getKey()).isNull();
        assertThat(shape.hasNextStatement()).isTrue();
        assertThat(((WriteStatement.Insert) shape.parse()).rows())
                .hasSize(10_001)
                .startsWith(List.of(Literal.ofInteger(0)));
    }

    @Test
    void statementsEndOnlyAtSemicolonsOutsideQuotesAndComments() {
        String sql = "\uFEFFSELECT ';' /* ; */ AS `;` -- ;\r\n; USE d;; -- end";
        StatementShape first = scan(sql);
        StatementShape second = StatementShape.scan(sql, first.getEndOffset(), ParserOptions.DEFAULT);

        assertThat(first.parse()).isInstanceOf(Query.class);
        assertThat(first.hasNextStatement()).isTrue();
        assertThat(second.parse()).isEqualTo(new SessionStatement.Use("d"));
        assertThat(second.hasNextStatement()).isFalse();
    }

    @Test
    void malformedStatementDoesNotFailItsPredecessor() {
        StatementShape first = scan("USE d; 'unterminated");

        assertThat(first.parse()).isEqualTo(new SessionStatement.Use("d"));
        assertThat(first.hasNextStatement()).isTrue();
    }

    private static StatementShape scan(String sql) {
        return StatementShape.scan(sql, 0, ParserOptions.DEFAULT);
    }
}
