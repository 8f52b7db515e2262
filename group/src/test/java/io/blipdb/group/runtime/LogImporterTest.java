package io.blipdb.group.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.testing.MemoryLog;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogImporterTest {
    @Test
    void entryOfAnEarlierEpochThanTheBackupIsRefused() {
        var importer = new LogImporter(new MemoryLog(Runnable::run), 128, Runnable::run, new CompletableFuture<>());

        assertThatThrownBy(() -> importer.appendEntry(new LogEntry(8, 64, Payloads.createEpochStart())))
                .hasMessageContaining("seqno 8 belongs to another history");
    }
}
