package io.blipdb.sql.catalog;

import java.util.Locale;

/**
 * One session's lock of LOCK TABLES on one table.
 *
 * @param lockName a result of {@link #getLockName}
 */
public record TableLock(String lockName, boolean exclusive, LockRecord holder) {
    private static final char SEPARATOR = '\0';

    public static String getLockName(QualifiedName table) {
        return table.toString().toLowerCase(Locale.ROOT);
    }

    static TableLock decode(String rowName, byte[] value) {
        int separatorIndex = rowName.indexOf(SEPARATOR);
        return new TableLock(
                separatorIndex < 0 ? rowName : rowName.substring(0, separatorIndex),
                separatorIndex < 0,
                LockRecord.decode(value));
    }

    /** A table has one row for its exclusive lock, and one for each holder of a shared lock. */
    public String getRowName() {
        return exclusive ? lockName : lockName + SEPARATOR + holder.connectionId();
    }
}
