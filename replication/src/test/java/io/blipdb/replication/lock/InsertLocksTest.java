package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InsertLocksTest {
    private static final int IMPORT_COUNT = 12;

    @Test
    void simultaneousLargeInsertsDoNotLockTheirWholeIndex() {
        List<LockEvent> events = new ArrayList<>();
        var table = new LockTable(KeyLocks.DEFAULT_BUCKET_COUNT, (_, event) -> events.add(event));

        for (int id = 1; id <= IMPORT_COUNT; id++) {
            List<Lock> locks = IntStream.range(id * LockSets.MAX_LOCK_COUNT, (id + 1) * LockSets.MAX_LOCK_COUNT)
                    .mapToObj(key -> Lock.ofInsert(Bytes.concat(Keys.getKeyspaceStart(100), Ints.toByteArray(key))))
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
