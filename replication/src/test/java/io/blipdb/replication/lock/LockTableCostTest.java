package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.lock.LockWorkload.Holders;
import io.blipdb.replication.lock.LockWorkload.LockKind;
import io.blipdb.replication.testing.StepCounting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every node applies the lock table's entries on the thread for which all commits wait, so their work has to grow about linearly. */
class LockTableCostTest {
    private static final int SIZE = 60;

    /** At ten times the size. Quadratic work grows by 100, and linear work times a logarithm by 16. */
    private static final int MAX_GROWTH = 40;

    /** About two searches. Below it, a phase grows because a filter stops applying, or its waiters happen to be woken. */
    private static final int NEGLIGIBLE_STEPS_PER_LOCK = 4000;

    private static final BiFunction<List<String>, Integer, Map<String, Long>> LOCK_WORKLOAD =
            StepCounting.createInstance(LockWorkload.class);

    @ParameterizedTest
    @EnumSource
    void entriesAgainstEveryKindOfHolderAndWaiterGrowAboutLinearly(LockKind grantedKind) {
        List<String> violations = new ArrayList<>();
        for (LockKind awaitedKind : LockKind.values()) {
            for (Holders holders : Holders.values()) {
                List<String> names = List.of(grantedKind.name(), awaitedKind.name(), holders.name());
                Map<String, Long> smallCounts = LOCK_WORKLOAD.apply(names, SIZE);
                LOCK_WORKLOAD.apply(names, 10 * SIZE).forEach((phase, stepCount) -> {
                    if (stepCount > MAX_GROWTH * smallCounts.get(phase)
                            && stepCount > NEGLIGIBLE_STEPS_PER_LOCK * 10 * SIZE) {
                        violations.add(
                                "%s %s: %s and %s steps".formatted(names, phase, smallCounts.get(phase), stepCount));
                    }
                });
            }
        }

        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void searchesForCyclesGrowAboutLinearly(CycleWorkload.Scenario scenario) {
        BiFunction<String, Integer, Long> workload = StepCounting.createInstance(CycleWorkload.class);

        long smallCount = workload.apply(scenario.name(), 500);

        assertThat(workload.apply(scenario.name(), 5000)).isLessThan(20 * smallCount);
    }

    @ParameterizedTest
    @EnumSource
    void requestsForIncrementedCountersGrowAboutLinearly(RangeUpgradeWorkload.LockShape shape) {
        BiFunction<List<String>, Integer, Long> workload = StepCounting.createInstance(RangeUpgradeWorkload.class);
        List<String> violations = new ArrayList<>();
        for (RowLockMode mode : List.of(RowLockMode.SHARED, RowLockMode.EXCLUSIVE)) {
            for (RangeUpgradeWorkload.Variant variant : RangeUpgradeWorkload.Variant.values()) {
                List<String> names = List.of(shape.name(), mode.name(), variant.name());
                long smallCount = workload.apply(names, 200);
                long largeCount = workload.apply(names, 2000);
                if (largeCount > 25 * smallCount) {
                    violations.add("%s: %s and %s steps".formatted(names, smallCount, largeCount));
                }
            }
        }

        assertThat(violations).isEmpty();
    }

    @Test
    void requestThatClosesTheCyclesOfARandomGraphGrowsAboutLinearly() {
        BiFunction<Integer, Integer, Long> workload = StepCounting.createInstance(RandomCycleWorkload.class);
        List<String> violations = new ArrayList<>();
        for (int seed = 0; seed < 300; seed++) {
            // One shape can be cheap or not, depending on whether the first cycle fails the request.
            long smallCount = Math.max(
                    workload.apply(seed, SIZE),
                    Math.max(workload.apply(seed, SIZE + 1), workload.apply(seed, SIZE + 2)));
            long largeCount = workload.apply(seed, 10 * SIZE);
            if (largeCount > MAX_GROWTH * smallCount && largeCount > NEGLIGIBLE_STEPS_PER_LOCK * 10 * SIZE) {
                violations.add("seed %s: %s and %s steps".formatted(seed, smallCount, largeCount));
            }
        }

        assertThat(violations).isEmpty();
    }
}
