package io.blipdb.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ChainTest {
    /** Each chain ends after one member, whose client calls again at once. */
    @Test
    void laterCallsOfOneExecutorDoNotPassAWaiterOfAnother() {
        Executor busyExecutor = task -> task.run();
        Chain chain = createChain();
        List<ChainMember> expected =
                List.of(createMember(busyExecutor), createMember(busyExecutor), createMember(Runnable::run));
        expected.forEach(chain::addWaiter);

        List<ChainMember> activated = new ArrayList<>();
        while (activated.size() < expected.size()) {
            activated.add(chain.pollWaiter());
            assertThat(activated.getLast().chain).isSameAs(chain);
            chain.addWaiter(createMember(busyExecutor));
            Chain successor = createChain();
            chain.moveWaitersTo(successor);
            assertThat(chain.hasWaiters()).isFalse();
            chain = successor;
        }

        assertThat(activated).isEqualTo(expected);
    }

    private static Chain createChain() {
        return new Chain(List.of(), new LockOwner(1, Runnable::run));
    }

    private static ChainMember createMember(Executor executor) {
        return new ChainMember(null, new Waiter(executor), 0, 0);
    }
}
