package io.blipdb.replication.certification;

import static io.blipdb.replication.testing.Rows.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LockHistoryTest {
    private static final byte[] LONG_KEY = Arrays.copyOf(createKey(1), 100_000);

    @Test
    void recordOfALongKeyIsBoundedAndStillConflicts() {
        byte[] recordKey = recordLock(VersionRange.VERSION_6);

        assertThat(recordKey.length).isLessThan(33 << 10);
        for (byte[] end : Arrays.asList(null, Keys.getSuccessor(LONG_KEY), createKey(2))) {
            var access = new Access(AccessKind.EXCLUSIVE, LONG_KEY, end, ColumnMask.ALL);
            assertThat(LockHistory.listRecordReads(access, 0, 1))
                    .anyMatch(read -> Keys.isInRange(recordKey, read.key(), read.getExclusiveEnd()));
        }
    }

    @Test
    void clusterVersion5RecordsTheWholeKey() {
        assertThat(recordLock(VersionRange.VERSION_5).length).isGreaterThan(LONG_KEY.length);
    }

    private static byte[] recordLock(int clusterVersion) {
        var certifier = new Certifier(new Rows(), ConflictWindow.DEFAULT_CAPACITY_BYTES);
        certifier.setClusterVersion(clusterVersion);
        var batch = new MutationBatch(new MemoryStore()::write, new MemoryStore()::createSnapshot);
        var encoder = new WritesetEncoder(1, 0);
        encoder.addRead(Access.ofKey(AccessKind.EXCLUSIVE, LONG_KEY, ColumnMask.ALL));
        assertThat(certifier.certifyWriteset(1, Writeset.decode(encoder.toByteArray()), batch))
                .isEqualTo(Verdict.COMMITTED);
        return batch.takeUnwrittenMutations().getFirst().key();
    }
}
