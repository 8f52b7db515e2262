package io.blipdb.testkit.history.client;

import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Converts {@link System#nanoTime} to the time of day, so that a history can be read beside the nodes' logs. */
public final class HistoryClock {

    private HistoryClock() {}

    public static String formatTime(long timeNanos) {
        return LocalTime.now(ZoneOffset.UTC)
                .plusNanos(timeNanos - System.nanoTime())
                .truncatedTo(ChronoUnit.MICROS)
                .toString();
    }
}
