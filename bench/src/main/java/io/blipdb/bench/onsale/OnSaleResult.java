package io.blipdb.bench.onsale;

import io.blipdb.bench.load.LoadResult;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** The verified outcome of a run. */
public record OnSaleResult(
        LoadResult load,
        long bookingCount,
        long seatCount,
        Map<Findings.Kind, Long> findingCounts,
        List<String> findingExamples) {
    /** Returns the number of wrong answers. */
    public long getViolationCount() {
        return countFindings(Findings.Kind::isViolation);
    }

    /** Returns the number of requests that saw an error other than a conflict, or never finished. */
    public long getFailedRequestCount() {
        return countFindings(kind -> !kind.isViolation()) + load.unfinishedCount();
    }

    public boolean isClean() {
        return getViolationCount() == 0 && getFailedRequestCount() == 0;
    }

    public void printSummary(PrintStream output) {
        output.printf(
                Locale.ROOT,
                "Committed %,d write transactions with %,d retries after conflicts; %,d failed requests.%n",
                load.encodedSamples().length,
                load.retryCount(),
                getFailedRequestCount());
        findingExamples.forEach(example -> output.println("  " + example));
        if (getViolationCount() == 0) {
            output.printf(
                    Locale.ROOT,
                    "Verified %,d bookings and %,d seats on every node: no booking lost, no failed booking visible, no seat sold twice, no stale read.%n",
                    bookingCount,
                    seatCount);
        } else {
            output.println("VERIFICATION FAILED: " + findingCounts);
        }
    }

    private long countFindings(Predicate<Findings.Kind> filter) {
        return findingCounts.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
