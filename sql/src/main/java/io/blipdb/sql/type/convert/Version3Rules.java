package io.blipdb.sql.type.convert;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets the stored expressions of release 0.2.0 keep the conversions that have changed since. */
public final class Version3Rules {
    private static final ScopedValue<Version3Rules> CURRENT = ScopedValue.newInstance();

    private final boolean isEnabled;
    private boolean hasChangedBinding;

    private Version3Rules(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    /** Calls {@code action} with the conversions of release 0.2.0 if {@code isEnabled}, and else with the current ones. */
    public static <T extends @Nullable Object> T callAction(boolean isEnabled, Supplier<T> action) {
        return isEnabled == isEnabled()
                ? action.get()
                : ScopedValue.where(CURRENT, new Version3Rules(isEnabled)).call(action::get);
    }

    /** Returns whether {@code binding} creates another expression by these rules than by the current ones. */
    public static boolean affectsBinding(Runnable binding) {
        var rules = new Version3Rules(true);
        ScopedValue.where(CURRENT, rules).run(binding);
        return rules.hasChangedBinding;
    }

    /** Returns whether a changed conversion must be bound as in release 0.2.0, and records that for {@link #affectsBinding}. */
    public static boolean keepsEarlierBinding() {
        if (isEnabled()) {
            CURRENT.get().hasChangedBinding = true;
        }
        return isEnabled();
    }

    static boolean isEnabled() {
        return CURRENT.isBound() && CURRENT.get().isEnabled;
    }
}
