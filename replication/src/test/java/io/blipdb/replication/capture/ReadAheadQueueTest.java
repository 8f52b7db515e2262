package io.blipdb.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadQueueTest {
    private static final int COMMIT_COUNT = 1000;
    private static final Set<Integer> CATALOG_SEQNOS = Set.of(1, 16, 17, 300, 999);
    private static final long MAX_BYTES = 4 << 20;

    private int readCount;

    @Test
    void readsStayWithinTheirLimitAndBehindEachChangeOfTheCatalog() {
        var encoder = new WritesetEncoder(1, 0);
        byte[] key = Bytes.concat(Keys.getKeyspaceStart(Keys.FIRST_USER_KEYSPACE_ID), new byte[1]);
        encoder.addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), new byte[1]);
        List<CaptureTask.Commit> commits = IntStream.rangeClosed(1, COMMIT_COUNT)
                .mapToObj(seqno -> new CaptureTask.Commit(seqno, encoder.toByteArray(), CATALOG_SEQNOS.contains(seqno)))
                .toList();
        var sink = new FakeSink(0) {
            @Override
            public boolean needsPreviousValues(int keyspaceId) {
                readCount++;
                return true;
            }
        };
        int maxAheadCount = 0;
        try (Store store = new MemoryStore();
                StoreSnapshot base = store.createSnapshot()) {
            var values = new PreviousValues(base, DeltaEvaluator.REJECT_ALL, sink);
            var queue = new ReadAheadQueue(values, commits, MoreExecutors.newDirectExecutorService(), MAX_BYTES);

            for (int seqno = 1; seqno <= COMMIT_COUNT; seqno++) {
                assertThat(queue.takeCommit().getSeqno()).isEqualTo(seqno);
                assertThat(readCount == seqno || !CATALOG_SEQNOS.contains(seqno))
                        .isTrue();
                maxAheadCount = Math.max(maxAheadCount, readCount - seqno + 1);
            }
        }

        assertThat(maxAheadCount).isEqualTo(128);
        assertThat(readCount).isEqualTo(COMMIT_COUNT);
    }
}
