package io.blipdb.sql.executor.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.UpdateResult;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE with LIMIT from a table whose rows its own cascade can delete. */
class CascadingDeletionTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection connection = database.connect();

    @BeforeEach
    void createPosts() {
        connection.execute("""
                CREATE TABLE author (id INT PRIMARY KEY);
                CREATE TABLE post (id INT PRIMARY KEY, parent_id INT, quoted_id INT, author_id INT, score INT,
                    FOREIGN KEY (parent_id) REFERENCES post (id) ON DELETE CASCADE ON UPDATE CASCADE,
                    FOREIGN KEY (quoted_id) REFERENCES post (id) ON DELETE SET NULL,
                    FOREIGN KEY (author_id) REFERENCES author (id) ON DELETE SET NULL ON UPDATE CASCADE);
                CREATE TABLE tag (post_id INT, FOREIGN KEY (post_id) REFERENCES post (id) ON DELETE CASCADE);
                INSERT INTO author VALUES (1);
                INSERT INTO post VALUES (1, NULL, NULL, 1, 1), (2, 1, NULL, 1, 2), (3, NULL, 1, 1, 3),
                    (4, NULL, NULL, 1, 4), (5, NULL, NULL, 1, 5);
                INSERT INTO tag SELECT id FROM post""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TRUE                                                                | 2 | 4
            id IN (SELECT id FROM (SELECT id FROM node ORDER BY id LIMIT 2) few) | 1 | 3,4
            """)
    void limitOfADeletionDoesNotCountCascadedRows(String condition, long expectedCount, String expectedIds) {
        connection.execute(
                "CREATE TABLE node (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES node (id) ON DELETE CASCADE)");
        connection.execute("INSERT INTO node VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL)");

        UpdateResult deletion = connection
                .execute("DELETE FROM node WHERE " + condition + " ORDER BY id LIMIT 2")
                .update();

        assertThat(deletion.affectedRowCount()).isEqualTo(expectedCount);
        assertThat(connection.queryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM node"))
                .isEqualTo(expectedIds);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY score",
                "ORDER BY (SELECT id)",
                "WHERE author_id = 1 ORDER BY id",
                "WHERE parent_id IS NULL OR parent_id = 1 ORDER BY score",
                "WHERE id IN (SELECT post_id FROM tag) ORDER BY -score DESC"
            })
    void deletionReachesItsLimit(String selection) {
        UpdateResult deletion =
                connection.execute("DELETE FROM post " + selection + " LIMIT 3").update();

        assertThat(deletion.affectedRowCount()).isEqualTo(3);
        assertThat(connection.query("SELECT id FROM post")).containsExactly("5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ORDER BY id LIMIT 100      | 3
            ORDER BY id LIMIT 4        | 3
            ORDER BY id DESC LIMIT 2   | 1,2,3
            """)
    void deletionKeepsARowThatMatchesOnlyAfterItsCascade(String limit, String expectedIds) {
        connection.execute("DELETE FROM post WHERE quoted_id IS NULL " + limit);

        assertThat(connection.queryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM post"))
                .isEqualTo(expectedIds);
    }

    @Test
    void ignoredRowIsNotSelectedAgain() {
        connection.execute("""
                CREATE TABLE report (post_id INT, FOREIGN KEY (post_id) REFERENCES post (id));
                INSERT INTO report VALUES (3);
                DELETE IGNORE FROM post ORDER BY id LIMIT 3""");

        assertThat(connection.query("SELECT id FROM post ORDER BY id")).containsExactly("3", "5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE quoted_id IS NULL ORDER BY id",
                "ORDER BY quoted_id, id",
                "WHERE id IN (SELECT post_id + 1 FROM tag) OR id = 1 ORDER BY id",
                "WHERE (@count := @count + 1) < 9 ORDER BY id"
            })
    void deletionIsRefusedIfItsCascadeChangesWhichRowComesNext(String selection) {
        connection.execute("SET @count = 0; BEGIN");

        assertThat(connection.getErrorNumber("DELETE IGNORE FROM post " + selection + " LIMIT 2"))
                .isEqualTo(1235);
        assertThat(connection.queryRow("SELECT COUNT(*), SUM(quoted_id), (SELECT COUNT(*) FROM tag) FROM post"))
                .isEqualTo("5|1|5");
    }
}
