package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupsTest {
    private static final RocksSettings SETTINGS = new RocksSettings(32 << 20, 2);
    private static final int FLUSH_COUNT = 3;
    private static final int DAMAGES_PER_FILE = 40;

    @TempDir
    Path directory;

    private Path backup;

    @BeforeEach
    void createCheckpoint() {
        backup = directory.resolve("backup");
        try (Store store = RocksStore.open(directory.resolve("original"), SETTINGS)) {
            for (int seqno = 1; seqno <= FLUSH_COUNT; seqno++) {
                store.write(List.of(new Mutation.Put(Ints.toByteArray(seqno), Ints.toByteArray(seqno))));
                store.flush(new RecoveryPoint(seqno, new byte[10]));
                while (store.getDurableSeqno() < seqno) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                }
            }
            assertThat(store.createCheckpoint(backup).seqno()).isEqualTo(FLUSH_COUNT);
        }
    }

    /** A backup without a manifest is what releases 0.1.0 and 0.2.0 wrote. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void truncatedChangedOrMissingFileIsRefusedOrHarmless(boolean hasManifest) throws IOException {
        if (hasManifest) {
            Backups.sealBackup(backup);
        }
        var random = new Random(1);
        for (Path file : Directories.listEntries(backup)) {
            byte[] original = Files.readAllBytes(file);
            boolean mustRefuse = hasManifest && !file.endsWith(BackupManifest.FILE_NAME);
            for (int index = 0; index < DAMAGES_PER_FILE; index++) {
                int offset = index == 0 ? original.length - 1 : random.nextInt(original.length);
                Files.write(file, Arrays.copyOf(original, offset));
                assertRefusedOrComplete(file + " truncated to " + offset, mustRefuse);
                byte[] changed = original.clone();
                changed[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                Files.write(file, changed);
                assertRefusedOrComplete(file + " changed at " + offset, mustRefuse);
            }
            Files.delete(file);
            assertRefusedOrComplete(file + " missing", mustRefuse);
            Files.write(file, original);
        }
        assertThat(tryRestore("the intact backup")).isTrue();
    }

    @Test
    void filesThatTheManifestDoesNotListAreIgnored() throws IOException {
        Backups.sealBackup(backup);
        Files.writeString(backup.resolve("000001.sst"), "left by an earlier copy");
        Files.createDirectory(backup.resolve("lost+found"));

        assertThat(tryRestore("a backup beside other files")).isTrue();
    }

    @Test
    void checkpointOfADamagedStoreDoesNotBecomeABackup() throws IOException {
        Path oldestTable = Directories.listEntries(backup).getFirst();
        byte[] contents = Files.readAllBytes(oldestTable);
        contents[0] ^= 1;
        Files.write(oldestTable, contents);

        assertThatThrownBy(() -> Backups.sealBackup(backup)).hasMessageContaining("is corrupt");
        assertThat(backup).doesNotExist();
    }

    private void assertRefusedOrComplete(String damage, boolean mustRefuse) {
        assertThat(tryRestore(damage) && mustRefuse).as("restored %s", damage).isFalse();
    }

    /** Returns false for a refusal, and otherwise asserts that the restored store has all data. */
    private boolean tryRestore(String description) {
        Path target = directory.resolve("restored");
        try {
            RocksStore.restoreCheckpoint(backup, target);
        } catch (IllegalArgumentException refusal) {
            assertThat(target).as(description).doesNotExist();
            return false;
        }
        try (Store store = RocksStore.open(target, SETTINGS);
                StoreSnapshot snapshot = store.createSnapshot()) {
            assertThat(store.readRecoveryPoint().seqno()).as(description).isEqualTo(FLUSH_COUNT);
            for (int seqno = 1; seqno <= FLUSH_COUNT; seqno++) {
                assertThat(snapshot.get(Ints.toByteArray(seqno), false))
                        .as(description)
                        .isEqualTo(Ints.toByteArray(seqno));
            }
        }
        Directories.deleteRecursively(target);
        return true;
    }
}
