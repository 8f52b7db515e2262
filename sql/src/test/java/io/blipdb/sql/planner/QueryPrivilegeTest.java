package io.blipdb.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import org.junit.jupiter.api.Test;

class QueryPrivilegeTest extends SeatFixture {
    private static final int TABLE_ACCESS_DENIED = 1142;

    @Test
    void everyTableThatAQueryReadsNeedsTheSelectPrivilege() {
        TestConnection clerk = connectWithSelectOn("events");
        assertThat(clerk.getErrorNumber("SELECT * FROM events")).isZero();
        assertThat(clerk.getErrorNumber("SELECT COUNT(*) FROM events, seats")).isEqualTo(TABLE_ACCESS_DENIED);
        assertThat(clerk.getErrorNumber("SELECT EXISTS (SELECT * FROM seats)")).isEqualTo(TABLE_ACCESS_DENIED);
        assertThat(clerk.getErrorNumber("WITH events AS (TABLE seats) SELECT * FROM events"))
                .isEqualTo(TABLE_ACCESS_DENIED);
    }

    @Test
    void definerViewReadsWithThePrivilegesOfItsDefiner() {
        first.execute("CREATE VIEW seat_count AS SELECT COUNT(*) FROM seats");
        assertThat(connectWithSelectOn("seat_count").queryRow("SELECT * FROM seat_count"))
                .isEqualTo("200");
    }

    @Test
    void invokerViewReadsWithThePrivilegesOfItsUser() {
        first.execute("CREATE SQL SECURITY INVOKER VIEW seat_count AS SELECT COUNT(*) FROM seats");
        assertThat(connectWithSelectOn("seat_count").getErrorNumber("SELECT * FROM seat_count"))
                .isEqualTo(TABLE_ACCESS_DENIED);
    }

    @Test
    void explainOfAViewNeedsThePrivilegesToSeeItsDefinitionAndItsTables() {
        first.execute("CREATE VIEW seat_count AS SELECT COUNT(*) FROM seats");
        TestConnection clerk = connectWithSelectOn("seat_count");
        String explain = "EXPLAIN SELECT * FROM seat_count";
        assertThat(first.getErrorNumber(explain)).isZero();
        assertThat(clerk.getErrorNumber(explain)).isEqualTo(1345);

        first.execute("GRANT SHOW VIEW ON test.seat_count TO clerk");
        assertThat(clerk.getErrorNumber(explain)).isEqualTo(1345);

        first.execute("GRANT SELECT ON test.seats TO clerk");
        assertThat(clerk.getErrorNumber(explain)).isZero();
    }

    private TestConnection connectWithSelectOn(String table) {
        first.execute("CREATE USER clerk; GRANT SELECT ON test." + table + " TO clerk");
        return database.connect("clerk", "", "test");
    }
}
