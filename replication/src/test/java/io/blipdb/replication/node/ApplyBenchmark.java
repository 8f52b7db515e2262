package io.blipdb.replication.node;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.replication.apply.Applier;
import io.blipdb.replication.capture.ChangeCapture;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.lock.ContentionTracker;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.Store;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.rocks.Compression;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures one of five nodes below SQL: a bulk load, then 30,000 writesets/s with a fifth of their reads, then catch-up
 * and a restart. The arguments are an empty directory, the gigabytes of history, the seconds of load, the node's
 * memory in MiB, and LZ4 or ZSTD. Its results are in {@code journal/storage-engine.md}.
 */
final class ApplyBenchmark {
    private static final int BATCH_WRITESET_COUNT = 30;
    private static final int BATCHES_PER_SECOND = 1000;
    private static final int GENERATED_BATCH_COUNT = 4;
    private static final int MEMBER_COUNT = 5;
    private static final int REPORT_INTERVAL_SECONDS = 30;
    private static final int BACKLOG_WRITESET_COUNT = 240_000;
    private static final int BACKLOG_BATCH_SIZE = 500;
    private static final int CATCH_UP_COUNT = 3;

    private final OnSaleModel model = new OnSaleModel();
    private final ExecutorService generator = createExecutor("generator", 1);
    private final ExecutorService readers = createExecutor("reader", 4);
    private final Applier applier;

    private ApplyBenchmark(Store store) {
        applier = new Applier(
                store,
                new LoopbackGroup(),
                new LockManager(
                        new LoopbackGroup(),
                        new ContentionTracker(Ticker.systemTicker()),
                        new Counters(),
                        Ticker.systemTicker()),
                new Rows(),
                ConflictWindow.DEFAULT_CAPACITY_BYTES,
                new Counters(),
                createExecutor("store-write", 1),
                createExecutor("replica-worker", 1),
                new ChangeCapture(null, new Rows(), _ -> {}),
                Ticker.systemTicker());
    }

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        long historyBytes = (long) (Double.parseDouble(arguments[1]) * 1e9);
        int loadSeconds = Integer.parseInt(arguments[2]);
        long memoryBytes = Long.parseLong(arguments[3]) << 20;
        Compression compression = Compression.valueOf(arguments[4]);
        try (Store store = openStore(directory, memoryBytes, compression)) {
            new ApplyBenchmark(store).runPhases(historyBytes, loadSeconds);
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (Store store = openStore(directory, memoryBytes, compression)) {
            new ApplyBenchmark(store).applier.getAppliedState().close();
            System.out.println("restart: " + stopwatch);
        }
    }

    private static Store openStore(Path directory, long memoryBytes, Compression compression) {
        var settings = new RocksSettings(memoryBytes / 4, Runtime.getRuntime().availableProcessors(), compression);
        return new BufferedStore(RocksStore.open(directory, settings), memoryBytes / 9);
    }

    private static ExecutorService createExecutor(String name, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name(name).factory());
    }

    private void runPhases(long historyBytes, int loadSeconds) {
        long writesetCount = (long) loadSeconds * BATCHES_PER_SECOND * BATCH_WRITESET_COUNT
                + CATCH_UP_COUNT * BACKLOG_WRITESET_COUNT;
        loadRows("history", historyBytes / OnSaleModel.PAST_BOOKING_BYTES, model::createHistoryLoad);
        loadRows(
                "seats",
                OnSaleModel.computeEventCount(writesetCount) * OnSaleModel.SEATS_PER_EVENT,
                model::createSeatLoad);
        for (int seconds = 0; seconds < loadSeconds; seconds += REPORT_INTERVAL_SECONDS) {
            measurePeakLoad();
        }
        for (int round = 0; round < CATCH_UP_COUNT; round++) {
            measureCatchUp();
        }
        readers.close();
        applier.getAppliedState().close();
    }

    private void loadRows(String name, long rowCount, Supplier<Delivery> source) {
        var meter = new ResourceMeter();
        CompletableFuture<DeliveryBatch> next = generateBatch(source, 1);
        for (long index = 1; index < rowCount / OnSaleModel.ROWS_PER_LOAD; index++) {
            DeliveryBatch batch = next.join();
            next = generateBatch(source, 1);
            applyBatch(batch);
        }
        applyBatch(next.join());
        System.out.println(name + ": " + meter.formatCosts(rowCount));
    }

    /** Latency counts from each batch's scheduled arrival, so that a stall also delays the batches behind it. */
    private void measurePeakLoad() {
        long[] latencyNanos = new long[REPORT_INTERVAL_SECONDS * BATCHES_PER_SECOND];
        Queue<CompletableFuture<DeliveryBatch>> generated = new ArrayDeque<>();
        var reads = new CompletableFuture<?>[latencyNanos.length];
        var meter = new ResourceMeter();
        long startNanos = System.nanoTime();
        for (int index = 0; index < latencyNanos.length; index++) {
            while (generated.size() < Math.min(GENERATED_BATCH_COUNT, latencyNanos.length - index)) {
                generated.add(generateBatch(model::createSale, BATCH_WRITESET_COUNT));
            }
            long arrivalNanos = startNanos + index * 1_000_000_000L / BATCHES_PER_SECOND;
            LockSupport.parkNanos(arrivalNanos - System.nanoTime());
            applyBatch(generated.remove().join());
            latencyNanos[index] = System.nanoTime() - arrivalNanos;
            reads[index] = CompletableFuture.runAsync(this::executeReads, readers);
        }
        CompletableFuture.allOf(reads).join();
        Arrays.sort(latencyNanos);
        System.out.printf(
                "peak: p99 %.1f ms, max %.1f ms, %s%n",
                latencyNanos[latencyNanos.length * 99 / 100] / 1e6,
                latencyNanos[latencyNanos.length - 1] / 1e6,
                meter.formatCosts((long) latencyNanos.length * BATCH_WRITESET_COUNT));
    }

    private void measureCatchUp() {
        List<DeliveryBatch> backlog = Stream.generate(() ->
                        generateBatch(model::createSale, BACKLOG_BATCH_SIZE).join())
                .limit(BACKLOG_WRITESET_COUNT / BACKLOG_BATCH_SIZE)
                .toList();
        var meter = new ResourceMeter();
        backlog.forEach(this::applyBatch);
        System.out.println("catch-up: " + meter.formatCosts(BACKLOG_WRITESET_COUNT));
    }

    private void executeReads() {
        var random = new SplittableRandom();
        try (SharedSnapshot snapshot = applier.getAppliedState().acquireSnapshot()) {
            for (int index = 0; index < BATCH_WRITESET_COUNT / MEMBER_COUNT; index++) {
                model.executeReads(snapshot.getContents(), random);
            }
        }
    }

    private void applyBatch(DeliveryBatch batch) {
        applier.enqueueBatch(batch);
        applier.applyQueuedBatches(new SilentListener());
    }

    private CompletableFuture<DeliveryBatch> generateBatch(Supplier<Delivery> source, int deliveryCount) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Delivery> deliveries =
                            Stream.generate(source).limit(deliveryCount).toList();
                    return new DeliveryBatch(
                            deliveries,
                            new DeliveryPosition(deliveries.getLast().seqno(), new byte[0]));
                },
                generator);
    }

    private record SilentListener() implements Applier.Listener {
        @Override
        public void onLocalVerdict(Object context, long seqno, Verdict verdict, CompletionBatch completions) {}

        @Override
        public void onMarker(Delivery.Message marker) {}

        @Override
        public void onCertified(long seqno, long runningHash) {}

        @Override
        public void onTrailerDue(Object context) {}
    }
}
