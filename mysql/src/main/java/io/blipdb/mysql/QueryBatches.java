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
    record Query(StreamTransport stream, byte[] packet, long arrivalNanos) {}

    private static final class Batch {
        private final List<Query> queries;
        private final CompletableFuture<@Nullable Void> barrier;
        private boolean hasSeenTick;

        Batch(List<Query> queries, CompletableFuture<@Nullable Void> barrier) {
            this.queries = queries;
            this.barrier = barrier;
        }
    }

    private final ChannelService channels;
    private final Executor eventLoop;
    private final RequestQueue requestQueue;
    private final Deque<Batch> batches = new ArrayDeque<>();
    private List<Query> newQueries = new ArrayList<>();

    QueryBatches(ChannelService channels, Executor eventLoop, RequestQueue requestQueue) {
        this.channels = channels;
        this.eventLoop = eventLoop;
        this.requestQueue = requestQueue;
    }

    /** The barrier follows the rest of the channel's input. Otherwise the first query would take a round for itself. */
    void addQuery(StreamTransport stream, byte[] packet) {
        if (newQueries.isEmpty()) {
            eventLoop.execute(this::requestBarrier);
        }
        newQueries.add(new Query(stream, packet, System.nanoTime()));
    }

    /** After two ticks the queries go on to wait in their sessions, where KILL, timeouts and the process list reach them. */
    void onTick() {
        while (!batches.isEmpty() && batches.getFirst().hasSeenTick) {
            startQueries(batches.removeFirst());
        }
        batches.forEach(batch -> batch.hasSeenTick = true);
    }

    private void requestBarrier() {
        var batch = new Batch(newQueries, channels.awaitBarrier(eventLoop));
        newQueries = new ArrayList<>();
        batches.add(batch);
        batch.barrier.whenComplete((_, _) -> {
            if (batches.remove(batch)) {
                startQueries(batch);
            }
        });
    }

    private void startQueries(Batch batch) {
        for (Query query : batch.queries) {
            Prefetcher.loadObject(query.stream());
            Prefetcher.loadObject(query.packet());
        }
        for (Query query : batch.queries) {
            if (requestQueue.tryStartRequest()) {
                query.stream().startQuery(query, batch.barrier);
            } else {
                requestQueue.addRequest(() -> query.stream().startQuery(query, batch.barrier));
            }
        }
    }
}
