package io.blipdb.server.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uploads, downloads and prunes, with damaged objects and with a fault or another client before each request. */
class BackupStorageTest {
    private interface Action {
        void run() throws IOException;
    }

    private static final ConcurrentSkipListMap<String, byte[]> OBJECTS = new ConcurrentSkipListMap<>();
    private static final BackupFixture CLIENT = new BackupFixture(OBJECTS);
    private static final BackupFixture OTHER_CLIENT = new BackupFixture(OBJECTS);
    private static final byte[] HEADER = OBJECTS.get(EncryptedObjects.HEADER_KEY);
    private static final Action CONNECTION_LOSS = () -> {
        CLIENT.listener = () -> {
            throw new IOException("connection lost");
        };
        CLIENT.listener.handleRequest();
    };

    @BeforeEach
    void deleteBackups() {
        CLIENT.listener = () -> {};
        OBJECTS.clear();
        OBJECTS.put(EncryptedObjects.HEADER_KEY, HEADER);
    }

    @Test
    void laterBackupUploadsOnlyNewContentWhateverItsFileName() throws Exception {
        String large = "a".repeat(HashedChunk.MAX_BYTES) + "tail";
        assertThat(CLIENT.createBackup(large, "", "first").uploadedBytes()).isEqualTo(large.length() + 5);
        assertThat(CLIENT.createBackup("first", large, "other").uploadedBytes()).isEqualTo(5);
        assertThat(CLIENT.createBackup("first", large, "other").uploadedBytes()).isZero();

        CLIENT.assertCompleteBackupsRestore();
        assertThat(OBJECTS.values())
                .noneMatch(content -> new String(content, ISO_8859_1).matches("(?s).*(first|\\.sst).*"));
    }

    @Test
    void damagedObjectIsRefusedAndNeitherReusedNorKeptInPlaceOfAnOlderBackup() throws Exception {
        List<UnaryOperator<byte[]>> damages = List.of(
                _ -> null,
                _ -> new byte[0],
                content -> Arrays.copyOf(content, content.length - 1),
                content -> Arrays.copyOf(content, content.length + 1),
                _ -> OBJECTS.ceilingEntry("chunks/").getValue(),
                content -> {
                    byte[] changed = content.clone();
                    changed[changed.length / 2] ^= 1;
                    return changed;
                });
        for (UnaryOperator<byte[]> damage : damages) {
            for (String keyFormat : List.of("chunks/%s/0", "backups/%s.manifest")) {
                deleteBackups();
                CLIENT.createBackup("old");
                String name = CLIENT.createBackup("new").name();
                String key = keyFormat.formatted(name);
                OBJECTS.compute(key, (_, content) -> damage.apply(content));
                Map<String, byte[]> damagedObjects = Map.copyOf(OBJECTS);

                assertThatThrownBy(() -> CLIENT.restoreBackup(name)).hasMessageContaining(key);
                assertThatThrownBy(
                                () -> BackupDownloader.verifyBackup(CLIENT.catalog, CLIENT.catalog.readManifest(name)))
                        .hasMessageContaining(key);
                assertThatThrownBy(() -> CLIENT.pruneBackups(1)).hasMessageContaining("nothing was pruned");
                assertThat(OBJECTS).isEqualTo(damagedObjects);

                assertThat(CLIENT.createBackup("new").uploadedBytes()).isEqualTo(3);
                assertThat(CLIENT.pruneBackups(1).deletedBackupCount()).isEqualTo(2);
                CLIENT.assertCompleteBackupsRestore();
            }
        }
    }

    @Test
    void backupOfAnotherClusterIsRefusedWithoutAWrite() throws Exception {
        CLIENT.createBackupOfCluster(1, "old");
        String name = CLIENT.createBackupOfCluster(1, "new").name();
        Map<String, byte[]> expectedObjects = Map.copyOf(OBJECTS);

        assertThatThrownBy(() -> CLIENT.createBackupOfCluster(2, "other")).hasMessageContaining("another cluster");
        assertThat(OBJECTS).isEqualTo(expectedObjects);

        OBJECTS.put("backups/" + name + ".manifest", new byte[0]);
        assertThatThrownBy(() -> CLIENT.createBackupOfCluster(2, "other")).hasMessageContaining("another cluster");
    }

    @Test
    void pruningKeepsTheBackupsOfBothClustersThatStartedInAnEmptyPrefixTogether() throws Exception {
        CLIENT.createBackupOfCluster(1, "first cluster");
        Map<String, byte[]> concurrentObjects = Map.copyOf(OBJECTS);
        deleteBackups();
        CLIENT.createBackupOfCluster(2, "second cluster");
        OBJECTS.putAll(concurrentObjects);

        assertThat(CLIENT.pruneBackups(1).deletedBackupCount()).isZero();
        assertThat(CLIENT.listCompleteNames()).hasSize(2);
        CLIENT.assertCompleteBackupsRestore();
        assertThatThrownBy(() -> CLIENT.catalog.selectBackup(null)).hasMessageContaining("several clusters");
    }

    @Test
    void interruptedBackupOfAnotherClusterDoesNotClaimThePrefix() throws Exception {
        String name = CLIENT.createBackupOfCluster(1, "first").name();
        Manifest own = CLIENT.catalog.readManifest(name);
        CLIENT.catalog.writeManifest(
                BackupCatalog.generateName(CLIENT.catalog.listNames()),
                new Manifest(new BackupPosition(2, 9, 1, null), 9, own.startTime(), Map.of()));

        assertThat(CLIENT.catalog.findOldestPosition()).isEqualTo(own.position());
        assertThat(CLIENT.createBackupOfCluster(1, "second").name()).isEqualTo(CLIENT.catalog.selectBackup(null));
    }

    @Test
    void onlyOneOfTwoClustersCompletesAFirstBackupWhereverTheOtherStarts() throws Exception {
        var requestCount = new AtomicInteger();
        for (int index = 0; index <= requestCount.get(); index++) {
            deleteBackups();
            int pauseIndex = index;
            requestCount.set(0);
            CLIENT.listener = () -> {
                if (requestCount.getAndIncrement() == pauseIndex) {
                    var _ = catchThrowable(() -> OTHER_CLIENT.createBackupOfCluster(2, "second cluster"));
                }
            };

            var _ = catchThrowable(() -> CLIENT.createBackupOfCluster(1, "first cluster"));

            assertThat(OTHER_CLIENT.catalog.listNames()).as("request %d", index).hasSize(1);
            OTHER_CLIENT.assertCompleteBackupsRestore();
        }
        assertThat(requestCount).hasValueGreaterThan(8);
    }

    @Test
    void pruningKeepsABackupWithLaterDataThanThoseThatWereStartedAfterIt() throws Exception {
        String laterData = CLIENT.createBackupAtSeqno(1, 309, "later data").name();
        String earlierData = CLIENT.createBackupAtSeqno(1, 308, "earlier data").name();

        CLIENT.pruneBackups(1);
        assertThat(CLIENT.listCompleteNames()).containsExactly(laterData, earlierData);

        String newest = CLIENT.createBackupAtSeqno(1, 309, "later data").name();
        CLIENT.pruneBackups(1);
        assertThat(CLIENT.listCompleteNames()).containsExactly(newest);
        CLIENT.assertCompleteBackupsRestore();
    }

    @Test
    void missingCompletionDoesNotSelectAnOlderBackup() throws Exception {
        CLIENT.createBackup("old");
        OBJECTS.remove("backups/" + CLIENT.createBackup("new").name() + ".complete");

        assertThatThrownBy(() -> CLIENT.catalog.selectBackup(null)).hasMessageContaining("running or was interrupted");
    }

    @Test
    void wrongPassphraseOrMissingHeaderIsRefusedWithoutAWrite() throws Exception {
        CLIENT.createBackup("rows");
        ObjectStore store = CLIENT.catalog.getStore();

        assertThatThrownBy(() -> EncryptedObjects.openOrInitialize(store, "wrong"))
                .hasMessageContaining("passphrase is wrong");
        assertThat(OBJECTS.remove(EncryptedObjects.HEADER_KEY)).isSameAs(HEADER);
        assertThatThrownBy(() -> EncryptedObjects.openOrInitialize(store, BackupFixture.PASSPHRASE))
                .hasMessageContaining("is missing");
        assertThat(OBJECTS).hasSize(3);
        assertThatThrownBy(() -> CLIENT.createBackup("rows")).hasMessageContaining("deleted or replaced");
    }

    @Test
    void interruptedUploadResumesAndIsPrunedAfterTheTimeout() throws Exception {
        CLIENT.listener = () -> {
            if (OBJECTS.lastKey().startsWith("chunks/")) {
                CONNECTION_LOSS.run();
            }
        };
        assertThatThrownBy(() -> CLIENT.createBackup("uploaded")).hasMessage("connection lost");
        assertThat(OTHER_CLIENT.listCompleteNames()).isEmpty();
        assertThat(OTHER_CLIENT.createBackup("uploaded", "new").uploadedBytes()).isEqualTo(3);
        OTHER_CLIENT.createBackup("last");
        OBJECTS.put("chunks/not-of-a-backup", new byte[1]);

        assertThat(OTHER_CLIENT.pruneBackups(1).deletedBackupCount()).isEqualTo(1);
        assertThat(OTHER_CLIENT.catalog.listNames()).hasSize(2);
        BackupPruner.pruneBackups(
                OTHER_CLIENT.catalog,
                1,
                BackupFixture.START_TIME.plus(BackupPruner.UPLOAD_TIMEOUT).plusSeconds(1));

        assertThat(OBJECTS).hasSize(5).containsKey("chunks/not-of-a-backup");
        OTHER_CLIENT.assertCompleteBackupsRestore();
    }

    @Test
    void backupSucceedsWhereverAnotherClientReplacesAndPrunesItsParent() throws Exception {
        runWithPauseAtEachRequest(() -> CLIENT.createBackup("shared", "second", "new"), false, () -> {
            OTHER_CLIENT.createBackup("unrelated");
            OTHER_CLIENT.pruneBackups(1);
        });
    }

    @Test
    void pruningMayPauseAnywhereWhileAnotherClientReusesChunksAndPrunes() throws Exception {
        runWithPauseAtEachRequest(
                () -> CLIENT.pruneBackups(1), false, () -> OTHER_CLIENT.createBackup("first", "second"));
        runWithPauseAtEachRequest(() -> CLIENT.pruneBackups(1), true, () -> {
            OTHER_CLIENT.createBackup("shared", "first", "second");
            OTHER_CLIENT.pruneBackups(1);
        });
    }

    @Test
    void pruningMayStopAnywhere() throws Exception {
        runWithPauseAtEachRequest(() -> CLIENT.pruneBackups(1), true, CONNECTION_LOSS);
    }

    @Test
    void pruningNeverKeepsZeroBackups() {
        assertThatThrownBy(() -> CLIENT.pruneBackups(0)).hasMessageContaining("--keep must be at least 1");
    }

    /** Starts from two backups each time, and runs {@code duringPause} before one request of {@code action}. */
    private void runWithPauseAtEachRequest(Action action, boolean mayFail, Action duringPause) throws IOException {
        var requestCount = new AtomicInteger(1);
        for (int index = 0; index < requestCount.get(); index++) {
            deleteBackups();
            CLIENT.createBackup("shared", "first");
            CLIENT.createBackup("shared", "second");
            int pauseIndex = index;
            requestCount.set(0);
            CLIENT.listener = () -> {
                if (requestCount.getAndIncrement() == pauseIndex) {
                    duringPause.run();
                }
            };

            Throwable failure = catchThrowable(action::run);

            assertThat(failure)
                    .as("request %d", index)
                    .matches(cause -> cause == null || (mayFail && cause instanceof IOException));
            OTHER_CLIENT.assertCompleteBackupsRestore();
            // A failed run makes fewer requests than a complete one.
            if (failure != null) {
                requestCount.set(index + 2);
            }
        }
        assertThat(requestCount).hasValueGreaterThan(15);
    }
}
