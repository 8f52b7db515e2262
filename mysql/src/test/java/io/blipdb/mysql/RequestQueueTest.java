package io.blipdb.mysql;

import static io.blipdb.mysql.RequestQueue.MAX_STARTS_PER_POLL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private final Queue<Runnable> scheduledTasks = new ArrayDeque<>();
    private final RequestQueue queue = new RequestQueue(scheduledTasks::add);
    private final List<Integer> startedIds = new ArrayList<>();

    @Test
    void backlogStartsInArrivalOrderAndInBatches() {
        int backlogCount = 2 * MAX_STARTS_PER_POLL + 1;
        IntStream.range(0, backlogCount).forEach(this::submitRequest);
        assertThat(startedIds).hasSize(MAX_STARTS_PER_POLL);

        scheduledTasks.remove().run();
        submitRequest(backlogCount);
        assertThat(startedIds).hasSize(2 * MAX_STARTS_PER_POLL);

        scheduledTasks.remove().run();
        assertThat(startedIds).hasSize(backlogCount + 1).isSorted();
        assertThat(scheduledTasks).isEmpty();
        assertThat(queue.tryStartRequest()).isTrue();
    }

    private void submitRequest(int id) {
        if (queue.tryStartRequest()) {
            startedIds.add(id);
        } else {
            queue.addRequest(() -> startedIds.add(id));
        }
    }
}
