package io.blipdb.program;

import org.jspecify.annotations.Nullable;

/** The variables that are visible at one point of a program. */
@FunctionalInterface
public interface VariableNames {
    /** Returns the slot of the variable, or null if none has that name in any letter case. */
    @Nullable
    Integer findSlot(String name);
}
