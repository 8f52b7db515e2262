package io.blipdb.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.blipdb.server.backup.MemoryObjectStore.RequestListener;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A client of backups in memory. It derives its key once, since that is slow. */
final class BackupFixture {
    static final Instant START_TIME = Instant.parse("2027-01-08T14:05:00Z");
    static final String PASSPHRASE = "correct passphrase";

    /** The file contents of each backup that any client has reported as written. */
    private static final Map<String, List<String>> CONTENTS_BY_NAME = new ConcurrentHashMap<>();

    final BackupCatalog catalog;
    volatile RequestListener listener = () -> {};

    BackupFixture(ConcurrentSkipListMap<String, byte[]> objects) {
        var store = new MemoryObjectStore(objects, () -> listener.handleRequest());
        catalog = new BackupCatalog(
                Directories.executeUnchecked(() -> EncryptedObjects.openOrInitialize(store, PASSPHRASE)));
    }

    /** Backs up one file for each of {@code contents}, named by its index. */
    BackupUploader.Result createBackup(String... contents) throws IOException {
        return createBackupOfCluster(1, contents);
    }

    BackupUploader.Result createBackupOfCluster(long clusterId, String... contents) throws IOException {
        return createBackupAtSeqno(clusterId, 1, contents);
    }

    BackupUploader.Result createBackupAtSeqno(long clusterId, long seqno, String... contents) throws IOException {
        try (FileSystem fileSystem = createFileSystem()) {
            Path directory = Files.createDirectory(fileSystem.getPath("/backup"));
            for (int index = 0; index < contents.length; index++) {
                Files.writeString(directory.resolve(index + ".sst"), contents[index]);
            }
            try (BackupFiles files = BackupFiles.openFiles(directory)) {
                BackupUploader.Result result = BackupUploader.uploadBackup(
                        catalog, files, new BackupPosition(clusterId, seqno, 1, null), seqno, START_TIME, false);
                CONTENTS_BY_NAME.put(result.name(), List.of(contents));
                return result;
            }
        }
    }

    BackupPruner.Result pruneBackups(int keepCount) throws IOException {
        return BackupPruner.pruneBackups(catalog, keepCount, START_TIME);
    }

    List<String> restoreBackup(String name) throws IOException {
        try (FileSystem fileSystem = createFileSystem()) {
            Path directory = Files.createDirectory(fileSystem.getPath("/backup"));
            BackupDownloader.downloadBackup(catalog, catalog.readManifest(catalog.selectBackup(name)), directory);
            return Directories.listEntries(directory).stream()
                    .map(file -> Directories.executeUnchecked(() -> Files.readString(file)))
                    .toList();
        }
    }

    List<String> listCompleteNames() throws IOException {
        return catalog.listNames().entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    void assertCompleteBackupsRestore() throws IOException {
        assertThat(listCompleteNames()).isNotEmpty();
        for (String name : listCompleteNames()) {
            assertThat(restoreBackup(name)).isEqualTo(CONTENTS_BY_NAME.get(name));
        }
    }

    private static FileSystem createFileSystem() {
        return Jimfs.newFileSystem(Configuration.unix());
    }
}
