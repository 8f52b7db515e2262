package io.blipdb.sql.rowevent;

import io.blipdb.sql.type.SqlType;

/** The name and column types of a table on the source. */
public interface TableMap {
    long getTableId();

    String getDatabase();

    String getTable();

    int getColumnCount();

    boolean isBigint(int columnIndex);

    /** Returns whether {@code other} has the same name and column types. */
    boolean matchesDefinition(TableMap other);

    /** Throws if the column at {@code columnIndex} does not have {@code localType} on the source. */
    CellConverter createConverter(int columnIndex, String columnName, SqlType localType);
}
