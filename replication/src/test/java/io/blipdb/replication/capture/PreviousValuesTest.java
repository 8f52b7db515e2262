package io.blipdb.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreviousValuesTest {
    private static final int ROW_COUNT = 256;

    /** The image of a row includes the defaults of columns that were added after it was stored. */
    @ParameterizedTest(name = "images of {0} bytes")
    @CsvSource({"10, 512", "12000, 1", "1000000, 0"})
    void readAheadRetainsOnlyThePreparedValuesThatFitItsLimit(int imageBytes, long expectedCount) {
        try (Store store = new MemoryStore()) {
            var encoder = new WritesetEncoder(1, 0);
            for (int id = 0; id < ROW_COUNT; id++) {
                byte[] key = Bytes.concat(Keys.getKeyspaceStart(Keys.FIRST_USER_KEYSPACE_ID), Ints.toByteArray(id));
                store.write(List.of(new Mutation.Put(key, new byte[] {1})));
                encoder.addWrite(Access.ofKey(AccessKind.WRITE, key, ColumnMask.ALL), new byte[] {2});
            }
            try (StoreSnapshot base = store.createSnapshot()) {
                CommittedWrites writes = new PreviousValues(base, DeltaEvaluator.REJECT_ALL, new FakeSink(imageBytes))
                        .readAhead(new CaptureTask.Commit(1, encoder.toByteArray(), false));

                assertThat(countPreparedValues(writes)).isEqualTo(expectedCount);
                for (int index = 0; index < ROW_COUNT; index++) {
                    assertThat(writes.readPreviousValue(index)).containsExactly(1);
                    assertThat(writes.getValue(index)).containsExactly(2);
                }
            }
        }
    }

    private static long countPreparedValues(CommittedWrites writes) {
        return IntStream.range(0, writes.getCount())
                .boxed()
                .flatMap(index -> Stream.of(writes.findPreparedPreviousValue(index), writes.findPreparedValue(index)))
                .filter(Objects::nonNull)
                .count();
    }
}
