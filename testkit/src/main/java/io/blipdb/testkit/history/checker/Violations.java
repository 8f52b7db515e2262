package io.blipdb.testkit.history.checker;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Consumer;

/** Counts the broken promises of a run, and prints the first examples of each kind as they are found. */
public final class Violations {
    private static final int EXAMPLES_PER_KIND = 5;

    public enum Kind {
        /** An acknowledged write is absent. */
        LOST_WRITE,
        /** A write is present although it failed, was rolled back or was never sent, or is present twice. */
        UNEXPECTED_WRITE,
        /** Only some writes of a transaction are present. */
        PARTIAL_COMMIT,
        /** A failed write appeared although a read had found it absent after the eviction timeout. */
        LATE_COMMIT,
        /** A read returned a value that no prefix of the committed writes and its own writes explains. */
        INVALID_READ,
        /** No order of the transactions agrees with their reads, their writes and real time. */
        DEPENDENCY_CYCLE,
        /** An answer contradicts an invariant of its workload, or an acknowledged write. */
        WRONG_ANSWER,
        /** Two transactions acted under the same row lock, although neither node was disturbed. */
        REPEATED_EFFECT,
        REPLICA_DIVERGENCE,
        /** Data changed after its last client had ended. */
        CHANGED_AT_REST,
        /** An error that the documentation rules out in its situation. */
        UNEXPECTED_ERROR,
        ANSWER_WITHOUT_QUORUM,
        VIEW_CHANGE_IN_BLIP,
        /** A quorum committed nothing, or a request hung. */
        UNAVAILABLE
    }

    private final Multiset<Kind> counts = EnumMultiset.create(Kind.class);
    private final Consumer<String> output;

    public Violations(Consumer<String> output) {
        this.output = output;
    }

    public void add(Kind kind, String description) {
        counts.add(kind);
        if (counts.count(kind) <= EXAMPLES_PER_KIND) {
            output.accept("VIOLATION " + kind + ": " + description);
        }
    }

    public ImmutableMultiset<Kind> getKinds() {
        return ImmutableMultiset.copyOf(counts);
    }
}
