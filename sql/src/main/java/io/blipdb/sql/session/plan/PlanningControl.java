package io.blipdb.sql.session.plan;

import java.util.concurrent.CompletableFuture;

/** The services of a worker's statement for all planning on its behalf, including that of the programs that it calls. */
public interface PlanningControl {
    /** Bound while a worker runs a statement. */
    ScopedValue<PlanningControl> CURRENT = ScopedValue.newInstance();

    /** Throws the error of a KILL or a timeout. */
    void checkInterruption();

    /** Waits for the statement's turn at heavy work, or for an interruption. */
    void takeSlot();

    /** Gives up the slot until {@code planning} of another statement has ended, or throws the interruption. */
    void awaitOtherPlanning(CompletableFuture<?> planning);
}
