package io.blipdb.replication.node;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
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
 * memory in MiB, and LZ4 or ZSTD. A run of 0 seconds leaves only the history, which a later run can use. Its results are in {@code journal/apply-redesign.md}.
 */
final class ApplyBenchmark {
    /** Without pacing, two builds can run side by side on two saturated cores each, and meet the same noise. */
    private static final boolean IS_PACED = !Boolean.getBoolean("blipdb.unpaced");

    private static final int MAX_PENDING_READ_COUNT = 9;
    private static final int BATCH_WRITESET_COUNT = 30;
    private static final int BATCHES_PER_SECOND = 1000;
    private static final int GENERATED_BATCH_COUNT = 4;
    private static final int MEMBER_COUNT = 5;
    private static final int REPORT_INTERVAL_SECONDS = 20;
    private static final int BACKLOG_WRITESET_COUNT = 240_000;
    private static final int BACKLOG_BATCH_SIZE = 500;
    private static final int CATCH_UP_COUNT = 3;
    private static final int EVICTED_WORD_COUNT = (2 << 20) / Long.BYTES;
    private static final int WORDS_PER_CACHE_LINE = 8;

    private final OnSaleModel model = new OnSaleModel();
    private final ExecutorService generator = createExecutor("generator", 1);
    private final ExecutorService readers = createExecutor("reader", 4);
    private final ExecutorService writer = createExecutor("store-write", 1);
    private final long[] evictingWords = new long[32 * EVICTED_WORD_COUNT];
    private final Applier applier;
    private long storeNanos;
    private int flushCount;

    private ApplyBenchmark(Store store) {
        applier = new Applier(
                measureWrites(store),
                new LoopbackGroup(),
                new LockManager(
                        new LoopbackGroup(),
                        new ContentionTracker(Ticker.systemTicker()),
                        new Counters(Ticker.systemTicker()),
                        Ticker.systemTicker()),
                new Rows(),
                ConflictWindow.DEFAULT_CAPACITY_BYTES,
                new Counters(Ticker.systemTicker()),
                writer,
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
        var settings = new RocksSettings(memoryBytes / 7, Runtime.getRuntime().availableProcessors(), compression);
        return new BufferedStore(RocksStore.open(directory, settings), memoryBytes / 28 * 3, memoryBytes / 14, null);
    }

    private static ExecutorService createExecutor(String name, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name(name).factory());
    }

    /** Without a backlog one thread runs both stages, so the time of the second is taken at the store. */
    private Store measureWrites(Store store) {
        return Reflection.newProxy(Store.class, (_, method, arguments) -> {
            long startNanos = System.nanoTime();
            Object result = method.invoke(store, arguments);
            if (method.getName().equals("write")) {
                storeNanos += System.nanoTime() - startNanos;
            }
            flushCount += method.getName().equals("flushLazily") ? 1 : 0;
            return result;
        });
    }

    private void runPhases(long historyBytes, int loadSeconds) {
        long bookingCount = historyBytes / OnSaleModel.PAST_BOOKING_BYTES;
        if (applier.getPosition().seqno() == 0) {
            applyBatch(generateBatch(model::openChannels).join());
            loadRows("history", bookingCount, model::createHistoryLoad);
        } else {
            model.skipHistory(bookingCount, applier.getPosition().seqno());
        }
        if (loadSeconds > 0) {
            measureSale(loadSeconds);
        } else {
            var _ = applier.startFlush();
        }
        readers.close();
        applier.getAppliedState().close();
    }

    private void measureSale(int loadSeconds) {
        long writesetCount = (long) loadSeconds * BATCHES_PER_SECOND * BATCH_WRITESET_COUNT
                + CATCH_UP_COUNT * BACKLOG_WRITESET_COUNT;
        loadRows(
                "seats",
                OnSaleModel.computeEventCount(writesetCount) * OnSaleModel.SEATS_PER_EVENT,
                model::createSeatLoad);
        measurePeakLoad();
        var meter = new ResourceMeter();
        int intervalCount = loadSeconds / REPORT_INTERVAL_SECONDS - 1;
        for (int interval = 0; interval < intervalCount; interval++) {
            measurePeakLoad();
        }
        long measuredCount = (long) intervalCount * REPORT_INTERVAL_SECONDS * BATCHES_PER_SECOND * BATCH_WRITESET_COUNT;
        System.out.println("after the first interval: " + meter.formatCosts(Math.max(1, measuredCount)));
        for (int round = 0; round < CATCH_UP_COUNT && IS_PACED; round++) {
            measureCatchUp();
        }
    }

    private void loadRows(String name, long rowCount, Supplier<List<Delivery>> source) {
        var meter = new ResourceMeter();
        long maxBatchNanos = 0;
        CompletableFuture<DeliveryBatch> next = generateBatch(source);
        for (long index = 1; index < rowCount / OnSaleModel.ROWS_PER_LOAD; index++) {
            DeliveryBatch batch = next.join();
            next = generateBatch(source);
            long startNanos = System.nanoTime();
            applyBatch(batch);
            maxBatchNanos = Math.max(maxBatchNanos, System.nanoTime() - startNanos);
        }
        applyBatch(next.join());
        System.out.printf("%s: max %.1f ms, %s%n", name, maxBatchNanos / 1e6, meter.formatCosts(rowCount));
    }

    /** Latency counts from each batch's scheduled arrival, so that a stall also delays the batches behind it. */
    private void measurePeakLoad() {
        long[] latencyNanos = new long[REPORT_INTERVAL_SECONDS * BATCHES_PER_SECOND];
        Queue<CompletableFuture<DeliveryBatch>> generated = new ArrayDeque<>();
        var reads = new CompletableFuture<?>[latencyNanos.length];
        var meter = new ResourceMeter();
        long startNanos = System.nanoTime();
        long applyNanos = 0;
        long evictionNanos = 0;
        long maxFlushBatchNanos = 0;
        storeNanos = 0;
        for (int index = 0; index < latencyNanos.length; index++) {
            while (generated.size() < Math.min(GENERATED_BATCH_COUNT, latencyNanos.length - index)) {
                generated.add(generateBatch(() -> model.createSales(BATCH_WRITESET_COUNT)));
            }
            long arrivalNanos = startNanos + index * 1_000_000_000L / BATCHES_PER_SECOND;
            if (IS_PACED) {
                evictionNanos += evictCpuCaches(index);
                LockSupport.parkNanos(arrivalNanos - System.nanoTime());
            } else if (index > MAX_PENDING_READ_COUNT) {
                reads[index - MAX_PENDING_READ_COUNT].join();
            }
            DeliveryBatch batch = generated.remove().join();
            int earlierFlushCount = flushCount;
            long batchStartNanos = System.nanoTime();
            applyBatch(batch);
            long batchNanos = System.nanoTime() - batchStartNanos;
            applyNanos += batchNanos;
            maxFlushBatchNanos = Math.max(maxFlushBatchNanos, flushCount > earlierFlushCount ? batchNanos : 0);
            latencyNanos[index] = System.nanoTime() - arrivalNanos;
            reads[index] = CompletableFuture.runAsync(this::executeReads, readers);
        }
        CompletableFuture.allOf(reads).join();
        Arrays.sort(latencyNanos);
        long writesetCount = (long) latencyNanos.length * BATCH_WRITESET_COUNT;
        System.out.printf(
                "peak: serial %.1f us, buffer %.1f us, cache eviction %.1f us, flush %.1f ms, p99 %.1f ms, max %.1f ms, %s%n",
                (applyNanos - storeNanos) / 1e3 / writesetCount,
                storeNanos / 1e3 / writesetCount,
                evictionNanos / 1e3 / writesetCount,
                maxFlushBatchNanos / 1e6,
                latencyNanos[latencyNanos.length * 99 / 100] / 1e6,
                latencyNanos[latencyNanos.length - 1] / 1e6,
                meter.formatCosts(writesetCount));
    }

    /** On a node, event loops run on the same core between two batches. Returns the time taken. */
    private long evictCpuCaches(int batchIndex) {
        long startNanos = System.nanoTime();
        int startIndex = batchIndex % (evictingWords.length / EVICTED_WORD_COUNT) * EVICTED_WORD_COUNT;
        for (int index = 0; index < EVICTED_WORD_COUNT; index += WORDS_PER_CACHE_LINE) {
            evictingWords[startIndex + index]++;
        }
        return System.nanoTime() - startNanos;
    }

    private void measureCatchUp() {
        List<DeliveryBatch> backlog = Stream.generate(() -> generateBatch(() -> model.createSales(BACKLOG_BATCH_SIZE))
                        .join())
                .limit(BACKLOG_WRITESET_COUNT / BACKLOG_BATCH_SIZE)
                .toList();
        var meter = new ResourceMeter();
        backlog.forEach(applier::enqueueBatch);
        while (applier.hasQueuedBatches()) {
            applier.applyQueuedBatches(new SilentListener());
        }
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

    private CompletableFuture<DeliveryBatch> generateBatch(Supplier<List<Delivery>> source) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Delivery> deliveries = source.get();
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
