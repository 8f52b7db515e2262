package io.blipdb.testkit.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** One cell of the fault matrix. */
public record Blip(FaultType fault, TargetRole targetRole, long durationMillis) {
    public enum TargetRole {
        SEQUENCER,
        MEMBER
    }

    /** A time for which the fault is in force, from the start of the blip. */
    public record Interval(long startMillis, long endMillis) {}

    public int chooseTargetIndex(int sequencerIndex, int nodeCount, RandomGenerator random) {
        return (sequencerIndex + (targetRole == TargetRole.SEQUENCER ? 0 : random.nextInt(1, nodeCount))) % nodeCount;
    }

    /** Returns one interval, or random ones for a flapping fault, of which the last ends at or after the duration. */
    public List<Interval> drawIntervals(RandomGenerator random) {
        if (!fault.isFlapping()) {
            return List.of(new Interval(0, durationMillis));
        }
        List<Interval> intervals = new ArrayList<>(List.of(new Interval(0, random.nextLong(100, 500))));
        while (intervals.getLast().endMillis() < durationMillis) {
            long startMillis = intervals.getLast().endMillis() + random.nextLong(100, 500);
            intervals.add(new Interval(startMillis, startMillis + random.nextLong(100, 500)));
        }
        return intervals;
    }

    public String formatLabel() {
        return String.format(Locale.ROOT, "%s, %s, %.1f s", fault, targetRole, durationMillis / 1e3)
                .toLowerCase(Locale.ROOT);
    }
}
