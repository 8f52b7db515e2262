package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the hidden generated columns that functional key parts index. */
public final class FunctionalKeyParts {
    private FunctionalKeyParts() {}

    /**
     * Adds one column per distinct expression. One that {@code source} has keeps its slot, and so its stored values.
     */
    static void addColumns(TableDraft draft, @Nullable Table source) {
        List<Column> oldColumns = source == null ? List.of() : source.getColumns();
        for (IndexDraft index : draft.constraints.indexes) {
            for (IndexedColumn part : index.columns()) {
                String text = part.findExpression();
                if (text != null && index.isPrimary()) {
                    throw new SqlException(ErrorCode.FUNCTIONAL_INDEX_PRIMARY_KEY);
                }
                if (text != null && !hasColumn(draft.columns, part.name())) {
                    int slot = oldColumns.stream()
                            .filter(column -> column.name().equals(part.name()))
                            .map(Column::slot)
                            .findFirst()
                            .orElseGet(draft::allocateSlot);
                    draft.columns.add(new Column(
                            part.name(),
                            slot,
                            deriveType(text, draft.columns),
                            true,
                            ValueSource.ofExpression(ValueSource.Kind.GENERATED_VIRTUAL, text),
                            null,
                            Column.Visibility.HIDDEN,
                            "",
                            null));
                }
            }
        }
    }

    /** Returns the hidden {@code column} with the type of its expression, unless its own type holds all such values. */
    public static Column widenColumn(Column column, List<Column> columns) {
        SqlType type = deriveType(requireNonNull(column.source().expression()), columns);
        return StorageAssignment.isStoredAlike(type, column.type()) ? column : column.withType(type, true);
    }

    /** Column names are case-insensitive, but the string literals in an expression are not. */
    private static boolean hasColumn(List<Column> columns, String name) {
        int position = Identifiers.findByName(columns, Column::name, name);
        if (position >= 0 && !columns.get(position).name().equals(name)) {
            throw SqlException.unsupported("functional key parts that differ only in letter case");
        }
        return position >= 0;
    }

    private static SqlType deriveType(String text, List<Column> columns) {
        SqlType type = TableExpressions.bindText(text, columns).type();
        if (type.kind() == TypeKind.JSON) {
            throw new SqlException(ErrorCode.FUNCTIONAL_INDEX_ON_JSON_OR_GEOMETRY_FUNCTION);
        }
        if (type.isLargeObject()) {
            throw new SqlException(ErrorCode.FUNCTIONAL_INDEX_ON_LOB);
        }
        return type.isString() ? type : Column.ofComputedValue(text, type, true).type();
    }
}
