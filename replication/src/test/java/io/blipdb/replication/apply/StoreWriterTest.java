package io.blipdb.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.blipdb.replication.metrics.StageTimers;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreWriterTest {
    private final List<String> steps = new ArrayList<>();
    private final List<Runnable> stalledTasks = new ArrayList<>();
    private final StageTimers stages = new StageTimers(Ticker.systemTicker());
    private final StoreWriter writer = new StoreWriter(this::recordWrite, stalledTasks::add, stages);

    @Test
    void lastBatchOfAnIdleWriterIsPublishedWithoutTheExecutor() {
        writer.endBatch(createMutations(1), new RecordedEnd(1), false);

        assertThat(steps).containsExactly("write 1", "publish 1", "report 1");
        assertThat(stalledTasks).isEmpty();
    }

    @Test
    void queuedBatchesShareOneSnapshotThatHoldsNoPartOfTheNextBatch() {
        writer.endBatch(createMutations(1), new RecordedEnd(1), true);
        writer.endBatch(createMutations(2), new RecordedEnd(2), false);
        writer.startWrite(createMutations(3));
        assertThat(steps).isEmpty();

        writer.finishWrites();
        stalledTasks.forEach(Runnable::run);

        assertThat(steps).containsExactly("write 1", "write 2", "publish 2", "report 1", "report 2", "write 3");
    }

    @Test
    void stalledExecutorLeavesABoundedBacklog() {
        for (int count = 1; count <= 100; count++) {
            writer.startWrite(createMutations(count));
            assertThat(steps).hasSizeGreaterThanOrEqualTo(count - 16);
        }
    }

    @Test
    void nothingIsWrittenOrPublishedAfterAFailedWrite() {
        var failure = new IllegalArgumentException("injected");
        var failingWriter = new StoreWriter(
                mutations -> {
                    recordWrite(mutations);
                    throw failure;
                },
                stalledTasks::add,
                stages);
        failingWriter.endBatch(createMutations(1), new RecordedEnd(1), true);
        assertThatThrownBy(stalledTasks.getFirst()::run).isSameAs(failure);

        failingWriter.endBatch(createMutations(2), new RecordedEnd(2), false);

        assertThatThrownBy(failingWriter::finishWrites).isInstanceOf(IllegalStateException.class);
        assertThat(steps).containsExactly("write 1");
    }

    private void recordWrite(List<Mutation> mutations) {
        steps.add("write " + mutations.getFirst().key()[0]);
    }

    private static List<Mutation> createMutations(int key) {
        return List.of(new Mutation.Delete(new byte[] {(byte) key}));
    }

    private final class RecordedEnd implements StoreWriter.BatchEnd {
        private final int batchNumber;

        RecordedEnd(int batchNumber) {
            this.batchNumber = batchNumber;
        }

        @Override
        public void publishSnapshot(CompletionBatch completions) {
            steps.add("publish " + batchNumber);
        }

        @Override
        public void reportResults(CompletionBatch completions) {
            steps.add("report " + batchNumber);
        }
    }
}
