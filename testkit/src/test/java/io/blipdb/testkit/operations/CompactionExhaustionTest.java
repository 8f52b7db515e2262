package io.blipdb.testkit.operations;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static io.blipdb.testkit.operations.Operator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program fills the volume, and a compaction exhausts it before the store has measured its volume. */
class CompactionExhaustionTest {
    /** The first flush goes to the last level, and 16 more start a compaction. */
    private static final int FLUSH_COUNT = 17;

    private static final RocksSettings SETTINGS = new RocksSettings(256 << 20, 1);

    private volatile boolean isMeasurementDelayed;

    @Test
    void storeFlushesAndCompactsAgainOnceThereIsSpace(@TempDir Path directory) throws Exception {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path volume = directory.resolve("volume");
        Path storeDirectory = volume.resolve("store");
        try (var _ = new LoopVolume(directory.resolve("volume.img"), volume)) {
            try (RocksStore store = RocksStore.open(storeDirectory, SETTINGS, _ -> delayMeasurement())) {
                for (int seqno = 1; seqno < FLUSH_COUNT; seqno++) {
                    flushRows(store, seqno, () -> true);
                }
                failCompaction(store, volume, storeDirectory);

                flushRows(store, FLUSH_COUNT + 1, () -> true);

                waitUntil("the flush is durable", () -> store.getDurableSeqno() == FLUSH_COUNT + 1);
                waitUntil(
                        "the compaction is repeated",
                        () -> listFiles(storeDirectory, ".sst").size() < FLUSH_COUNT / 2 + 1);
            }
            assertThat(RocksStore.verifyStore(storeDirectory).seqno()).isEqualTo(FLUSH_COUNT + 1);
        }
    }

    private void failCompaction(RocksStore store, Path volume, Path storeDirectory) throws Exception {
        Path filler = volume.resolve("filler");
        Path infoLog = listFiles(storeDirectory, "LOG").getFirst();
        // The flush fits in these blocks, and the compaction does not.
        Path reserve = Files.write(volume.resolve("reserve"), new byte[32 << 20]);
        try {
            flushRows(store, FLUSH_COUNT, () -> {
                if (!isMeasurementDelayed) {
                    isMeasurementDelayed = true;
                    assertThatThrownBy(() -> runCommand("fallocate", "--length", "65G", filler))
                            .hasMessageContaining("No space");
                    Directories.deleteRecursively(reserve);
                    Directories.syncPath(volume);
                }
                return true;
            });
            waitUntil("the compaction fails", () -> Files.readString(infoLog).contains("Accumulated background error"));
            Files.delete(filler);
        } finally {
            isMeasurementDelayed = false;
        }
    }

    private void delayMeasurement() {
        while (isMeasurementDelayed) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    /** Writes 4 MiB of new keys across the whole key range. */
    private static void flushRows(RocksStore store, int seqno, BooleanSupplier pacer) {
        var random = new Random(seqno);
        List<Mutation> rows = IntStream.range(0, 256)
                .<Mutation>mapToObj(index -> {
                    byte[] value = new byte[16 << 10];
                    random.nextBytes(value);
                    return new Mutation.Put(Longs.toByteArray((1L << 32) + 100L * index + seqno), value);
                })
                .toList();
        store.flushSortedBatches(List.of(rows), new RecoveryPoint(seqno, new byte[0]), pacer);
    }

    /** Reads only names, because a compaction may delete a file before its attributes are read. */
    private static List<Path> listFiles(Path directory, String suffix) {
        return Directories.listEntries(directory).stream()
                .filter(entry -> entry.getFileName().toString().startsWith("generation-"))
                .flatMap(generation -> Directories.listEntries(generation).stream())
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }
}
