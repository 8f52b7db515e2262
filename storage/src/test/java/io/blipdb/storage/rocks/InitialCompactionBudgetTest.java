package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.storage.RecoveryPoint;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class InitialCompactionBudgetTest {
    private static final RocksSettings SETTINGS = new RocksSettings(16 << 20, 1);

    @TempDir
    Path directory;

    @Test
    void reopenedStoreLimitsCompactionBeforeItsFirstFlush() throws InterruptedException {
        try (RocksStore store = RocksStore.open(directory, SETTINGS)) {
            assertThat(store.getCompactionBytesPerSecond()).isEqualTo(BackgroundBudget.UNLIMITED.bytesPerSecond());
            store.flush(new RecoveryPoint(1, new byte[1]));
            while (store.getDurableSeqno() < 1) {
                Thread.sleep(10);
            }
        }

        try (RocksStore store = RocksStore.open(directory, SETTINGS)) {
            assertThat(store.getCompactionBytesPerSecond())
                    .isLessThanOrEqualTo(BackgroundBudget.of(0, 1, 0).bytesPerSecond());
        }
    }
}
