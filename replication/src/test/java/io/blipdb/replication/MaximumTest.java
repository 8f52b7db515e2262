package io.blipdb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.testing.ClusterFixture;
import org.junit.jupiter.api.Test;

class MaximumTest extends ClusterFixture {
    private static final byte[] KEY = Keys.getSuccessor(Keys.getKeyspaceStart(Keys.MAXIMUM_KEYSPACE_ID));

    @Test
    void readIncludesCommitsAfterTheSnapshotAndNoCommitLowersTheValue() {
        Transaction older = executeOn(0, transaction -> transaction.raiseMaximum(KEY, 5));
        assertCommits(executeOn(1, transaction -> transaction.raiseMaximum(KEY, 9)));

        assertThat(older.getMaximum(KEY)).isEqualTo(9);
        assertCommits(older);
        assertThat(executeOn(2, _ -> {}).getMaximum(KEY)).isEqualTo(9);
    }

    @Test
    void readIncludesLaterCommitsAfterAnUnrelatedCatalogChange() {
        Transaction older = executeOn(0, _ -> {});
        assertCommits(executeOn(1, transaction -> {
            transaction.put(Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID), new byte[1], ColumnMask.ALL);
            transaction.raiseMaximum(KEY, 9);
        }));

        assertThat(older.getMaximum(KEY)).isEqualTo(9);
    }

    @Test
    void deletionWithACatalogChangeIsInvisibleToAnOlderSnapshot() {
        assertCommits(executeOn(0, transaction -> transaction.raiseMaximum(KEY, 5)));
        Transaction older = executeOn(0, _ -> {});
        assertCommits(executeOn(1, transaction -> {
            transaction.put(
                    Keys.getSuccessor(Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID)), new byte[1], ColumnMask.ALL);
            transaction.delete(KEY);
        }));

        assertThat(older.getMaximum(KEY)).isEqualTo(5);
        assertThat(executeOn(0, _ -> {}).getMaximum(KEY)).isZero();
    }
}
