package io.blipdb.sql.session.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.Keys;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The named locks of a node that crashes and returns before any other node could resume its sessions. */
class InheritedLocksTest {
    /** The engine's own services would delete rows in their keyspace that they have not claimed. */
    private static final int UNUSED_KEYSPACE_ID = 100_000;

    private static final long ROUTED_CONNECTION_ID = 1;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void acquireLocksAndCrash() {
        try (NamedLockService crashed = createService()) {
            SessionLocks routed = createLocks(crashed, ROUTED_CONNECTION_ID);
            routed.allowMoves();
            assertThat(tryAcquireLock(routed, "routed")).isTrue();
            assertThat(tryAcquireLock(createLocks(crashed, 2), "direct")).isTrue();
        }
    }

    @Test
    void routedSessionTakesItsLockOverAfterTheRestart() {
        try (NamedLockService restarted = createService()) {
            SessionLocks other = createLocks(restarted, 3);
            SessionLocks resumed = createLocks(restarted, ROUTED_CONNECTION_ID);
            resumed.allowMoves();
            resumed.setMoveCount(1);

            assertThat(tryAcquireLock(other, "direct")).isTrue();
            // It makes the service delete every obsolete row.
            other.abandonLocks();
            restarted.getLockRelease().join();

            assertThat(tryAcquireLock(other, "routed")).isFalse();
            assertThat(resumed.takeOverLocks(Map.of("routed", 1))).isTrue();
            resumed.abandonLocks();
            assertThat(tryAcquireLock(other, "routed")).isTrue();
        }
    }

    @Test
    void lockThatNoSessionTakesOverExpires() {
        try (NamedLockService restarted = createService()) {
            assertThat(createLocks(restarted, 3)
                            .acquireLock("routed", Duration.ofMinutes(1), Uninterruptibles::sleepUninterruptibly))
                    .isTrue();
        }
    }

    private NamedLockService createService() {
        return new NamedLockService(
                database.getTransactionManager(),
                Keys.getKeyspaceStart(UNUSED_KEYSPACE_ID),
                (_, _) -> false,
                _ -> false);
    }

    private static SessionLocks createLocks(NamedLockService service, long connectionId) {
        return new SessionLocks(service, connectionId, Runnables.doNothing(), Runnables.doNothing());
    }

    private static boolean tryAcquireLock(SessionLocks locks, String name) {
        return locks.acquireLock(name, Duration.ZERO, _ -> {});
    }
}
