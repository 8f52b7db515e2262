package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.storage.LinuxFiles;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreReadFailureTest {
    /** The applier polls the durable seqno at each tick, and its failure stops the node. */
    @Test
    void ioErrorOfAReaderIsReportedToTheWriter(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path storeDirectory = directory.resolve("volume/store");
        byte[] key = {1};
        try (var volume = new LoopVolume(directory.resolve("volume.img"), directory.resolve("volume"), 512L << 20);
                Store store = RocksStore.open(storeDirectory, new RocksSettings(32 << 20, 1))) {
            store.write(List.of(new Mutation.Put(key, new byte[] {2})));
            store.flush(new RecoveryPoint(1, new byte[100_000]));
            Operator.waitUntil("the flush is durable", () -> store.getDurableSeqno() == 1);
            try (Stream<Path> paths = Files.walk(storeDirectory)) {
                for (Path file : paths.filter(Files::isRegularFile).toList()) {
                    LinuxFiles.evictCachedPages(file);
                }
            }
            volume.failDevice();

            try (StoreSnapshot snapshot = store.createSnapshot()) {
                assertThatThrownBy(() -> snapshot.get(key, false)).hasMessageContaining("Input/output error");
            }

            assertThatThrownBy(store::getDurableSeqno)
                    .hasMessageContaining("Input/output error")
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            failure -> assertThat(failure.isCorruption()).isFalse());
        }
    }
}
