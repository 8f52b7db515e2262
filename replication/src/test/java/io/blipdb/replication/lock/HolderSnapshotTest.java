package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HolderSnapshotTest {
    private static final int SEED_COUNT = 300;
    private static final int PROBE_COUNT = 10;

    private int heldCount;
    private int removedCount;

    @Test
    void snapshotAnswersAsTheTableDoesAfterAnyCommands() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            applyRandomLog(new RandomLockLog(seed));
        }

        assertThat(heldCount).isGreaterThan(1000);
        assertThat(removedCount).isGreaterThan(1000);
    }

    private void applyRandomLog(RandomLockLog log) {
        var table = new LockTable(2, (_, _) -> {});
        var sharedTable = new SharedLockTable(table);
        Map<Long, HolderSnapshot> snapshots = new HashMap<>();
        List<Lock> requestedLocks = new ArrayList<>();
        for (int seqno = 1; seqno <= log.getEntryCount(); seqno++) {
            List<LockCommand> commands = log.createCommands(log.chooseTransactionId(table), seqno, table);
            sharedTable.applyCommands(commands, 0, seqno, (_, _) -> false);
            for (LockCommand command : commands) {
                requestedLocks.addAll(command.locks());
                // Other nodes send revocations, so no new snapshot follows them.
                if (!(command instanceof LockCommand.Revoke)) {
                    snapshots.compute(command.transactionId(), (id, _) -> sharedTable.createHolderSnapshot(id));
                }
            }
            if (log.nextInt(10) == 0) {
                sharedTable.releaseCommitted(log.chooseTransactionId(table), seqno);
            }
            for (int index = 0; index < PROBE_COUNT && !requestedLocks.isEmpty(); index++) {
                Lock probe = requestedLocks.get(log.nextInt(requestedLocks.size()));
                snapshots.forEach((id, snapshot) -> compareAnswers(table, id, snapshot, probe));
            }
        }
    }

    private void compareAnswers(LockTable table, long transactionId, HolderSnapshot snapshot, Lock probe) {
        assertThat(snapshot.isRemoved() && table.findHolder(transactionId) != null)
                .isFalse();
        removedCount += snapshot.isRemoved() ? 1 : 0;
        Boolean isHeld = snapshot.testLock(probe);
        if (isHeld != null) {
            assertThat(isHeld).isEqualTo(table.getRules().isHeld(transactionId, probe));
            heldCount += isHeld ? 1 : 0;
        }
    }
}
