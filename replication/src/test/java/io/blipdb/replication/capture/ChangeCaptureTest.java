package io.blipdb.replication.capture;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.Store;
import io.blipdb.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each commit writes its seqno to one key. */
class ChangeCaptureTest {
    private static final byte[] KEY = Bytes.concat(Keys.getKeyspaceStart(Keys.FIRST_USER_KEYSPACE_ID), new byte[1]);
    private static final int BACKLOG_COMMIT_COUNT = 640;
    private static final long MAX_BACKLOG_BYTES =
            BACKLOG_COMMIT_COUNT * new CaptureTask.Commit(1, encodeCommit(1), false).getWeightBytes();

    private final Store store = new MemoryStore();
    private final BlockingSink sink = new BlockingSink();
    private long appliedSeqno;

    ChangeCaptureTest() {
        store.write(List.of(new Mutation.Put(KEY, Longs.toByteArray(0))));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void commitsOfTheRunningRoundCountAsBacklog() {
        try (var worker = new CaptureWorker(sink, DeltaEvaluator.REJECT_ALL, MAX_BACKLOG_BYTES, sink::fail)) {
            synchronized (this) {
                worker.addTask(new CaptureTask.Start(acquireSnapshot(), this::acquireSnapshot, new byte[0]));
                while (!worker.isBacklogFull()) {
                    worker.addTask(new CaptureTask.Commit(appliedSeqno + 1, applyCommit(), false));
                }
            }
            sink.firstCommit.join();
            boolean isBacklogFull = worker.isBacklogFull();
            sink.permits.release(Integer.MAX_VALUE);

            assertThat(isBacklogFull).isTrue();
        }
    }

    @Test
    void backlogIsPassedInShortRoundsWithItsPreviousValues() {
        try (var capture = new ChangeCapture(sink, DeltaEvaluator.REJECT_ALL, MAX_BACKLOG_BYTES, sink::fail)) {
            synchronized (this) {
                capture.startCapture(this::acquireSnapshot, new byte[0]);
                while (appliedSeqno < BACKLOG_COMMIT_COUNT) {
                    capture.awaitCapacity(this::acquireSnapshot);
                    capture.addCommit(appliedSeqno + 1, applyCommit(), false);
                }
            }
            sink.permits.release(Integer.MAX_VALUE);
            sink.lastRound.join();
        }

        assertThat(sink.maxRoundCommitCount).isLessThan(BACKLOG_COMMIT_COUNT / 50);
        assertThat(sink.previousValues)
                .isEqualTo(LongStream.range(0, BACKLOG_COMMIT_COUNT).boxed().toList());
    }

    private synchronized SharedSnapshot acquireSnapshot() {
        return new SharedSnapshot(store.createSnapshot(), appliedSeqno, 0, VersionRange.SUPPORTED.newest());
    }

    private byte[] applyCommit() {
        store.write(List.of(new Mutation.Put(KEY, Longs.toByteArray(++appliedSeqno))));
        return encodeCommit(appliedSeqno);
    }

    private static byte[] encodeCommit(long seqno) {
        var encoder = new WritesetEncoder(1, 0);
        encoder.addWrite(Access.ofKey(AccessKind.WRITE, KEY, ColumnMask.ALL), Longs.toByteArray(seqno));
        return encoder.toByteArray();
    }

    private static final class BlockingSink extends FakeSink {
        private final Semaphore permits = new Semaphore(0);
        private final CompletableFuture<Long> firstCommit = new CompletableFuture<>();
        private final CompletableFuture<Long> lastRound = new CompletableFuture<>();
        private final List<Long> previousValues = new ArrayList<>();
        private long advancedSeqno;
        private long maxRoundCommitCount;

        BlockingSink() {
            super(0);
        }

        void fail(Throwable failure) {
            firstCommit.completeExceptionally(failure);
            lastRound.completeExceptionally(failure);
        }

        @Override
        public byte[] getSwitchKey() {
            return KEY;
        }

        @Override
        public void addCommit(CommittedWrites writes) {
            firstCommit.complete(writes.getSeqno());
            permits.acquireUninterruptibly();
            previousValues.add(Longs.fromByteArray(requireNonNull(writes.readPreviousValue(0))));
        }

        @Override
        public void advanceTo(long seqno) {
            maxRoundCommitCount = Math.max(maxRoundCommitCount, seqno - advancedSeqno);
            advancedSeqno = seqno;
            if (seqno == BACKLOG_COMMIT_COUNT) {
                lastRound.complete(seqno);
            }
        }
    }
}
