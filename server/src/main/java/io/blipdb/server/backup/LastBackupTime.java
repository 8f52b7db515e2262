package io.blipdb.server.backup;

import io.blipdb.storage.DurableFiles;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;

/** When a backup of this node last succeeded: the modification time of a file, so that it survives restarts. */
public record LastBackupTime(Path dataDirectory) {
    private static final String FILE_NAME = "last-backup";

    public void recordSuccess() throws IOException {
        DurableFiles.writePrivateFile(dataDirectory.resolve(FILE_NAME), Instant.now() + "\n");
    }

    public void registerMetric(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("blipdb_last_backup_timestamp_seconds")
                .help("When `backup create` last succeeded for this node, or 0.")
                .callback(callback -> callback.call((double) readEpochSeconds()))
                .register(registry);
    }

    private long readEpochSeconds() {
        return Instant.ofEpochMilli(dataDirectory.resolve(FILE_NAME).toFile().lastModified())
                .getEpochSecond();
    }
}
