package io.blipdb.sql.planner;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Two sessions on 10 events with 20 free seats each. Event {@code n} has the seats {@code 20n} to {@code 20n + 19}. */
abstract class SeatFixture {
    final TestDatabase database = new TestDatabase();
    final TestConnection first = database.connect();
    final TestConnection second = database.connect();

    @BeforeEach
    void createTables() {
        first.execute("""
                CREATE TABLE events (id INT PRIMARY KEY, name VARCHAR(20));
                CREATE TABLE seats (id INT PRIMARY KEY, event_id INT NOT NULL, status ENUM('free', 'sold') NOT NULL,
                    code INT, price INT, KEY by_status (event_id, status), UNIQUE KEY by_code (code));
                CREATE TABLE audit (id INT PRIMARY KEY);
                INSERT INTO seats WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 199)
                    SELECT i, i DIV 20, 'free', 1000 + i, 500 - i FROM n;
                INSERT INTO events SELECT DISTINCT event_id, 'name' FROM seats
                """);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }
}
