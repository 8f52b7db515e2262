package io.blipdb.replication.metrics;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The count and total time of each {@link Stage}. Thread-safe, without contention between threads. */
public final class StageTimers {
    private record Totals(LongAdder count, LongAdder nanos) {}

    private final Ticker ticker;
    private final List<Totals> totals = Stream.of(Stage.values())
            .map(_ -> new Totals(new LongAdder(), new LongAdder()))
            .toList();

    public StageTimers(Ticker ticker) {
        this.ticker = ticker;
    }

    public long getTimeNanos() {
        return ticker.read();
    }

    /** Records that {@code stage} ends now, and returns the time, which is the start of the next stage. */
    @CanIgnoreReturnValue
    public long finishStage(Stage stage, long startNanos) {
        long nowNanos = ticker.read();
        recordStage(stage, nowNanos - startNanos);
        return nowNanos;
    }

    public void recordStage(Stage stage, long elapsedNanos) {
        Totals stageTotals = totals.get(stage.ordinal());
        stageTotals.count().increment();
        stageTotals.nanos().add(elapsedNanos);
    }

    void addTotalsTo(Map<String, Long> values) {
        for (Stage stage : Stage.values()) {
            Totals stageTotals = totals.get(stage.ordinal());
            values.put(stage.getCountName(), stageTotals.count().sum());
            values.put(
                    stage.getMicrosName(),
                    TimeUnit.NANOSECONDS.toMicros(stageTotals.nanos().sum()));
        }
    }
}
