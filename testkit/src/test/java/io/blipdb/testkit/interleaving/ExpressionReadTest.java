package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At REPEATABLE READ, the subqueries of a client's SET, DO and CALL read the latest rows. Each form assigns {@code @sold}. */
@Timeout(300)
class ExpressionReadTest {
    private static final String SET_COUNT = "SET @sold = (SELECT COUNT(*) FROM booking)";
    private static final String OTHER_BOOKING = "INSERT INTO booking VALUES (2)";

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection reader = cluster.openConnection(0);
    private final SimulatedConnection other = cluster.openConnection(1);

    static Stream<String> listForms() {
        return Stream.of(
                SET_COUNT,
                "SET max_sp_recursion_depth = (SELECT COUNT(*) FROM booking); SET @sold = @@max_sp_recursion_depth",
                "SET @sold = count_by_expression()",
                "DO @sold := (SELECT COUNT(*) FROM booking)",
                "PREPARE counting FROM '" + SET_COUNT + "'; EXECUTE counting",
                "CALL assign_count((SELECT COUNT(*) FROM booking))",
                "SET @sold = select_nested_count()",
                "DO @sold := fetch_nested_count()",
                "CALL assign_count(select_nested_count())",
                "CALL evaluate_nested_count()",
                "CALL assign_count(count_by_select())",
                "CALL evaluate_selected_count()");
    }

    @BeforeEach
    void createSchema() {
        cluster.executeScript(other, """
                CREATE DATABASE shop;
                USE shop;
                CREATE TABLE venue (id INT PRIMARY KEY);
                CREATE TABLE booking (buyer INT PRIMARY KEY);
                CREATE FUNCTION count_by_expression() RETURNS INT RETURN (SELECT COUNT(*) FROM booking);
                CREATE FUNCTION count_with_lock() RETURNS INT RETURN (SELECT COUNT(*) FROM booking FOR SHARE);
                CREATE FUNCTION count_venues() RETURNS INT RETURN (SELECT COUNT(*) FROM venue);
                CREATE PROCEDURE assign_count(sold INT) SET @sold = sold;
                CREATE PROCEDURE evaluate_nested_count() SET @sold = select_nested_count();
                CREATE PROCEDURE evaluate_selected_count() SET @sold = count_by_select()""");
        cluster.executeStatement(other, """
                CREATE FUNCTION select_nested_count() RETURNS INT
                BEGIN DECLARE sold INT; SELECT count_by_expression() INTO sold; RETURN sold; END""");
        cluster.executeStatement(other, """
                CREATE FUNCTION fetch_nested_count() RETURNS INT
                BEGIN
                  DECLARE sold INT;
                  DECLARE counts CURSOR FOR SELECT select_nested_count();
                  OPEN counts;
                  FETCH counts INTO sold;
                  RETURN sold;
                END""");
        cluster.executeStatement(other, """
                CREATE FUNCTION count_after_nested_call() RETURNS INT
                BEGIN
                  DECLARE sold INT;
                  SELECT count_venues() + (SELECT COUNT(*) FROM booking) INTO sold;
                  RETURN sold;
                END""");
        cluster.executeStatement(other, """
                CREATE FUNCTION count_by_select() RETURNS INT
                BEGIN DECLARE sold INT; SELECT COUNT(*) INTO sold FROM booking; RETURN sold; END""");
        cluster.executeScript(reader, "USE shop; SET transaction_isolation = 'REPEATABLE-READ'");
    }

    @ParameterizedTest
    @MethodSource("listForms")
    void expressionReadsTheLatestRows(String form) {
        assertThat(readAfterBooking("BEGIN; TABLE venue", form)).isEqualTo("1");
    }

    @ParameterizedTest
    @MethodSource("listForms")
    void expressionOfAReadOnlyTransactionReadsTheLatestRows(String form) {
        assertThat(readAfterBooking("START TRANSACTION READ ONLY; TABLE venue", form))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @MethodSource("listForms")
    void expressionIsCertified(String form) {
        cluster.executeScript(reader, "BEGIN; " + form + "; INSERT INTO booking SELECT 1 WHERE @sold = 0");
        cluster.executeStatement(other, OTHER_BOOKING);

        assertThat(cluster.tryStatement(reader, "COMMIT")).isEqualTo(1213);
        assertThat(cluster.executeStatement(reader, "TABLE booking").listKeys()).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "START TRANSACTION READ ONLY; TABLE booking",
                "START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT"
            })
    void readOnlyTransactionKeepsASnapshotThatCannotAdvance(String start) {
        assertThat(readAfterBooking(start, SET_COUNT)).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET @sold = count_by_select()",
                "DO @sold := count_by_select()",
                "SET @sold = count_after_nested_call()",
                "SELECT select_nested_count() INTO @sold"
            })
    void selectStatementOfAFunctionReadsTheSnapshot(String form) {
        assertThat(readAfterBooking("BEGIN; TABLE booking", form)).isEqualTo("0");
    }

    @Test
    void subqueryAfterAFunctionReadsTheLatestRows() {
        assertThat(readAfterBooking(
                        "BEGIN; TABLE venue", "DO count_by_select(), @sold := (SELECT COUNT(*) FROM booking)"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET @sold = count_by_expression()",
                "DO count_by_expression()",
                "SELECT count_with_lock()",
                "CALL assign_count(count_by_expression())"
            })
    void conflictInAFunctionIsReportedOnce(String form) {
        cluster.executeScript(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT; TABLE booking");
        cluster.executeStatement(other, OTHER_BOOKING);

        assertThat(cluster.tryStatement(reader, form)).isEqualTo(1213);
        assertThat(cluster.tryStatement(reader, "BEGIN")).isZero();
    }

    /** Returns {@code @sold} after {@code form}, which follows {@code start} and a booking on another node. */
    private String readAfterBooking(String start, String form) {
        cluster.executeScript(reader, start);
        cluster.executeStatement(other, OTHER_BOOKING);
        return cluster.executeScript(reader, form + "; COMMIT; SELECT @sold")
                .listKeys()
                .getFirst();
    }
}
