package io.blipdb.sql.type;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The session state on which conversions between types depend. */
public interface ConversionContext {
    /** {@link #reserveValueMemory} allows for a value as stored, as decoded, and in an output buffer that grows by doubling. */
    int VALUE_COPY_COUNT = 4;

    /** Most operations on whole strings are vectorized. */
    int BYTES_PER_COMPARISON = 32;

    ZoneId getTimeZone();

    /** Returns the value of NOW(), which is constant within a statement. */
    Instant getStatementTime();

    /** Returns whether the session's {@code sql_mode} contains the upper-case flag {@code name}. Not on a hot path. */
    boolean hasSqlMode(String name);

    /** Returns whether invalid data is an error: the statement changes data, in strict mode and without IGNORE. */
    boolean isStrict();

    /** Returns whether text may be stored as {@link PartialDates}. */
    default boolean canStorePartialDates() {
        return false;
    }

    void addWarning(ErrorCode code, String message);

    /**
     * Charges the statement for a computed value, or fails it if the node has no memory left. A {@code producer} holds
     * one value at a time, so only its largest counts.
     */
    default void reserveValueMemory(Object producer, long sizeBytes) {}

    /**
     * Counts comparisons of characters or elements, or other steps of that cost, which may move the statement to a worker
     * thread or interrupt it. Each evaluation of an operator calls it, so it must be cheap.
     */
    default void countComparisons(long comparisonCount) {}

    /** Counts the work of an operation that reads all of {@code value}, if that is a large string or document. */
    default void countRead(@Nullable Object value) {
        long sizeBytes = Values.estimateLargeSizeBytes(value);
        if (sizeBytes > 0) {
            countComparisons(sizeBytes / BYTES_PER_COMPARISON);
        }
    }

    /** Charges for one more copy of a value, whose source is charged for the transient ones. */
    default void reserveCopyMemory(Object producer, long sizeBytes) {
        reserveValueMemory(producer, sizeBytes / VALUE_COPY_COUNT);
    }

    /**
     * Accounts for the next {@code element} of a row or key, each of which can be another conversion of one large value. It charges
     * for the earlier ones, of {@code heldBytes}, so a single large element costs nothing more. Returns the size with this one.
     */
    default long reserveElementMemory(Object producer, long heldBytes, @Nullable Object element) {
        long sizeBytes = Values.estimateLargeSizeBytes(element);
        if (sizeBytes > 0) {
            reserveCopyMemory(producer, heldBytes);
        }
        return heldBytes + sizeBytes;
    }

    /** Records a condition of the level Note. */
    default void addNote(ErrorCode code, String message) {
        addWarning(code, message);
    }

    /** Reports invalid data: throws if {@link #isStrict()}, and adds a warning otherwise. */
    default void reportInvalidData(ErrorCode code, @Nullable Object... arguments) {
        if (isStrict()) {
            throw new SqlException(code, arguments);
        }
        addWarning(code, code.formatMessage(arguments));
    }
}
