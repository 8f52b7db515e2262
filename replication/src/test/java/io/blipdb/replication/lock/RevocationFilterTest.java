package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.lock.LockCommand.Revoke;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationFilterTest {
    private static final List<LockCommand> REVOCATIONS =
            List.of(new Revoke(1, 5, Revoke.Scope.WAIT), new Revoke(2, 4, Revoke.Scope.LOCKS));

    private final RevocationFilter filter = new RevocationFilter();
    private long nowNanos;

    @Test
    void nodeWithAProcessorRevokesAtOnce() {
        assertThat(runTicks(20, 10, List.of())).isEmpty();

        assertThat(runTicks(1, 10, REVOCATIONS)).isEqualTo(REVOCATIONS);
    }

    /** Three ticks are within the timeout that precedes the first proposal. */
    @Test
    void starvedNodeRevokesAfterTenTicksOfAFailure() {
        assertThat(runTicks(20, 60, List.of())).isEmpty();

        assertThat(runTicks(7, 60, REVOCATIONS)).isEmpty();
        assertThat(runTicks(1, 60, REVOCATIONS)).isEqualTo(REVOCATIONS);
    }

    @Test
    void shortFailuresDoNotAddUpOnAStarvedNode() {
        for (int index = 0; index < 10; index++) {
            assertThat(runTicks(5, 60, REVOCATIONS)).isEmpty();
            assertThat(runTicks(1, 60, List.of())).isEmpty();
        }
    }

    /** Returns the revocations that are due at the last tick. */
    private List<LockCommand> runTicks(int tickCount, long intervalMillis, List<LockCommand> proposed) {
        List<LockCommand> dueRevocations = List.of();
        for (int index = 0; index < tickCount; index++) {
            nowNanos += MILLISECONDS.toNanos(intervalMillis);
            filter.recordTick(nowNanos);
            dueRevocations = filter.selectDueRevocations(proposed);
        }
        return dueRevocations;
    }
}
