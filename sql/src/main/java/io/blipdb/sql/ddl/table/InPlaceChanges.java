package io.blipdb.sql.ddl.table;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** Recognizes the changes of a column's type that convert values here, but that MySQL makes without a table copy. */
public final class InPlaceChanges {
    private InPlaceChanges() {}

    /** Returns {@code newColumns} without those that such a change produces from {@code oldColumns}. */
    public static List<Column> excludeColumns(List<Column> oldColumns, List<Column> newColumns) {
        return newColumns.stream()
                .filter(column -> oldColumns.stream()
                        .noneMatch(old -> old.slot() == column.slot() && isInPlace(old.type(), column.type())))
                .toList();
    }

    private static boolean isInPlace(SqlType oldType, SqlType newType) {
        if (oldType.kind() != newType.kind() || oldType.unsigned() != newType.unsigned()) {
            return false;
        }
        return switch (oldType.kind()) {
            case FLOAT, DOUBLE -> true;
            case DECIMAL -> oldType.length() == newType.length() && oldType.scale() == newType.scale();
            case ENUM, SET -> keepsMembers(oldType.members(), newType);
            case VARCHAR ->
                oldType.collation().getCharacterSet() == CharacterSet.UTF8MB3
                        && newType.collation().getCharacterSet() == CharacterSet.UTF8MB4
                        && getByteLength(newType) >= getByteLength(oldType);
            default -> false;
        };
    }

    private static boolean keepsMembers(List<String> oldMembers, SqlType newType) {
        List<String> newMembers = newType.members();
        return newMembers.size() >= oldMembers.size()
                && IntStream.range(0, oldMembers.size())
                        .allMatch(index ->
                                newType.collation().compare(oldMembers.get(index), newMembers.get(index)) == 0);
    }

    static long getByteLength(SqlType type) {
        return type.length() * type.collation().getCharacterSet().getMaxBytesPerCharacter();
    }
}
