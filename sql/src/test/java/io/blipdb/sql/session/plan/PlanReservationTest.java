package io.blipdb.sql.session.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.MemoryPool;
import org.junit.jupiter.api.Test;

class PlanReservationTest {
    private static final long PLAN_BYTES = 1 << 20;

    private final MemoryPool pool = new MemoryPool(PLAN_BYTES);

    @Test
    void sharedPlanIsChargedOnceUntilItsLastHolderEnds() {
        var shared = new PlanReservation(pool, PLAN_BYTES);
        var other = new PlanReservation(pool, PLAN_BYTES);
        for (int index = 0; index < 5000; index++) {
            shared.addHolder();
        }
        for (int index = 1; index < 5000; index++) {
            shared.removeHolder();
        }

        assertThatThrownBy(other::addHolder).hasMessageContaining("needs more memory");
        shared.removeHolder();
        other.addHolder();
        assertThat(pool.getAvailableBytes()).isZero();
        other.removeHolder();
        assertThat(pool.getAvailableBytes()).isEqualTo(PLAN_BYTES);
    }
}
