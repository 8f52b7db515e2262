package io.blipdb.testkit.simulation.environment;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what happened in a simulation, which shows what a sweep has covered, and optionally prints it. */
public final class Trace {
    private final Scheduler scheduler;
    private final @Nullable Consumer<String> output;
    private final Multiset<String> counts = TreeMultiset.create();

    public Trace(Scheduler scheduler, @Nullable Consumer<String> output) {
        this.scheduler = scheduler;
        this.output = output;
    }

    public Multiset<String> getCounts() {
        return counts;
    }

    public void recordEvent(String category, Object... details) {
        counts.add(category);
        if (output != null) {
            output.accept(
                    "%9.3f ms  %s %s".formatted(scheduler.getNowNanos() / 1e6, category, Arrays.toString(details)));
        }
    }
}
