package io.blipdb.storage.buffer;

import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.StorageException;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BufferedStoreTest {
    private final InstrumentedStore backingStore = new InstrumentedStore();
    private final BufferedStore store = new BufferedStore(backingStore, 1 << 20);

    @AfterEach
    void closeStore() {
        store.close();
        assertThat(backingStore.openSnapshotCount).hasValue(0);
        assertThat(store.getUsedChunkCount()).isZero();
    }

    @Test
    void backingStoreReceivesOnlyTheLastVersionOfEachKeyInKeyOrder() {
        List<Mutation> received = new CopyOnWriteArrayList<>();
        backingStore.writeListener = received::addAll;
        writeRows(2, 4, 10);
        writeRows(0, 3, 20);
        flushAndWait(1);

        assertThat(received).extracting(mutation -> (int) mutation.key()[3]).containsExactly(0, 1, 2, 3);
        assertThat(received).extracting(put -> ((Mutation.Put) put).length()).containsExactly(20, 20, 20, 10);
    }

    @Test
    void deferredDrainEndsAfterTheNextFlush() {
        store.setBackgroundWorkDeferred(true);
        writeRows(0, 10, 10);
        store.flush(new RecoveryPoint(1, new byte[0]));
        writeRows(5, 15, 20);
        assertThat(store.getDurableSeqno()).isZero();

        store.flush(new RecoveryPoint(2, new byte[0]));
        writeRows(0, 1, 30);
        awaitDurableSeqno(1);
        assertThat(listValueLengths(0, 6)).containsExactly(30, 10, 10, 10, 10, 20);

        store.expediteFlushes();
        awaitDurableSeqno(2);
    }

    @Test
    void cachedRangeServesRowsAndAbsentKeysAcrossFlushes() {
        writeRows(0, 20, 10);
        flushAndWait(1);
        assertThat(listValueLengths(0, 30)).hasSize(20);
        backingStore.readCount.set(0);

        writeRows(19, 21, 7);
        store.write(List.of(new Mutation.Delete(toByteArray(18))));
        flushAndWait(2);

        assertThat(listValueLengths(17, 30)).containsExactly(10, 7, 7);
        try (StoreSnapshot snapshot = store.createSnapshot()) {
            assertThat(snapshot.get(toByteArray(1000), false)).isNull();
        }
        assertThat(backingStore.readCount).hasValue(0);
    }

    @Test
    void absenceOfTheNextKeysStaysCachedWhileAppendedRowsOverflowTheirPage() {
        writeRows(0, 10, 10);
        writeRows(9000, 9010, 20);
        flushAndWait(1);
        assertThat(listValueLengths(0, 9999)).hasSize(20);
        backingStore.readCount.set(0);

        for (int seqno = 2; seqno <= 4; seqno++) {
            writeRows(1000 * (seqno - 1), 1000 * seqno, 10);
            flushAndWait(seqno);
            assertThat(listValueLengths(1000 * seqno, 9000)).isEmpty();
        }

        assertThat(backingStore.readCount).hasValue(0);
        assertThat(listValueLengths(3999, 9001)).containsExactly(10, 20);
    }

    @Test
    void oldSnapshotUsesOnlyThePagesThatHaveNotChanged() {
        writeRows(0, 200, 10);
        flushAndWait(1);
        assertThat(listValueLengths(0, 200)).hasSize(200);
        writeRows(0, 1, 20);
        try (StoreSnapshot old = store.createSnapshot()) {
            writeRows(1, 2, 30);
            flushAndWait(2);
            writeRows(199, 200, 40);
            flushAndWait(3);
            backingStore.readCount.set(0);

            assertThat(old.get(toByteArray(100), false)).hasSize(10);
            assertThat(listValueLengths(0, 3)).containsExactly(20, 30, 10);
            assertThat(backingStore.readCount).hasValue(0);
            assertThat(old.get(toByteArray(0), false)).hasSize(20);
            assertThat(old.get(toByteArray(1), false)).hasSize(10);
            assertThat(old.get(toByteArray(199), false)).hasSize(10);
        }
    }

    @Test
    void cacheHoldsNoMoreThanItsShareOfTheHeap() {
        writeRows(0, 1000, 5000);
        flushAndWait(1);
        for (int pass = 0; pass < 2; pass++) {
            backingStore.readCount.set(0);
            // Descending, so that no read finds a page that the previous read loaded ahead.
            for (int id = 999; id >= 0; id--) {
                assertThat(listValueLengths(id, id + 1)).containsExactly(5000);
            }
        }

        assertThat(backingStore.readCount).hasValueGreaterThan(1000 - (1 << 19) / 5000);
    }

    @Test
    void longScanLoadsARangeThatFitsInTheCache() {
        writeRows(0, 2000, 10);
        flushAndWait(1);
        assertThat(listValueLengths(0, 2000)).hasSize(2000);
        backingStore.readCount.set(0);

        assertThat(listValueLengths(0, 2000)).hasSize(2000).containsOnly(10);
        assertThat(backingStore.readCount).hasValue(0);
    }

    @Test
    void missNearACachedPageAlsoLoadsTheRowsBetweenThem() {
        writeRows(0, 2000, 10);
        flushAndWait(1);
        assertThat(listValueLengths(0, 1)).hasSize(1);
        assertThat(listValueLengths(500, 501)).hasSize(1);
        backingStore.readCount.set(0);

        assertThat(listValueLengths(0, 600)).hasSize(600);
        assertThat(backingStore.readCount).hasValue(0);
    }

    @Test
    void scanThatExceedsTheCacheEvictsNoPage() {
        writeRows(0, 5000, 1000);
        flushAndWait(1);
        assertThat(listValueLengths(4990, 5000)).hasSize(10);
        assertThat(listValueLengths(0, 4000)).hasSize(4000);
        flushAndWait(2);
        backingStore.readCount.set(0);

        assertThat(listValueLengths(4990, 5000)).hasSize(10);
        assertThat(backingStore.readCount).hasValue(0);
    }

    @Test
    void idleCursorRetainsNoDrainedBufferAndThenContinuesInItsSnapshot() {
        writeRows(0, 100, 300_000);
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(toByteArray(0), toByteArray(200), false, false)) {
            assertThat(cursor.next()).isTrue();
            writeRows(0, 200, 1);
            flushAndWait(1);

            assertThat(store.getUsedChunkCount()).isZero();
            writeRows(0, 200, 7000);
            assertThat(cursor.getValue()).hasSize(300_000);
            assertThat(listValueLengths(cursor)).hasSize(99).containsOnly(300_000);
        }
    }

    @Test
    void cursorThatHasSkippedEntriesContinuesBehindThemAfterADrain() {
        writeRows(0, 50, 10);
        writeRows(50, 60, 20);
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(toByteArray(0), toByteArray(200), false, false)) {
            assertThat(cursor.next()).isTrue();
            assertThat(cursor.skipEntries(null, 49)).isEqualTo(49);
            flushAndWait(1);
            writeRows(0, 60, 30);

            assertThat(listValueLengths(cursor)).hasSize(10).containsOnly(20);
        }
    }

    @Test
    void snapshotOfAClosedStoreRetainsItsBufferUntilItCloses() {
        writeRows(0, 2, 10);
        try (StoreSnapshot snapshot = store.createSnapshot()) {
            store.close();

            assertThat(snapshot.get(toByteArray(1), false)).hasSize(10);
        }
    }

    @Test
    void preparedWriteThatIsNotAppliedFreesItsMemory() {
        try (PreparedWrite write = store.tryPrepareWrite()) {
            write.addMutations(createRows(0, 100, 100_000));
            assertThat(store.getUsedChunkCount()).isPositive();
        }

        assertThat(store.getUsedChunkCount()).isZero();
    }

    @Test
    void stalledBackingStoreBlocksNeitherWritesNorReads() {
        var stall = new CompletableFuture<Boolean>();
        backingStore.writeListener = _ -> stall.join();
        for (int seqno = 1; seqno <= 2; seqno++) {
            writeRows(seqno, 4, seqno);
            store.flush(new RecoveryPoint(seqno, new byte[0]));
        }
        writeRows(3, 4, 3);

        assertThat(listValueLengths(0, 9)).containsExactly(1, 2, 3);
        assertThat(store.getDurableSeqno()).isZero();
        stall.complete(true);
    }

    @Test
    void noFlushBecomesDurableAfterAFailedDrain() {
        var stall = new CompletableFuture<Boolean>();
        backingStore.writeListener = _ -> {
            stall.join();
            backingStore.writeListener = _ -> {};
            throw new StorageException("The disk is full", false, null);
        };
        for (int seqno = 1; seqno <= 2; seqno++) {
            writeRows(seqno, seqno + 1, 1);
            store.flush(new RecoveryPoint(seqno, new byte[0]));
        }
        stall.complete(true);

        assertThatThrownBy(() -> awaitDurableSeqno(1)).hasMessage("The disk is full");
        assertThat(backingStore.getDurableSeqno()).isZero();
    }

    @Test
    void cacheOnlyScanStopsAtALongRunOfDeletedKeys() {
        store.write(IntStream.range(0, 5000)
                .<Mutation>mapToObj(id -> new Mutation.Delete(toByteArray(id)))
                .toList());
        writeRows(5000, 5001, 9);

        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(toByteArray(0), toByteArray(9000), false, true)) {
            assertThatThrownBy(cursor::next).isInstanceOf(CacheMissException.class);
        }
        assertThat(listValueLengths(0, 9000)).containsExactly(9);
    }

    @Test
    void sizeEstimateIncludesBufferedAndFlushedRows() {
        writeRows(0, 3000, 10);
        flushAndWait(1);
        writeRows(2990, 5000, 10);

        assertThat(store.estimateSize(toByteArray(2900), toByteArray(3100)).keyCount())
                .isEqualTo(200);
        assertThat(store.estimateSize(toByteArray(0), toByteArray(9000)).keyCount())
                .isBetween(5000L, 5010L);
    }

    @Test
    void sizeEstimateOfManyBufferedRowsIsNearTheirCount() {
        writeRows(0, 200_000, 1);

        assertThat(store.estimateSize(toByteArray(50_000), toByteArray(110_000)).keyCount())
                .isBetween(57_000L, 63_000L);
    }

    @Test
    void preparedWriteBecomesVisibleAtOnceAndEarlierSnapshotsKeepTheirContents() {
        writeRows(0, 2, 10);
        PreparedWrite write = store.tryPrepareWrite();
        write.addMutations(createRows(1, 3, 20));
        writeRows(2, 4, 30);
        try (StoreSnapshot beforeFlush = store.createSnapshot()) {
            store.flush(new RecoveryPoint(1, new byte[0]));
            try (StoreSnapshot afterFlush = store.createSnapshot()) {
                assertThat(listValueLengths(0, 9)).containsExactly(10, 10, 30, 30);

                write.apply();
                writeRows(2, 3, 40);

                assertThat(listValueLengths(0, 9)).containsExactly(10, 20, 40, 30);
                flushAndWait(2);
                assertThat(listValueLengths(0, 9)).containsExactly(10, 20, 40, 30);
                assertThat(beforeFlush.get(toByteArray(1), false)).hasSize(10);
                assertThat(afterFlush.get(toByteArray(1), false)).hasSize(10);
            }
        }
    }

    @Test
    void oversizedPreparedWriteDefersItsFlushAndTheNextPreparationUntilTheDrainsEnd() {
        var drainGate = new CompletableFuture<Void>();
        backingStore.writeListener = _ -> drainGate.join();
        writeRows(0, 1, 10);
        PreparedWrite write = store.tryPrepareWrite();
        write.addMutations(createRows(0, 1000, 1000));
        store.flush(new RecoveryPoint(1, new byte[0]));
        write.apply();

        boolean isFlushNeededDuringDrain = store.isFlushNeeded();
        PreparedWrite writeDuringDrain = store.tryPrepareWrite();
        drainGate.complete(null);

        assertThat(isFlushNeededDuringDrain).isFalse();
        assertThat(writeDuringDrain).isNull();
        while (!store.isFlushNeeded()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        assertThat(store.tryPrepareWrite()).isNull();
        store.flush(new RecoveryPoint(2, new byte[0]));
        while (store.tryPrepareWrite() == null) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        assertThat(store.getDurableSeqno()).isEqualTo(2);
    }

    @Test
    void preparationStartsAlthoughEachFlushPrecedesTheEndOfTheLastDrain() {
        var drainPermits = new Semaphore(0);
        backingStore.writeListener = _ -> drainPermits.acquireUninterruptibly();
        writeRows(0, 1, 10);
        store.flush(new RecoveryPoint(1, new byte[0]));

        int seqno = 1;
        PreparedWrite write;
        while ((write = store.tryPrepareWrite()) == null && seqno < 20) {
            writeRows(0, 1, 10);
            store.flush(new RecoveryPoint(++seqno, new byte[0]));
            drainPermits.release();
        }
        PreparedWrite nextWrite = store.tryPrepareWrite();
        drainPermits.release(seqno);

        assertThat(write).isNotNull();
        write.close();
        assertThat(seqno).isEqualTo(4);
        assertThat(nextWrite).isNull();
    }

    private void writeRows(int fromId, int toId, int valueBytes) {
        store.write(createRows(fromId, toId, valueBytes));
    }

    private static List<Mutation> createRows(int fromId, int toId, int valueBytes) {
        return IntStream.range(fromId, toId)
                .<Mutation>mapToObj(id -> new Mutation.Put(toByteArray(id), new byte[valueBytes]))
                .toList();
    }

    private void flushAndWait(long seqno) {
        store.flush(new RecoveryPoint(seqno, new byte[0]));
        awaitDurableSeqno(seqno);
    }

    private void awaitDurableSeqno(long seqno) {
        while (store.getDurableSeqno() < seqno) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    private List<Integer> listValueLengths(int fromId, int toId) {
        try (StoreSnapshot snapshot = store.createSnapshot();
                StoreCursor cursor = snapshot.scan(toByteArray(fromId), toByteArray(toId), false, false)) {
            return listValueLengths(cursor);
        }
    }

    private static List<Integer> listValueLengths(StoreCursor cursor) {
        List<Integer> lengths = new ArrayList<>();
        while (cursor.next()) {
            lengths.add(cursor.getValue().length);
        }
        return lengths;
    }
}
