package io.blipdb.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    private final List<Mutation> first = List.of(new Mutation.Delete(new byte[] {1}));
    private final List<Mutation> second = List.of(new Mutation.Delete(new byte[] {2}));
    private final List<List<Mutation>> writes = new ArrayList<>();

    @Test
    void writerRunsTheWritesOfAStalledExecutorOnceAndInOrder() {
        List<Runnable> stalledTasks = new ArrayList<>();
        var queue = new WriteQueue(writes::add, stalledTasks::add);
        queue.startWrite(first);
        queue.startWrite(second);

        queue.finishWrites();
        assertThat(writes).containsExactly(first, second);

        stalledTasks.forEach(Runnable::run);
        assertThat(writes).containsExactly(first, second);
    }

    @Test
    void failureOnTheExecutorReachesTheWriterAndStopsLaterWrites() {
        var failure = new IllegalArgumentException("injected");
        var queue = new WriteQueue(
                mutations -> {
                    writes.add(mutations);
                    throw failure;
                },
                Runnable::run);
        queue.startWrite(first);
        queue.startWrite(second);

        assertThatThrownBy(queue::finishWrites).hasCause(failure);
        assertThat(writes).containsExactly(first);
    }
}
