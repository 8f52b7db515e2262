package io.blipdb.replication.node;

import static io.blipdb.replication.testing.Rows.OTHER_TABLE;
import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.listIds;
import static io.blipdb.replication.testing.Rows.readValue;
import static io.blipdb.replication.testing.Rows.scanRows;
import static io.blipdb.replication.testing.Rows.writeRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException.Reason;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.verification.ChecksumReport;
import io.blipdb.storage.Store;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a replica with its real threads on RocksDB. */
class ReplicaTest {
    @TempDir
    Path directory;

    @Test
    void concurrentIncrementsSurviveARestart() {
        try (Replica replica = startReplica("store");
                ExecutorService clients = Executors.newFixedThreadPool(8)) {
            IntStream.range(0, 2000)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> incrementCounter(replica), clients))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        try (Replica replica = startReplica("store")) {
            assertThat(incrementCounter(replica)).isEqualTo(2001);
        }
    }

    @Test
    void restoredBackupHasTheChecksumOfItsSeqno() {
        Path backup = directory.resolve("backup");
        ChecksumReport original;
        try (Replica replica = startReplica("store")) {
            incrementCounter(replica);
            original = replica.verifyChecksums();
            assertThat(replica.createBackup(backup)).isEqualTo(original.seqno());
            incrementCounter(replica);
            assertThat(replica.verifyChecksums().checksumsByMemberId()).isNotEqualTo(original.checksumsByMemberId());
        }

        RocksStore.restoreCheckpoint(backup, directory.resolve("restored"));

        try (Replica replica = startReplica("restored")) {
            assertThat(replica.verifyChecksums().checksumsByMemberId()).isEqualTo(original.checksumsByMemberId());
        }
    }

    @Test
    void transactionOf128MebibytesCommitsAndOneOf300IsRefused() {
        try (Replica replica = startReplica("store")) {
            TransactionManager manager = replica.getTransactionManager();
            manager.executeBlocking(transaction -> insertMebibytes(transaction, TABLE, 128));

            List<Integer> ids = manager.executeBlocking(reader -> listIds(scanRows(reader, 0, 1000, LockMode.PLAIN)));
            assertThat(ids).hasSize(128);
            assertThatThrownBy(() ->
                            manager.executeBlocking(transaction -> insertMebibytes(transaction, OTHER_TABLE, 300)))
                    .hasMessage("The transaction writes more than the limit of 256 MiB");
        }
    }

    @Test
    void closedReplicaRefusesTransactions() {
        Replica replica = startReplica("store");
        replica.close();

        assertThatThrownBy(() -> incrementCounter(replica)).hasFieldOrPropertyWithValue("reason", Reason.NOT_PRIMARY);
    }

    private Replica startReplica(String storeName) {
        Store store = new BufferedStore(
                RocksStore.open(directory.resolve(storeName), new RocksSettings(64 << 20, 4)), 32 << 20);
        var options =
                new ReplicaOptions(directory.resolve("transfer"), ReplicaOptions.DEFAULT_TRANSFER_BYTES_PER_SECOND);
        return Replica.start(store, new LoopbackGroup(), new Rows(), options, Throwable::printStackTrace);
    }

    private static boolean insertMebibytes(Transaction transaction, int keyspaceId, int rowCount) {
        byte[] row = new byte[1 << 20];
        return IntStream.range(0, rowCount).allMatch(id -> transaction.insert(createKey(keyspaceId, id), row));
    }

    @CanIgnoreReturnValue
    private static long incrementCounter(Replica replica) {
        return replica.getTransactionManager().executeBlocking(transaction -> {
            long value = Objects.requireNonNullElse(readValue(transaction, 1), 0L) + 1;
            writeRow(transaction, 1, value);
            return value;
        });
    }
}
