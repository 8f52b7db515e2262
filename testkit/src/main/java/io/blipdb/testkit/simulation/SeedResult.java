package io.blipdb.testkit.simulation;

import com.google.common.collect.Multiset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one random simulation.
 *
 * @param counts how often each fault and protocol event occurred
 * @param failure null if every invariant held
 */
public record SeedResult(
        long seed,
        long eventCount,
        Duration simulatedTime,
        Multiset<String> counts,
        @Nullable Throwable failure) {}
