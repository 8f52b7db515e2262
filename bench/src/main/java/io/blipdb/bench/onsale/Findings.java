package io.blipdb.bench.onsale;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the failed requests and the wrong answers of a run, and keeps the first examples of each. Thread-safe. */
public final class Findings {
    private static final int EXAMPLES_PER_KIND = 3;

    public enum Kind {
        /** An error other than a conflict; the request was repeated on another node. */
        REQUEST_ERROR,
        /** COMMIT ended without a verdict. */
        UNKNOWN_OUTCOME,
        /** The run used up the seats that were loaded for it. */
        SOLD_OUT,
        STALE_READ,
        LOST_WRITE,
        FAILED_WRITE_VISIBLE,
        DOUBLE_SALE,
        /** Rows that one transaction writes together disagree. */
        INCONSISTENT_ROWS;

        /** Returns whether this is a wrong answer, which no fault excuses. */
        public boolean isViolation() {
            return this != REQUEST_ERROR && this != UNKNOWN_OUTCOME && this != SOLD_OUT;
        }
    }

    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    private final List<String> examples = new ArrayList<>();

    synchronized void add(Kind kind, String description) {
        if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + description);
        }
    }

    synchronized Map<Kind, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
