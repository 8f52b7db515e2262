package io.blipdb.replication.lock;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.blipdb.replication.HotKey;
import io.blipdb.replication.RowKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Counts conflicts by key, and decides which keys are worth a round trip to the lock server. Thread-safe. */
public final class ContentionTracker {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int REPORTED_KEY_COUNT = 100;

    /** A key is contended once this many conflicts between nodes occur within one period. */
    private static final int CONTENTION_THRESHOLD = 4;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CONTENDED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final class KeyStatistics {
        long conflictCount;
        int periodConflictCount;
        long periodStartNanos;
    }

    private final Cache<RowKey, KeyStatistics> statistics = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_KEY_COUNT)
            .build();
    private final Map<RowKey, Long> announcementNanosByKey = new ConcurrentHashMap<>();
    private final Cache<RowKey, Boolean> observedCounters;
    private final Cache<RowKey, Boolean> hotCounters;
    private final LockOutbox outbox;
    private final Ticker ticker;

    ContentionTracker(LockOutbox outbox, Ticker ticker) {
        this.outbox = outbox;
        this.ticker = ticker;
        this.hotCounters = CacheBuilder.newBuilder()
                .maximumSize(MAX_KEY_COUNT)
                .ticker(ticker)
                .expireAfterAccess(Duration.ofNanos(CONTENDED_NANOS))
                .build();
        this.observedCounters = CacheBuilder.newBuilder()
                .maximumSize(MAX_KEY_COUNT)
                .ticker(ticker)
                .expireAfterWrite(Duration.ofSeconds(30))
                .build();
    }

    /** Records a conflict, or a wait that prevented one, between transactions of different nodes. */
    public synchronized void recordConflict(byte[] key) {
        var rowKey = new RowKey(key);
        KeyStatistics entry = statistics.asMap().computeIfAbsent(rowKey, _ -> new KeyStatistics());
        long nowNanos = ticker.read();
        if (entry.conflictCount++ == 0 || nowNanos - entry.periodStartNanos > PERIOD_NANOS) {
            entry.periodStartNanos = nowNanos;
            entry.periodConflictCount = 0;
        }
        // The winning node sees no conflicts, so it must be told, or it would starve the others.
        if (++entry.periodConflictCount == CONTENTION_THRESHOLD) {
            outbox.sendToAll(new LockMessage.Contended(rowKey));
        }
    }

    /** Records that a transaction has read the result of its own delta, as it does with a sequence number. */
    public void recordObservedCounter(byte[] key) {
        observedCounters.put(new RowKey(key), true);
    }

    /** An observed counter takes no deltas, since their holders would deadlock on the upgrade to EXCLUSIVE. */
    public boolean isObservedCounter(byte[] key) {
        return observedCounters.getIfPresent(new RowKey(key)) != null;
    }

    /** Returns whether transactions have queued for the counter {@code key}, and have used it without a pause since. */
    public boolean isHotCounter(byte[] key) {
        var rowKey = new RowKey(key);
        if (isContended(rowKey)) {
            hotCounters.put(rowKey, true);
        }
        return hotCounters.getIfPresent(rowKey) != null;
    }

    /** Records a long queue of this node's transactions for {@code key}. */
    void recordLocalQueue(RowKey key) {
        hotCounters.put(key, true);
    }

    public synchronized List<HotKey> getHotKeys() {
        return statistics.asMap().entrySet().stream()
                .map(entry -> new HotKey(entry.getKey().bytes(), entry.getValue().conflictCount))
                .sorted(Comparator.comparingLong(HotKey::conflictCount).reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList();
    }

    public boolean isContended(byte[] key) {
        return !announcementNanosByKey.isEmpty() && isContended(new RowKey(key));
    }

    boolean isContended(RowKey key) {
        return announcementNanosByKey.containsKey(key);
    }

    /** Returns whether this call has made {@code key} contended. */
    boolean markContended(RowKey key, long nowNanos) {
        return (announcementNanosByKey.size() < MAX_KEY_COUNT || isContended(key))
                && announcementNanosByKey.put(key, nowNanos) == null;
    }

    void onTick(long nowNanos) {
        announcementNanosByKey.values().removeIf(announcementNanos -> nowNanos - announcementNanos > CONTENDED_NANOS);
    }
}
