package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.testkit.routing.Program.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks that each acknowledged commit took effect once, one without an answer at most once, and nothing else. */
final class EffectLedger {
    private final List<Effect> acknowledgedEffects = new ArrayList<>();
    private final List<Effect> unknownEffects = new ArrayList<>();

    void recordAcknowledged(Effect effect) {
        acknowledgedEffects.add(effect);
    }

    void recordUnknown(Effect effect) {
        unknownEffects.add(effect);
    }

    void checkFinalState(Map<Integer, Integer> executionCountByRowId, int balanceSum) {
        executionCountByRowId.forEach(
                (rowId, count) -> checkState(count == 1, "ExactlyOnce: row %s was committed %s times", rowId, count));
        Set<Integer> unexplainedIds = new TreeSet<>(executionCountByRowId.keySet());
        for (Effect effect : acknowledgedEffects) {
            checkState(unexplainedIds.containsAll(effect.rowIds()), "ExactlyOnce: %s is lost", effect);
            effect.rowIds().forEach(unexplainedIds::remove);
        }
        unknownEffects.forEach(effect -> effect.rowIds().forEach(unexplainedIds::remove));
        checkState(unexplainedIds.isEmpty(), "ExactlyOnce: rows %s exist without a commit", unexplainedIds);
        int minimumSum = countDeposits(acknowledgedEffects);
        int maximumSum = minimumSum + countDeposits(unknownEffects);
        checkState(
                balanceSum >= minimumSum && balanceSum <= maximumSum,
                "ExactlyOnce: the balances sum to %s, expected %s to %s",
                balanceSum,
                minimumSum,
                maximumSum);
    }

    private static int countDeposits(List<Effect> effects) {
        return effects.stream().mapToInt(Effect::depositCount).sum();
    }
}
