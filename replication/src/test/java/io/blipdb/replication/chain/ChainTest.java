package io.blipdb.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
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

    @Test
    void memberThatGeneratesAnIdExpectsTheRowsOfItsPredecessor() {
        ExpectedValue maximum = createValue(Keys.MAXIMUM_KEYSPACE_ID, 0);
        ExpectedValue earlierRow = createValue(Keys.FIRST_USER_KEYSPACE_ID, 1);
        ExpectedValue latestRow = createValue(Keys.FIRST_USER_KEYSPACE_ID, 2);
        Chain chain = createChain();
        chain.addValues(List.of(earlierRow, maximum));
        chain.addValues(List.of(latestRow, maximum));
        ChainMember member = createMember(Runnable::run);
        chain.addWaiter(member);
        assertThat(member.useMaximum(createValue(Keys.MAXIMUM_KEYSPACE_ID, 1).key()))
                .isNull();
        assertThat(member.prepareCommit().expectedValues()).isEmpty();

        assertThat(member.useMaximum(maximum.key())).isEqualTo(maximum);

        assertThat(member.prepareCommit().expectedValues()).containsExactly(latestRow);
    }

    private static ExpectedValue createValue(int keyspaceId, int id) {
        return new ExpectedValue(Bytes.concat(Keys.getKeyspaceStart(keyspaceId), Ints.toByteArray(id)), new byte[] {1});
    }

    private static Chain createChain() {
        return new Chain(List.of(), new LockOwner(1, Runnable::run));
    }

    private static ChainMember createMember(Executor executor) {
        var chains = new StatementChains(null, null, null, () -> 0, Ticker.systemTicker());
        return new ChainMember(chains, new Waiter(executor), 0, 0);
    }
}
