package io.blipdb.testkit.fault;

import java.util.Locale;

/** One cell of the fault matrix. */
public record Blip(FaultType fault, Victim victim, long durationMillis) {
    public enum Victim {
        SEQUENCER,
        MEMBER
    }

    public String formatLabel() {
        return String.format(Locale.ROOT, "%s, %s, %.1f s", fault, victim, durationMillis / 1e3)
                .toLowerCase(Locale.ROOT);
    }
}
