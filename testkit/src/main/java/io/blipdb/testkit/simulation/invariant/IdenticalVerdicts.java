package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import java.util.List;

/** All nodes commit the same transactions with the same results, whatever restarts and full copies they went through. */
public final class IdenticalVerdicts {
    private IdenticalVerdicts() {}

    public static void checkStores(List<StoreContents> stores) {
        for (StoreContents store : stores) {
            checkInvariant(
                    store.equals(stores.getFirst()),
                    IdenticalVerdicts.class,
                    "%s differs from %s",
                    store,
                    stores.getFirst());
        }
    }
}
