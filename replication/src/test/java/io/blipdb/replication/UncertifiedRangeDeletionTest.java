package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void deletionStopsASnapshotAdvanceWhileAMemberHasAnUnknownOrEarlierVersion(int version) {
        cluster.getNode(1).getGroup().setSupportedVersions(new VersionRange(version, version));
        Transaction reader = cluster.beginTransaction(1, IsolationLevel.REPEATABLE_READ);
        cluster.executeStatement(reader, transaction -> readValue(transaction, 1));
        cluster.commitOn(0, UncertifiedRangeDeletionTest::deleteTable);
        cluster.commitOn(1, transaction -> writeRow(transaction, 2, 5));

        var advancingWrite = cluster.startStatement(reader, transaction -> writeRow(transaction, 2, 6));

        assertThat(cluster.awaitFailure(advancingWrite)).isEqualTo(Reason.CONFLICT);
    }

    private static void deleteTable(Transaction transaction) {
        transaction.deleteRangeUncertified(Keys.getKeyspaceStart(TABLE), Keys.getKeyspaceEnd(TABLE));
    }
}
