package io.blipdb.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryRecordTest {
    private static final RocksSettings SETTINGS = new RocksSettings(32 << 20, 2);

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void incrementalRecordOmitsThePartsThatHaveOnlyMoved() {
        var record = new RecoveryRecord();
        byte[] state = createRandomBytes(4 << 20);
        assertThat(sumBytes(record.encode(new RecoveryPoint(1, state, true)))).isGreaterThan(state.length);

        for (int seqno = 2; seqno < 10; seqno++) {
            state = shiftState(state);
            assertThat(sumBytes(record.encode(new RecoveryPoint(seqno, state, true))))
                    .isLessThan(state.length / 16);
        }
    }

    @Test
    void stateSurvivesRestartsAndChangesOfFormat() throws InterruptedException {
        byte[] state = createRandomBytes(500_000);
        var expected = RecoveryPoint.EMPTY;
        for (int startIndex = 0; startIndex < 8; startIndex++) {
            try (RocksStore store = RocksStore.open(directory, SETTINGS)) {
                assertThat(store.readRecoveryPoint().state()).isEqualTo(expected.state());
                for (int flushIndex = 0; flushIndex < 6; flushIndex++) {
                    // The zeros give several parts with equal contents.
                    state = Bytes.concat(shiftState(state), new byte[flushIndex == 1 ? 200_000 : 0]);
                    expected = new RecoveryPoint(expected.seqno() + 1, state, random.nextInt(5) > 0);
                    flushAndVerify(store, expected);
                }
            }
        }
    }

    @Test
    void installedCheckpointDoesNotInheritThePartsOfThePreviousGeneration() throws InterruptedException {
        byte[] state = createRandomBytes(500_000);
        Path checkpoint = directory.resolve("checkpoint");
        try (RocksStore store = RocksStore.open(directory.resolve("store"), SETTINGS)) {
            flushAndVerify(store, new RecoveryPoint(1, createRandomBytes(500_000), true));
            assertThat(store.createCheckpoint(checkpoint).seqno()).isEqualTo(1);
            flushAndVerify(store, new RecoveryPoint(2, state, true));

            store.installCheckpoint(checkpoint);

            flushAndVerify(store, new RecoveryPoint(3, state, true));
        }
    }

    @Test
    void flushThatFailsWhileItWritesItsFileIsRepeated() throws InterruptedException {
        byte[] state = createRandomBytes(500_000);
        var attemptCount = new AtomicInteger();
        List<Mutation> batch = List.of(new Mutation.Put(Longs.toByteArray(2), new byte[1]));
        Iterable<List<Mutation>> batches = Iterables.transform(List.of(batch), mutations -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            return mutations;
        });
        try (RocksStore store = RocksStore.open(directory, SETTINGS)) {
            store.flushSortedBatches(batches, new RecoveryPoint(2, state, true), () -> true);

            while (store.getDurableSeqno() < 2) {
                Thread.sleep(1);
            }
            assertThat(attemptCount).hasValue(2);
            assertThat(store.readRecoveryPoint().state()).isEqualTo(state);
        }
    }

    private void flushAndVerify(RocksStore store, RecoveryPoint point) throws InterruptedException {
        List<Mutation> batch = List.of(new Mutation.Put(Longs.toByteArray(point.seqno()), new byte[1]));
        if (random.nextBoolean()) {
            store.flushSortedBatches(List.of(batch), point, () -> true);
        } else {
            store.write(batch);
            store.flush(point);
        }
        while (store.getDurableSeqno() < point.seqno()) {
            Thread.sleep(1);
        }
        assertThat(store.readRecoveryPoint().state()).isEqualTo(point.state());
    }

    /** Changes {@code state} like a conflict window: a new header, without the oldest bytes, and with new ones. */
    private byte[] shiftState(byte[] state) {
        return Bytes.concat(
                createRandomBytes(random.nextInt(100)),
                Arrays.copyOfRange(state, random.nextInt(50_000), state.length),
                createRandomBytes(random.nextInt(50_000)));
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static int sumBytes(List<Mutation> mutations) {
        return mutations.stream().mapToInt(BatchEncoder::estimateMemtableBytes).sum();
    }
}
