package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.testing.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UncertifiedRangeDeletionTest extends ClusterFixture {
    @BeforeEach
    void insertRow() {
        insertRows(1);
    }

    @Test
    void deletionCommitsAfterAConcurrentWriteOfItsRange() {
        Transaction deletion = cluster.beginTransaction(0, IsolationLevel.SERIALIZABLE);
        cluster.executeStatement(deletion, UncertifiedRangeDeletionTest::deleteTable);
        cluster.commitOn(1, transaction -> writeRow(transaction, 1, 5));
        assertCommits(deletion);
        assertThat(cluster.readValue(1, 1)).isNull();
    }

    private static void deleteTable(Transaction transaction) {
        transaction.deleteRangeUncertified(Keys.getKeyspaceStart(TABLE), Keys.getKeyspaceEnd(TABLE));
    }
}
