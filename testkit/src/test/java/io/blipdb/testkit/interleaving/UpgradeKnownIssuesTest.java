package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of a cluster whose upgrade from release 0.1.0 has not ended. */
@Timeout(300)
class UpgradeKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, FirstClusterVersion::new);

    private final SimulatedConnection first = cluster.openConnection(0);
    private final SimulatedConnection second = cluster.openConnection(1);

    @BeforeEach
    void createSchema() {
        cluster.executeScript(first, """
                CREATE DATABASE shop;
                CREATE TABLE shop.customer (name VARCHAR(20) PRIMARY KEY);
                INSERT INTO shop.customer VALUES ('O''Brien')""");
    }

    @Test
    @ExpectedFailure(issue = "row_locks_are_local_during_upgrade", message = "the second lock.*but was: 0")
    void rowLockExcludesOnOtherNodes() {
        cluster.executeScript(first, "BEGIN; SELECT * FROM shop.customer FOR UPDATE");

        assertThat(cluster.awaitResult(second.submitStatement("SELECT * FROM shop.customer FOR UPDATE NOWAIT"))
                        .errorNumber())
                .as("the second lock")
                .isEqualTo(Response.LOCK_NOT_AVAILABLE);
    }

    @Test
    @ExpectedFailure(issue = "unmigrated_table_equates_characters", message = "the names.*could not find.*O'Brien")
    void deleteKeepsARowWithAnotherApostrophe() {
        Response names = cluster.executeScript(
                first, "DELETE FROM shop.customer WHERE name = 'O’Brien'; SELECT * FROM shop.customer");

        assertThat(names.listKeys()).as("the names").contains("O'Brien");
    }
}
