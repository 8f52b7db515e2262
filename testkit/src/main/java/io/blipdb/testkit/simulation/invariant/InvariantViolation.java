package io.blipdb.testkit.simulation.invariant;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Ends a simulation in which the system broke a promise. */
public final class InvariantViolation extends RuntimeException {
    private static final long serialVersionUID = 1;

    private InvariantViolation(String message) {
        super(message);
    }

    /** Throws unless {@code condition} holds. */
    @FormatMethod
    static void checkInvariant(boolean condition, Class<?> invariant, String template, @Nullable Object... arguments) {
        if (!condition) {
            throw new InvariantViolation(invariant.getSimpleName() + ": " + String.format(template, arguments));
        }
    }
}
