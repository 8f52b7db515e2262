package io.blipdb.sql.ddl.table;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import java.util.Objects;

/** Recognizes the changes for which MySQL copies a table, and so computes all its stored generated columns again. */
public final class MySqlCopies {
    /** A longer VARCHAR stores its length in two bytes. */
    private static final int MAX_SHORT_BYTE_LENGTH = 255;

    private MySqlCopies() {}

    /** {@code validatesForeignKey} tells whether the change adds a foreign key under {@code foreign_key_checks}. */
    public static boolean copiesTable(
            Table source, Table target, List<AlterAction> actions, boolean validatesForeignKey) {
        return validatesForeignKey
                || actions.contains(new AlterAction.RequireAlgorithm("COPY"))
                || actions.stream().anyMatch(AlterAction.Repartition.class::isInstance)
                || (target.hasHiddenPrimaryKey() && !source.hasHiddenPrimaryKey())
                || target.getDeclaredChecks().stream().anyMatch(check -> isNewlyEnforced(check, source))
                || InPlaceChanges.excludeColumns(source.getColumns(), target.getDeclaredColumns()).stream()
                        .anyMatch(column -> needsCopy(column, source));
    }

    private static boolean isNewlyEnforced(CheckConstraint check, Table source) {
        return check.enforced()
                && source.getChecks().stream()
                        .noneMatch(old -> old.enforced() && old.expression().equals(check.expression()));
    }

    private static boolean needsCopy(Column column, Table source) {
        ValueSource.Kind kind = column.source().kind();
        Column old = source.getColumns().stream()
                .filter(candidate -> candidate.slot() == column.slot())
                .findFirst()
                .orElse(null);
        if (old == null) {
            return kind == ValueSource.Kind.GENERATED_STORED
                    || (kind == ValueSource.Kind.EXPRESSION && !column.source().isCurrentTimestamp(column.type()));
        }
        if (kind == ValueSource.Kind.GENERATED_VIRTUAL) {
            return false;
        }
        return (column.isAutoIncrement() && !old.isAutoIncrement())
                || (column.isGenerated()
                        && !Objects.equals(
                                column.source().expression(), old.source().expression()))
                || !hasSameFormat(old.type(), column.type())
                || (old.type().collation() != column.type().collation() && isIndexed(old, source));
    }

    private static boolean hasSameFormat(SqlType oldType, SqlType newType) {
        if (oldType.kind() != newType.kind()
                || oldType.unsigned() != newType.unsigned()
                || oldType.collation().getCharacterSet() != newType.collation().getCharacterSet()) {
            return false;
        }
        if (oldType.kind() == TypeKind.VARCHAR || oldType.kind() == TypeKind.VARBINARY) {
            return newType.length() >= oldType.length() && isShort(oldType) == isShort(newType);
        }
        return oldType.isInteger() || oldType.withCollation(newType.collation()).equals(newType);
    }

    private static boolean isShort(SqlType type) {
        return InPlaceChanges.getByteLength(type) <= MAX_SHORT_BYTE_LENGTH;
    }

    private static boolean isIndexed(Column column, Table table) {
        int position = table.getColumns().indexOf(column);
        return table.getIndexes().stream()
                .anyMatch(index -> index.getColumnPositions().contains(position));
    }
}
