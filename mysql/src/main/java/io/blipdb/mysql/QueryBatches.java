package io.blipdb.mysql;

import io.blipdb.replication.channel.ChannelService;
import io.blipdb.sql.session.Prefetcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds a channel's autocommit queries until their shared read barrier has completed. Each then runs from its plan to its
 * response in one visit of its session, whose objects are out of the CPU's cache after any wait.
 */
final class QueryBatches {
    /** A request that has not reached its session. */
    record Query(StreamTransport stream, byte[] packet, long arrivalNanos, CompletableFuture<@Nullable Void> barrier) {}

    private static final class Batch {
        private final CompletableFuture<@Nullable Void> barrier;
        private final List<Query> queries = new ArrayList<>();
        private boolean hasSeenTick;

        Batch(CompletableFuture<@Nullable Void> barrier) {
            this.barrier = barrier;
        }
    }

    private final ChannelService channels;
    private final Executor eventLoop;
    private final RequestQueue requestQueue;
    private final Deque<Batch> batches = new ArrayDeque<>();

    QueryBatches(ChannelService channels, Executor eventLoop, RequestQueue requestQueue) {
        this.channels = channels;
        this.eventLoop = eventLoop;
        this.requestQueue = requestQueue;
    }

    @SuppressWarnings("ReferenceEquality") // Callers share the future of a round that has not started.
    void addQuery(StreamTransport stream, byte[] packet) {
        CompletableFuture<@Nullable Void> barrier = channels.awaitBarrier(eventLoop);
        var query = new Query(stream, packet, System.nanoTime(), barrier);
        Batch last = batches.peekLast();
        if (last != null && last.barrier == barrier) {
            last.queries.add(query);
            return;
        }
        var batch = new Batch(barrier);
        batch.queries.add(query);
        batches.add(batch);
        barrier.whenComplete((_, _) -> {
            if (batches.remove(batch)) {
                startQueries(batch);
            }
        });
    }

    /** After two ticks the queries go on to wait in their sessions, where KILL, timeouts and the process list reach them. */
    void onTick() {
        while (!batches.isEmpty() && batches.getFirst().hasSeenTick) {
            startQueries(batches.removeFirst());
        }
        batches.forEach(batch -> batch.hasSeenTick = true);
    }

    private void startQueries(Batch batch) {
        for (Query query : batch.queries) {
            Prefetcher.loadObject(query.stream());
            Prefetcher.loadObject(query.packet());
        }
        for (Query query : batch.queries) {
            if (requestQueue.tryStartRequest()) {
                query.stream().startQuery(query);
            } else {
                requestQueue.addRequest(() -> query.stream().startQuery(query));
            }
        }
    }
}
