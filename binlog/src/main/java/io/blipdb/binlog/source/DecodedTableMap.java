package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.blipdb.sql.rowevent.CellConverter;
import io.blipdb.sql.rowevent.TableMap;
import io.blipdb.sql.type.SqlType;
import java.util.Arrays;

/** A table as the source's {@code event} describes it. */
record DecodedTableMap(TableMapEventData event) implements TableMap {
    @Override
    public long getTableId() {
        return event.getTableId();
    }

    @Override
    public String getDatabase() {
        return event.getDatabase();
    }

    @Override
    public String getTable() {
        return event.getTable();
    }

    @Override
    public int getColumnCount() {
        return event.getColumnTypes().length;
    }

    @Override
    public boolean isBigint(int columnIndex) {
        return event.getColumnTypes()[columnIndex] == ColumnType.LONGLONG.getCode();
    }

    @Override
    public boolean matchesDefinition(TableMap other) {
        return other instanceof DecodedTableMap(TableMapEventData otherEvent)
                && event.getTable().equals(otherEvent.getTable())
                && event.getDatabase().equals(otherEvent.getDatabase())
                && Arrays.equals(event.getColumnTypes(), otherEvent.getColumnTypes())
                && Arrays.equals(event.getColumnMetadata(), otherEvent.getColumnMetadata());
    }

    @Override
    public CellConverter createConverter(int columnIndex, String columnName, SqlType localType) {
        return new SourceColumn(event, columnIndex, columnName, localType);
    }
}
