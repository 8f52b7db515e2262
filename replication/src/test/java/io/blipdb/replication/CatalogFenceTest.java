package io.blipdb.replication;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.testing.ClusterFixture;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A catalog key that is written unchanged fails the transactions that use it, however old they are. */
class CatalogFenceTest extends ClusterFixture {
    private static final byte[] KEY = createKey(Keys.CATALOG_KEYSPACE_ID, 1);
    private static final byte[] OTHER_KEY = createKey(Keys.CATALOG_KEYSPACE_ID, 2);

    @BeforeEach
    void writeKeys() {
        cluster.commitOn(0, editor -> writeKey(editor, KEY));
        cluster.commitOn(0, editor -> writeKey(editor, OTHER_KEY));
    }

    @Test
    void writerFromBeforeTheWindowFailsOnlyAtItsOwnFence() {
        Transaction fenced = beginWriter(1, KEY);
        Transaction unaffected = beginWriter(2, OTHER_KEY);

        cluster.commitOn(0, editor -> writeKey(editor, KEY));
        cluster.overflowWindow(0);

        assertConflicts(fenced);
        assertCommits(unaffected);
    }

    @Test
    void manyWritesOfOtherKeysNeitherFailAnOldWriterNorHideItsFence() {
        Transaction fenced = beginWriter(1, KEY);
        Transaction unaffected = beginWriter(2, OTHER_KEY);

        cluster.commitOn(0, editor -> writeKey(editor, KEY));
        for (int round = 1; round <= 500; round++) {
            int firstId = round * 10;
            cluster.commitOn(0, editor -> {
                for (int id = firstId; id < firstId + 10; id++) {
                    writeKey(editor, createKey(Keys.CATALOG_KEYSPACE_ID, id));
                }
            });
        }
        cluster.overflowWindow(0);

        assertThat(cluster.awaitFailure(fenced.commit())).isEqualTo(TransactionException.Reason.CONFLICT);
        assertCommits(unaffected);
    }

    @Test
    void editThatIsDelayedBeyondTheWindowFailsAfterAnother() {
        Transaction delayed = executeOn(1, editor -> writeKey(editor, KEY));
        cluster.getNode(1).getGroup().setConnected(false);
        CompletableFuture<Void> commit = delayed.commit();

        cluster.commitOn(0, editor -> writeKey(editor, KEY));
        cluster.overflowWindow(0);
        cluster.getNode(1).getGroup().setConnected(true);

        assertThat(cluster.awaitFailure(commit)).isEqualTo(Reason.CONFLICT);
    }

    private Transaction beginWriter(int rowId, byte[] descriptorKey) {
        return executeOn(1, writer -> {
            writer.requireUnchanged(descriptorKey);
            writeRow(writer, rowId, 0);
        });
    }

    private static void writeKey(Transaction editor, byte[] key) {
        editor.put(key, createRow(7), ColumnMask.ALL);
    }
}
