package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WeakLocksTest {
    /** The commands that nobody awaits, such as that of {@link LockRequests#publishLock}, have request id 0. */
    @Test
    void answerToAnUnawaitedCommandGrantsNoWithdrawnLock() {
        var weakLocks = new WeakLocks();
        Lock lock = Lock.ofKey(new byte[] {0, 0, 1, 0, 1}, RowLockMode.EXCLUSIVE);
        weakLocks.addLocks(List.of(lock), LockPurpose.EXCLUSION);
        assertThat(weakLocks.assignLocks(1, false)).containsExactly(lock);
        weakLocks.unassignLocks(1);

        assertThat(weakLocks.recordGrant(0)).isFalse();

        assertThat(weakLocks.listLocks()).containsExactly(lock);
    }
}
