package io.blipdb.sql.type;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The session state on which conversions between types depend. */
public interface ConversionContext {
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
