package io.blipdb.replication.metrics;

import com.google.common.base.Ticker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** One node's counters. Thread-safe, without contention between threads. */
public final class Counters {
    private static final long MAX_COMMIT_MICROS = TimeUnit.HOURS.toMicros(1);

    private final List<LongAdder> adders =
            Stream.of(Counter.values()).map(_ -> new LongAdder()).toList();

    /** The range is fixed, because a histogram that resizes itself does so by catching an exception. */
    private final Recorder commitMicros = new Recorder(MAX_COMMIT_MICROS, 2);

    private final StageTimers stages;

    public Counters(Ticker ticker) {
        this.stages = new StageTimers(ticker);
    }

    public StageTimers getStages() {
        return stages;
    }

    public void recordCommit(long latencyNanos) {
        increment(Counter.LOCAL_COMMITS);
        commitMicros.recordValue(Math.clamp(TimeUnit.NANOSECONDS.toMicros(latencyNanos), 0, MAX_COMMIT_MICROS));
    }

    public Histogram pollCommitLatencies() {
        return commitMicros.getIntervalHistogram();
    }

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        adders.get(counter.ordinal()).add(amount);
    }

    public long getValue(Counter counter) {
        return adders.get(counter.ordinal()).sum();
    }

    /** Returns a new modifiable map of all values by name, in declaration order. */
    public Map<String, Long> toMap() {
        Map<String, Long> values = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            values.put(counter.name().toLowerCase(Locale.ROOT), getValue(counter));
        }
        stages.addTotalsTo(values);
        return values;
    }
}
