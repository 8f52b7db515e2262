package io.blipdb.mysql;

import com.google.common.collect.Lists;
import io.blipdb.replication.Prefetcher;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.BatchedQuery;
import io.blipdb.sql.session.QueryBatch;
import io.blipdb.sql.session.SqlEngine;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds a channel's autocommit queries until their shared read barrier has completed. A {@link QueryBatch} then answers
 * them without their sessions, whose objects are out of the CPU's cache. Any other query visits its session once.
 */
final class QueryBatches {
    /** So many queries share a snapshot, and a turn in the {@link RequestQueue}. */
    private static final int MAX_SLICE_LENGTH = 32;

    /** A request that has not reached its session. */
    record Query(StreamTransport stream, byte[] packet, BatchedQuery statement) {}

    private static final class Batch {
        private final CompletableFuture<@Nullable Void> barrier;
        private final List<Query> queries = new ArrayList<>();
        private boolean hasSeenTick;

        Batch(CompletableFuture<@Nullable Void> barrier) {
            this.barrier = barrier;
        }
    }

    private final SqlEngine engine;
    private final ChannelService channels;
    private final Executor eventLoop;
    private final RequestQueue requestQueue;
    private final RequestMeter requestMeter;
    private final Deque<Batch> batches = new ArrayDeque<>();

    QueryBatches(LoopConnections loop, ChannelService channels, Executor eventLoop) {
        engine = loop.getResources().engine();
        requestMeter = loop.getRequestMeter();
        this.channels = channels;
        this.eventLoop = eventLoop;
        requestQueue = loop.getRequestQueue();
    }

    /** Returns false unless earlier statements suggest that {@code packet} is a plain query. */
    boolean tryAddQuery(StreamTransport stream, byte[] packet) {
        RequestText text = RequestText.ofBytes(packet, CommandDispatcher.QUERY_TEXT_INDEX);
        boolean isQuery = packet.length <= engine.getGlobalVariables().getInteger(SystemVariable.MAX_ALLOWED_PACKET)
                && engine.isKnownQuery(text);
        if (isQuery) {
            addQuery(stream, packet, text);
        }
        return isQuery;
    }

    @SuppressWarnings("ReferenceEquality") // Callers share the future of a round that has not started.
    private void addQuery(StreamTransport stream, byte[] packet, RequestText text) {
        CompletableFuture<@Nullable Void> barrier = channels.awaitBarrier(eventLoop);
        var query = new Query(stream, packet, new BatchedQuery(text, System.nanoTime(), barrier));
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
        for (List<Query> slice : Lists.partition(batch.queries, MAX_SLICE_LENGTH)) {
            if (requestQueue.tryStartRequests(slice.size())) {
                startSlice(slice, batch.barrier);
            } else {
                requestQueue.addRequests(slice.size(), () -> startSlice(slice, batch.barrier));
            }
        }
    }

    private void startSlice(List<Query> slice, CompletableFuture<@Nullable Void> barrier) {
        Query[] queries = slice.toArray(new Query[0]);
        prefetchQueries(queries);
        try (var responder = new BatchResponder(new QueryBatch(engine, eventLoop, barrier), requestMeter)) {
            for (Query query : queries) {
                query.stream().startQuery(query, responder);
            }
        }
    }

    /** Each call overlaps the cache misses of one level of references. */
    private static void prefetchQueries(Query[] queries) {
        @Nullable Object[] objects = new Object[3 * queries.length];
        for (int index = 0; index < queries.length; index++) {
            objects[3 * index] = queries[index].stream();
            objects[3 * index + 1] = queries[index].packet();
            objects[3 * index + 2] = queries[index].statement();
        }
        Prefetcher.loadObjects(objects);
        @Nullable IdleConnection[] connections = new IdleConnection[queries.length];
        for (int index = 0; index < queries.length; index++) {
            connections[index] = queries[index].stream().findIdleConnection();
        }
        Prefetcher.loadObjects((Object[]) connections);
        for (int index = 0; index < queries.length; index++) {
            IdleConnection connection = connections[index];
            if (connection != null) {
                objects[3 * index] = connection.timeouts();
                objects[3 * index + 1] = connection.session().getSession();
                objects[3 * index + 2] = connection.session().getState();
            }
        }
        Prefetcher.loadObjects(objects);
    }
}
