package io.blipdb.replication.lock;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import io.blipdb.replication.HotKey;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Counts conflicts and waits by key, and decides which keys are worth an explicit lock. Thread-safe. */
public final class ContentionTracker {
    private static final int MAX_KEY_COUNT = 4096;

    /** Longer keys share the statistics of their prefix. The key of a locking read can have megabytes. */
    private static final int MAX_KEY_BYTES = 256;

    private static final int REPORTED_KEY_COUNT = 100;

    /** A key is contended once this many conflicts or waits occur within one period. */
    private static final int CONTENTION_THRESHOLD = 4;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CONTENDED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final class KeyStatistics {
        long conflictCount;
        int periodConflictCount;
        long periodStartNanos;
    }

    /** In access order. A cache that admits by frequency could drop a new key before it reaches the threshold. */
    private final SequencedMap<RowKey, KeyStatistics> statistics = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<RowKey, Long> contendedSinceNanosByKey = new ConcurrentHashMap<>();

    /** Has no entry for a counter of which this node knows neither. */
    private final Cache<RowKey, Boolean> isObservedByCounter;

    /** Caffeine rounds access times by up to 1 s, so its expiry only removes entries that are already cold. */
    private final Cache<RowKey, AtomicLong> lastUseNanosByHotCounter;

    private final Ticker ticker;

    private final ScanQueues scanQueues;

    public ContentionTracker(Ticker ticker) {
        this.ticker = ticker;
        this.scanQueues = new ScanQueues(ticker);
        this.lastUseNanosByHotCounter = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MAX_KEY_COUNT)
                .ticker(ticker::read)
                .expireAfterAccess(Duration.ofNanos(2 * CONTENDED_NANOS))
                .build();
        this.isObservedByCounter = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MAX_KEY_COUNT)
                .ticker(ticker::read)
                .expireAfterWrite(Duration.ofSeconds(30))
                .build();
    }

    /** Records a conflict, or a wait that prevented one. Every node sees all waits. */
    public synchronized void recordConflict(byte[] key) {
        var rowKey = createTrackedKey(key);
        KeyStatistics entry = statistics.computeIfAbsent(rowKey, _ -> new KeyStatistics());
        if (statistics.size() > MAX_KEY_COUNT) {
            statistics.pollFirstEntry();
        }
        long nowNanos = ticker.read();
        if (entry.conflictCount++ == 0 || nowNanos - entry.periodStartNanos > PERIOD_NANOS) {
            entry.periodStartNanos = nowNanos;
            entry.periodConflictCount = 0;
        }
        if (++entry.periodConflictCount == CONTENTION_THRESHOLD
                && (contendedSinceNanosByKey.size() < MAX_KEY_COUNT || isContended(rowKey))) {
            contendedSinceNanosByKey.put(rowKey, nowNanos);
        }
    }

    /** Records that a transaction has read the result of its own increment, as it does with a sequence number. */
    public void recordObservedCounter(byte[] key) {
        isObservedByCounter.put(createTrackedKey(key), true);
    }

    /** An observed counter takes no deltas, since their holders would deadlock on the upgrade to EXCLUSIVE. */
    public boolean isObservedCounter(byte[] key) {
        return Boolean.TRUE.equals(isObservedByCounter.getIfPresent(createTrackedKey(key)));
    }

    /** Records that a transaction with an increment of {@code key} has ended, after any {@link #recordObservedCounter}. */
    public void recordCounterUse(byte[] key) {
        isObservedByCounter.asMap().putIfAbsent(createTrackedKey(key), false);
    }

    /** Returns whether a transaction has shown if the counter {@code key} is observed. */
    public boolean hasCounterUse(byte[] key) {
        return isObservedByCounter.getIfPresent(createTrackedKey(key)) != null;
    }

    /** Returns whether the counter is hot, and a transaction has shown that it is not observed. */
    public boolean takesDeltas(byte[] key) {
        return Boolean.FALSE.equals(isObservedByCounter.getIfPresent(createTrackedKey(key))) && isHotCounter(key);
    }

    /** Returns whether transactions have queued for the counter {@code key}, and have used it without a pause since. */
    public boolean isHotCounter(byte[] key) {
        var rowKey = createTrackedKey(key);
        boolean isContended = isContended(rowKey);
        AtomicLong lastUseNanos = isContended
                ? lastUseNanosByHotCounter.get(rowKey, _ -> new AtomicLong(ticker.read()))
                : lastUseNanosByHotCounter.getIfPresent(rowKey);
        if (lastUseNanos == null) {
            return false;
        }
        long nowNanos = ticker.read();
        boolean isHot = isContended || nowNanos - lastUseNanos.get() < CONTENDED_NANOS;
        if (isHot) {
            lastUseNanos.set(nowNanos);
        }
        return isHot;
    }

    public ScanQueues getScanQueues() {
        return scanQueues;
    }

    public synchronized List<HotKey> getHotKeys() {
        return statistics.entrySet().stream()
                .map(entry -> new HotKey(entry.getKey().bytes(), entry.getValue().conflictCount))
                .sorted(Comparator.comparingLong(HotKey::conflictCount).reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList();
    }

    public boolean isContended(byte[] key) {
        return !contendedSinceNanosByKey.isEmpty() && isContended(createTrackedKey(key));
    }

    private boolean isContended(RowKey key) {
        return contendedSinceNanosByKey.containsKey(key);
    }

    static RowKey createTrackedKey(byte[] key) {
        return new RowKey(Keys.truncateKey(key, MAX_KEY_BYTES));
    }

    void onTick(long nowNanos) {
        scanQueues.onTick(nowNanos);
        contendedSinceNanosByKey
                .values()
                .removeIf(contendedSinceNanos -> nowNanos - contendedSinceNanos > CONTENDED_NANOS);
    }
}
