package io.blipdb.replication.certification;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrownRowTest {
    private static final int ROW_COUNT = 20;
    private static final int ROW_BYTES = 100_000;

    @Test
    void clusterVersionThreeWritesTheResultsOfDeltasOneAtATime() {
        var store = new MemoryStore();
        var certifier = new Certifier(new Rows(), 1 << 20);
        certifier.setClusterVersion(VersionRange.VERSION_3);
        var growth = new WritesetEncoder(1, 256);
        var deltas = new WritesetEncoder(2, 256);
        for (int id = 0; id < ROW_COUNT; id++) {
            growth.addWrite(
                    Access.ofKey(AccessKind.WRITE, createKey(id), Rows.SECOND_COLUMN),
                    Arrays.copyOf(createRow(10), ROW_BYTES));
            deltas.addDelta(
                    new GuardedDelta(createKey(id), List.of(createRow(-1)), 0, createRow(9)), Rows.FIRST_COLUMN);
        }
        var firstBatch = new MutationBatch(store::write, store::createSnapshot);
        certifier.certifyWriteset(1, Writeset.decode(growth.toByteArray()), firstBatch);
        store.write(firstBatch.takeUnwrittenMutations());
        StoreSnapshot base = store.createSnapshot();
        List<List<Mutation>> parts = new ArrayList<>();
        byte[] payload = deltas.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, 1);

        Verdict verdict =
                certifier.certifyWriteset(2, Writeset.decode(payload), new MutationBatch(parts::add, () -> base));

        assertThat(verdict).isEqualTo(Verdict.COMMITTED);
        assertThat(parts)
                .hasSize(ROW_COUNT)
                .allSatisfy(part -> assertThat(part)
                        .singleElement()
                        .extracting(mutation -> ((Mutation.Put) mutation).copyValue())
                        .isEqualTo(Arrays.copyOf(createRow(9), ROW_BYTES)));
    }
}
