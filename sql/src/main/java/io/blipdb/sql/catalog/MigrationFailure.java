package io.blipdb.sql.catalog;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Why and when the last migration of a table was cancelled. Any ALTER TABLE clears it.
 *
 * @param code null in the records of releases up to 0.3.0
 */
public record MigrationFailure(
        String message, long epochMillis, @Nullable ErrorCode code) {
    public static MigrationFailure of(SqlException error, long epochMillis) {
        return new MigrationFailure(String.valueOf(error.getMessage()), epochMillis, error.getCode());
    }

    /** Returns whether the next attempt is due at once, because it is not expected to fail in the same way. */
    public boolean isTransient() {
        return code == null || code == ErrorCode.QUERY_INTERRUPTED || hasOutdatedVirtualValue();
    }

    /** Returns whether the next attempt must compute the virtual columns and functional key parts again. */
    public boolean hasOutdatedVirtualValue() {
        return code == ErrorCode.INDEX_CORRUPT;
    }
}
