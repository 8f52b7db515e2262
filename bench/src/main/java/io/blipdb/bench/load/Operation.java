package io.blipdb.bench.load;

import io.blipdb.bench.client.AsyncConnection;
import java.util.function.Consumer;

/** One attempt at a read or a write transaction on one connection. */
@FunctionalInterface
public interface Operation {
    enum Outcome {
        SUCCEEDED,
        /** Rolled back after a conflict; the operation is attempted again on the same connection. */
        CONFLICT,
        /** Failed without effect; the connection is closed and the operation is attempted on another node. */
        FAILED,
        /** Must not be attempted again: the commit outcome is unknown, or the database gave a wrong answer. */
        ABANDONED
    }

    void runAttempt(AsyncConnection connection, Consumer<Outcome> onOutcome);
}
