package io.blipdb.server.command;

import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.backup.BackupCatalog;
import io.blipdb.server.backup.BackupDownloader;
import io.blipdb.server.backup.BackupFiles;
import io.blipdb.server.backup.BackupPosition;
import io.blipdb.server.backup.BackupPruner;
import io.blipdb.server.backup.BackupUploader;
import io.blipdb.server.backup.DamagedObjectException;
import io.blipdb.server.backup.Manifest;
import io.blipdb.server.backup.TransferDirectory;
import io.blipdb.server.node.OfflineRecovery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The steps and the output of {@link BackupCommand} for the backups under one S3 prefix. */
record S3Backups(BackupCatalog catalog) {
    void createBackup(ControlClient node, Path dataDirectory, boolean isFull) throws IOException {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        try (var transfer = new TransferDirectory(dataDirectory)) {
            long seqno = node.createBackup(transfer.getBackupPath());
            BackupPosition position =
                    OfflineRecovery.readBackupHistory(transfer.getBackupPath()).position();
            try (BackupFiles files = BackupFiles.openFiles(transfer.getBackupPath())) {
                // From here on, the kernel frees the files' space however this process ends.
                transfer.deleteBackups();
                BackupUploader.Result result =
                        BackupUploader.uploadBackup(catalog, files, position, seqno, startTime, isFull);
                System.out.printf(
                        "Wrote the backup %s at seqno %d. Uploaded %d of its %d bytes.%n",
                        result.name(), seqno, result.uploadedBytes(), result.sizeBytes());
            }
        }
    }

    void verifyBackup(@Nullable String requestedName) throws IOException {
        String name = catalog.selectBackup(requestedName);
        Manifest manifest = catalog.readManifest(name);
        BackupDownloader.verifyBackup(catalog, manifest);
        System.out.printf("The backup %s at seqno %d is intact.%n", name, manifest.seqno());
    }

    void listBackups() throws IOException {
        var table = new TextTable("NAME", "STATE", "STARTED", "SEQNO", "BYTES", "CLUSTER");
        for (Map.Entry<String, Boolean> entry : catalog.listNames().entrySet()) {
            try {
                Manifest manifest = catalog.readManifest(entry.getKey());
                String state = entry.getValue() ? "complete" : "incomplete";
                table.addRow(
                        entry.getKey(),
                        state,
                        manifest.startTime(),
                        manifest.seqno(),
                        manifest.computeSizeBytes(),
                        HexFormat.of().toHexDigits(manifest.position().clusterId()));
            } catch (DamagedObjectException _) {
                table.addRow(entry.getKey(), "damaged", "", "", "", "");
            }
        }
        table.printRows();
    }

    void pruneBackups(int keepCount) throws IOException {
        BackupPruner.Result result = BackupPruner.pruneBackups(catalog, keepCount, Instant.now());
        System.out.printf("Deleted %d backups and %d bytes.%n", result.deletedBackupCount(), result.deletedBytes());
    }
}
