package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.base.Ticker;
import io.blipdb.sql.session.plan.WorkHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SlowExecutionQueueTest {
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final List<String> executedNames = new ArrayList<>();
    private final WorkHistory firstPlan = new WorkHistory();
    private final WorkHistory secondPlan = new WorkHistory();
    private long nowNanos;
    private final SlowExecutionQueue queue = new SlowExecutionQueue(
            new Ticker() {
                @Override
                public long read() {
                    return nowNanos;
                }
            },
            turns::add);

    @Test
    void loopPollsAfterEachTurnAndPlansAlternate() {
        List.of("a1", "a2", "a3", "a4").forEach(name -> addHalfTurn(firstPlan, name));
        addHalfTurn(secondPlan, "b1");

        turns.remove().run();
        assertThat(executedNames).containsExactly("a1", "b1");

        turns.remove().run();
        turns.remove().run();
        assertThat(executedNames).containsExactly("a1", "b1", "a2", "a3", "a4");
        assertThat(turns).isEmpty();
    }

    @Test
    void overloadedLoopGivesThemHalfOfItsTime() {
        for (int index = 0; index < 100; index++) {
            addHalfTurn(firstPlan, "a" + index);
        }

        nowNanos += 20 * SlowExecutionQueue.TURN_NANOS;
        turns.remove().run();
        assertThat(executedNames).hasSize(40);

        turns.remove().run();
        assertThat(executedNames).hasSize(42);
    }

    @Test
    void executionMayAddItsSuccessor() {
        queue.addExecution(firstPlan, () -> addHalfTurn(firstPlan, "successor"));

        turns.remove().run();

        assertThat(executedNames).containsExactly("successor");
        assertThat(turns).isEmpty();
    }

    @Test
    void failureDoesNotStrandTheOthers() {
        queue.addExecution(firstPlan, () -> {
            throw new IllegalStateException();
        });
        addHalfTurn(firstPlan, "next");

        assertThatIllegalStateException().isThrownBy(turns.remove()::run);
        turns.remove().run();

        assertThat(executedNames).containsExactly("next");
    }

    private void addHalfTurn(WorkHistory plan, String name) {
        queue.addExecution(plan, () -> {
            nowNanos += SlowExecutionQueue.TURN_NANOS / 2;
            executedNames.add(name);
        });
    }
}
