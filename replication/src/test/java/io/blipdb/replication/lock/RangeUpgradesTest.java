package io.blipdb.replication.lock;

import static io.blipdb.replication.testing.Rows.createKey;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RangeUpgradesTest {
    private static final int TRANSACTION_COUNT = 20;
    private static final Lock INCREMENT = Lock.ofKey(createKey(1), RowLockMode.INCREMENT);

    private final LockTable table = new LockTable(16, (_, _) -> {});

    @Test
    void waiterThatReleasesItsIncrementIsNoLongerSkipped() {
        acquireLock(0, INCREMENT);
        for (int id = 1; id <= TRANSACTION_COUNT; id++) {
            acquireLock(id, INCREMENT);
            acquireLock(id, Lock.ofKey(createKey(100), RowLockMode.SHARED));
        }
        for (int id = 1; id <= TRANSACTION_COUNT; id++) {
            acquireLock(id, Lock.ofRange(createKey(0), createKey(10), RowLockMode.SHARED));
        }
        assertThat(mayHaveOtherRequest()).isFalse();

        table.getScheduler().releaseLocks(requireNonNull(table.findHolder(TRANSACTION_COUNT / 2)), INCREMENT::equals);

        assertThat(mayHaveOtherRequest()).isTrue();
    }

    private boolean mayHaveOtherRequest() {
        LockIndex index = table.getRules().queues().getIndex();
        assertThat(index.getTreeCount()).isOne();
        return new RangeUpgrades(INCREMENT.key()).mayHaveOtherRequest(index.getTree(0));
    }

    private void acquireLock(int id, Lock lock) {
        RandomWaitGraph.applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, List.of(lock)));
    }
}
