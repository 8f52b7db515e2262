package io.blipdb.testkit.history.client;

import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Converts {@link System#nanoTime} to the time of day, so that a history can be read beside the nodes' logs. */
public final class HistoryClock {
    private static final LocalTime ORIGIN = LocalTime.now(ZoneOffset.UTC);
    private static final long ORIGIN_NANOS = System.nanoTime();

    private HistoryClock() {}

    public static String formatTime(long timeNanos) {
        return ORIGIN.plusNanos(timeNanos - ORIGIN_NANOS)
                .truncatedTo(ChronoUnit.MICROS)
                .toString();
    }
}
