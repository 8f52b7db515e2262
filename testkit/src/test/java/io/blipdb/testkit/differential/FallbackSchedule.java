package io.blipdb.testkit.differential;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.sql.executor.Fallback;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Decides from a seed which fallbacks a server takes. Each statement gets its own probability for each of them, so that they
 * occur alone and combined, at the first row and after many. Thread-safe.
 */
final class FallbackSchedule {
    /** The fallbacks that the layers below the executor cause. */
    enum Interruption {
        /** A read on the event loop needs the disk. */
        CACHE_MISS,
        /** A statement restarts at a locking read, as after a wait for a row lock. */
        LOCK_RESTART,
        /** A statement restarts after its execution, as if a locked row had changed. */
        CONFIRMATION_RESTART,
        /** Certification fails, so that a statement is retried or a transaction is replayed. */
        COMMIT_CONFLICT,
        /** A write starts with a read barrier instead of speculating on the local snapshot. */
        READ_BARRIER,
        /** An update takes its row for a hot counter, and so adds a delta instead of locking. */
        HOT_COUNTER
    }

    static final List<Enum<?>> ALL_FALLBACKS = ImmutableList.<Enum<?>>builder()
            .add(Fallback.values())
            .add(Interruption.values())
            .build();

    private static final double[] PROBABILITIES = {0, 0, 0, 1, 0.5, 0.2, 0.05, 0.002};

    private final Map<Enum<?>, Double> probabilities = new HashMap<>();
    private final Multiset<Enum<?>> forcedCounts = LinkedHashMultiset.create();
    private SplittableRandom random = new SplittableRandom(0);
    private Set<? extends Enum<?>> exclusions = Set.of();
    private boolean hasLastCommitFailed;
    private boolean forcesIndexOfReplayableQueries;

    synchronized void reset(long seed, Set<? extends Enum<?>> newExclusions) {
        exclusions = newExclusions;
        random = new SplittableRandom(seed);
        forcesIndexOfReplayableQueries = seed % 2 == 0;
        probabilities.clear();
    }

    /** A replay compares the order of a query's rows, so the index of {@code isReplayableQuery} is forced always or never. */
    synchronized void beginStatement(boolean isReplayableQuery) {
        ALL_FALLBACKS.forEach(
                fallback -> probabilities.put(fallback, PROBABILITIES[random.nextInt(PROBABILITIES.length)]));
        exclusions.forEach(probabilities::remove);
        if (isReplayableQuery && !exclusions.contains(Fallback.RANGE_ALTERNATIVE)) {
            probabilities.put(Fallback.RANGE_ALTERNATIVE, forcesIndexOfReplayableQueries ? 1.0 : 0.0);
        }
    }

    synchronized boolean isForced(Enum<?> fallback) {
        boolean isForced = random.nextDouble() < probabilities.getOrDefault(fallback, 0.0);
        if (isForced) {
            forcedCounts.add(fallback);
            // Halving bounds the restarts of a statement, and its spilled runs, each of which has a read buffer.
            if (fallback instanceof Interruption || fallback == Fallback.SORT_SPILL) {
                probabilities.computeIfPresent(fallback, (_, probability) -> probability / 2);
            }
        }
        return isForced;
    }

    /** The attempt after a conflict succeeds, since the number of retries is limited. */
    synchronized boolean isConflictForced() {
        hasLastCommitFailed = !hasLastCommitFailed && isForced(Interruption.COMMIT_CONFLICT);
        return hasLastCommitFailed;
    }

    synchronized Multiset<Enum<?>> getForcedCounts() {
        return ImmutableMultiset.copyOf(forcedCounts);
    }
}
