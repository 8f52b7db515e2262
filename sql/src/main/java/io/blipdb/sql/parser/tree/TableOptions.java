package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/**
 * The options of a table or database; null means not written. Options that only tune InnoDB's physical layout or
 * statistics, such as ROW_FORMAT, change no result and leave no trace here.
 */
public record TableOptions(
        @Nullable String engine,
        @Nullable String characterSet,
        @Nullable String collation,
        @Nullable Long autoIncrement,
        @Nullable String comment) {
    public static final TableOptions NONE = new TableOptions(null, null, null, null, null);
}
