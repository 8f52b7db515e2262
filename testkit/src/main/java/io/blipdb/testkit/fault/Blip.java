package io.blipdb.testkit.fault;

import java.util.Locale;

/** One cell of the fault matrix. */
public record Blip(FaultType fault, TargetRole targetRole, long durationMillis) {
    public enum TargetRole {
        SEQUENCER,
        MEMBER
    }

    public String formatLabel() {
        return String.format(Locale.ROOT, "%s, %s, %.1f s", fault, targetRole, durationMillis / 1e3)
                .toLowerCase(Locale.ROOT);
    }
}
