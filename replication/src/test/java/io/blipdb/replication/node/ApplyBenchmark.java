package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkState;
import static io.blipdb.replication.testing.Rows.createKey;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.apply.Applier;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.ConflictWindow;
import io.blipdb.replication.certification.MutationBatch;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.SharedSnapshot;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.buffer.BufferedStore;
import io.blipdb.storage.memory.MemoryStore;
import io.blipdb.storage.rocks.RocksSettings;
import io.blipdb.storage.rocks.RocksStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures certification and apply of on-sale writesets at full speed, then reads of hot seats while 30,000 writesets/s
 * are applied. Run {@code main} with an empty directory and a core count as arguments.
 */
final class ApplyBenchmark {
    private static final int SEATS = 100;
    private static final int SEAT_COUNT = 2_000_000;
    private static final int WRITESET_COUNT = 600_000;
    private static final int PEAK_RATE = 30_000;
    private static final int IN_FLIGHT_COUNT = Integer.getInteger("inFlightCount", 300);
    private static final int PACED_SECONDS = 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private int writesetCount;

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        var settings = new RocksSettings(3L << 30, Integer.parseInt(arguments[1]));
        try (Store store = new BufferedStore(RocksStore.open(directory, settings), 900 << 20)) {
            new ApplyBenchmark().runPhases(store);
        }
    }

    private void runPhases(Store store) {
        store.write(IntStream.range(0, SEAT_COUNT)
                .<Mutation>mapToObj(seat -> new Mutation.Put(createKey(SEATS, seat), createValue(40)))
                .toList());
        var applier = new Applier(
                store,
                new LoopbackGroup(),
                new Rows(),
                ConflictWindow.DEFAULT_CAPACITY_BYTES,
                new Counters(),
                Ticker.systemTicker());
        applyBatches(applier, createBatches(WRITESET_COUNT / 6, 1000), 0);
        List<DeliveryBatch> backlog = createBatches(WRITESET_COUNT, 1000);
        measureCertification(backlog);
        long startCpuNanos = readProcessCpuNanos();
        long startNanos = System.nanoTime();
        applyBatches(applier, backlog, 0);
        System.out.printf(
                "catch-up: %.0f writesets/s, %.1f us of CPU each%n",
                WRITESET_COUNT * 1e9 / (System.nanoTime() - startNanos),
                (readProcessCpuNanos() - startCpuNanos) / 1e3 / WRITESET_COUNT);

        List<DeliveryBatch> paced = createBatches(PEAK_RATE * PACED_SECONDS, PEAK_RATE / 1000);
        Thread writer = Thread.ofPlatform().start(() -> applyBatches(applier, paced, 1_000_000));
        measureReads(applier.getAppliedState(), writer);
        applier.getAppliedState().close();
    }

    private static void measureCertification(List<DeliveryBatch> batches) {
        var certifier = new Certifier(new Rows(), ConflictWindow.DEFAULT_CAPACITY_BYTES);
        long startNanos = System.nanoTime();
        for (DeliveryBatch batch : batches) {
            var mutations = new MutationBatch(new MemoryStore()::createSnapshot);
            for (Delivery delivery : batch.deliveries()) {
                certifier.certifyWriteset(
                        delivery.seqno(), Writeset.decode(((Delivery.Message) delivery).payload()), mutations);
            }
        }
        System.out.printf(
                "decoding and certification: %.2f us%n", (System.nanoTime() - startNanos) / 1e3 / WRITESET_COUNT);
    }

    private static void applyBatches(Applier applier, List<DeliveryBatch> batches, long intervalNanos) {
        long[] durations = new long[batches.size()];
        long firstNanos = System.nanoTime();
        for (int index = 0; index < durations.length; index++) {
            LockSupport.parkNanos(firstNanos + index * intervalNanos - System.nanoTime());
            long startNanos = System.nanoTime();
            if (intervalNanos > 0) {
                applier.enqueueBatch(batches.get(index));
            } else if (index == 0) {
                batches.forEach(applier::enqueueBatch);
            }
            applier.applyQueuedBatches(new SilentListener());
            durations[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(durations);
        System.out.printf(
                "batches of %d: median %.2f ms, p99 %.2f ms, max %.2f ms%n",
                batches.getFirst().deliveries().size(),
                durations[durations.length / 2] / 1e6,
                durations[durations.length * 99 / 100] / 1e6,
                durations[durations.length - 1] / 1e6);
    }

    private void measureReads(AppliedState state, Thread writer) {
        long getNanos = 0;
        long scanNanos = 0;
        long roundCount = 0;
        for (; writer.isAlive(); roundCount++) {
            try (SharedSnapshot snapshot = state.acquireSnapshot()) {
                long startNanos = System.nanoTime();
                requireNonNull(snapshot.getContents().get(createKey(SEATS, chooseSeat()), false));
                long scanStartNanos = System.nanoTime();
                int seat = chooseSeat();
                try (StoreCursor cursor = snapshot.getContents()
                        .scan(createKey(SEATS, seat), createKey(SEATS, seat + 20), false, false)) {
                    while (cursor.next()) {
                        checkState(cursor.getKey().length < cursor.getValue().length);
                    }
                }
                getNanos += scanStartNanos - startNanos;
                scanNanos += System.nanoTime() - scanStartNanos;
            }
        }
        System.out.printf(
                "get %.2f us, 20-row scan %.2f us%n", getNanos / 1e3 / roundCount, scanNanos / 1e3 / roundCount);
    }

    private List<DeliveryBatch> createBatches(int totalCount, int batchSize) {
        return Stream.generate(() ->
                        Stream.generate(this::createDelivery).limit(batchSize).toList())
                .limit(totalCount / batchSize)
                .map(batch -> new DeliveryBatch(
                        batch, new DeliveryPosition(batch.getLast().seqno(), new byte[0])))
                .toList();
    }

    /** Two seats and their locked range, a booking, two tickets, and three index entries, two of them random. */
    private Delivery createDelivery() {
        int id = ++writesetCount;
        int seat = chooseSeat();
        var encoder = new WritesetEncoder(id, 1200);
        encoder.addRead(
                new Access(AccessKind.EXCLUSIVE, createKey(SEATS, seat), createKey(SEATS, seat + 2), ColumnMask.ALL));
        IntStream.range(0, 3)
                .forEach(table -> encoder.addRead(Access.ofKey(AccessKind.READ, createKey(0, table), ColumnMask.ALL)));
        for (int offset = 0; offset < 2; offset++) {
            addWrite(encoder, SEATS, seat + offset, 40);
            addWrite(encoder, SEATS + 1, 2 * id + offset, 60);
            addWrite(encoder, SEATS + 2 + offset, random.nextInt(), 8);
        }
        addWrite(encoder, SEATS + 4, id, 700);
        addWrite(encoder, SEATS + 5, id, 8);
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, Math.max(0, id - IN_FLIGHT_COUNT));
        return new Delivery.Message(id, 0, payload, null);
    }

    private void addWrite(WritesetEncoder encoder, int keyspaceId, int id, int valueBytes) {
        encoder.addWrite(
                Access.ofKey(AccessKind.WRITE, createKey(keyspaceId, id), ColumnMask.ALL), createValue(valueBytes));
    }

    /** 80% of the accesses go to 5% of the seats. */
    private int chooseSeat() {
        return random.nextInt(random.nextInt(5) == 0 ? SEAT_COUNT - 20 : SEAT_COUNT / 20);
    }

    /** Returns a value that compresses to half its size. */
    private byte[] createValue(int sizeBytes) {
        byte[] randomHalf = new byte[sizeBytes / 2];
        random.nextBytes(randomHalf);
        return Arrays.copyOf(randomHalf, sizeBytes);
    }

    private static long readProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private record SilentListener() implements Applier.Listener {
        @Override
        public void onLocalVerdict(Object context, long seqno, Verdict verdict, CompletionBatch completions) {}

        @Override
        public void onMarker(Delivery.Message marker) {}

        @Override
        public void onCertified(long seqno, long runningHash) {}
    }
}
