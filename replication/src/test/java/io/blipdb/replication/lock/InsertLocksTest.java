package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InsertLocksTest {
    private static final int IMPORT_COUNT = 12;

    @ParameterizedTest
    @ValueSource(ints = {VersionRange.VERSION_5, VersionRange.VERSION_6})
    void simultaneousLargeInsertsDoNotLockTheirWholeIndex(int clusterVersion) {
        List<LockEvent> events = new ArrayList<>();
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, (_, event) -> events.add(event));
        table.getRules().version().setClusterVersion(clusterVersion);

        for (int id = 1; id <= IMPORT_COUNT; id++) {
            List<Lock> locks = IntStream.range(id * LockSets.MAX_LOCK_COUNT, (id + 1) * LockSets.MAX_LOCK_COUNT)
                    .mapToObj(key -> Lock.ofInsert(Bytes.concat(Keys.getKeyspaceStart(100), Ints.toByteArray(key))))
                    .map(lock -> clusterVersion >= VersionRange.VERSION_6 ? lock.toOptional() : lock)
                    .toList();
            table.applyCommand(
                    new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks), 0, id, (_, _) -> false);
        }

        assertThat(events).hasSize(IMPORT_COUNT).hasOnlyElementsOfType(LockEvent.Answered.class);
        assertThat(table.getHolders().stream()
                        .mapToInt(LockHolder::getLockCount)
                        .sum())
                .isEqualTo(50_000);
    }
}
