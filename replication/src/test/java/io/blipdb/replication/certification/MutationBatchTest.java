package io.blipdb.replication.certification;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.Keys;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.Store;
import io.blipdb.storage.memory.MemoryStore;
import org.junit.jupiter.api.Test;

class MutationBatchTest {
    private static final byte[] KEY = Keys.getKeyspaceStart(Keys.MAXIMUM_KEYSPACE_ID);

    private final Store store = new MemoryStore();
    private final MutationBatch batch = new MutationBatch(store::write, store::createSnapshot);

    @Test
    void maximumIsWrittenOnceForEachPartOfTheBatch() {
        batch.addMaximumMutation(createPut(3));
        Mutation highest = createPut(5);
        batch.addMaximumMutation(highest);
        batch.addMaximumMutation(createPut(4));
        assertThat(batch.takeUnwrittenMutations()).containsExactly(highest);

        Mutation later = createPut(6);
        batch.addMaximumMutation(later);

        assertThat(batch.takeUnwrittenMutations()).containsExactly(later);
    }

    @Test
    void maximumThatFollowsItsDeletionMayBeLower() {
        Mutation higher = createPut(5);
        Mutation deletion = new Mutation.Delete(KEY);
        Mutation lower = createPut(1);

        batch.addMaximumMutation(higher);
        batch.addMaximumMutation(deletion);
        batch.addMaximumMutation(lower);

        assertThat(batch.takeUnwrittenMutations()).containsExactly(higher, deletion, lower);
    }

    @Test
    void batchWhoseMutationsAreAlreadyWrittenIsNotEmpty() {
        assertThat(batch.isEmpty()).isTrue();

        batch.addMutation(createPut(1));
        batch.releaseMutations();

        assertThat(batch.isEmpty()).isFalse();
    }

    private static Mutation createPut(int value) {
        return new Mutation.Put(KEY, new byte[] {(byte) value});
    }
}
