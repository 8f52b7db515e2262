package io.blipdb.group.state;

import io.blipdb.group.format.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the data volume that outlives the process and is lost at a reboot. It shows whether the disk still
 * holds everything that the member has reported to its peers. Only the protocol's thread uses it.
 */
public interface Witness {
    /** For a machine without such memory, where every start is like a reboot. */
    Witness NONE = new Witness() {
        @Override
        public @Nullable State readState() {
            return null;
        }

        @Override
        public void writeState(State state) {}
    };

    /**
     * What the member may have reported.
     *
     * @param confirmedGeneration the disk's generation if the incarnation was known to have forgotten nothing, or 0
     * @param nextIncarnation an incarnation that may be on disk but has reported nothing yet, or 0
     */
    record State(
            long incarnation,
            long confirmedGeneration,
            long promisedEpoch,
            LogPosition acknowledged,
            LogPosition committed,
            long nextIncarnation) {
        static final State EMPTY = new State(0, 0, 0, LogPosition.ZERO, LogPosition.ZERO, 0);

        /** Returns a state that confirms no disk. */
        public State withoutConfirmation() {
            return new State(incarnation, 0, promisedEpoch, acknowledged, committed, 0);
        }

        State withNextIncarnation(long next) {
            return new State(incarnation, confirmedGeneration, promisedEpoch, acknowledged, committed, next);
        }
    }

    /** Returns the last state that was written since the boot. */
    @Nullable
    State readState();

    /** Replaces the state atomically with respect to a crash of the process, without blocking. */
    void writeState(State state);
}
