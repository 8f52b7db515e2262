package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key bound to the tables of one catalog version.
 *
 * @param parent null if the parent table does not exist, in which case no child value has a parent row
 */
public record ResolvedForeignKey(
        ForeignKey definition, Side child, @Nullable Side parent) {
    /** The key's columns in one table, and an index that starts with them. */
    public record Side(Table table, List<Integer> columnPositions, IndexLayout index) {
        /**
         * Returns null if {@code table} lacks a column or a suitable index. Prefers the shortest, then a unique, index.
         */
        public static @Nullable Side find(Table table, List<String> columnNames) {
            List<Integer> positions =
                    columnNames.stream().map(table::findColumnPosition).toList();
            return table.getLayout().getIndexLayouts().stream()
                    .filter(layout -> layout.getIndex().startsWithColumns(positions))
                    .min(Comparator.comparingInt(
                                    (IndexLayout layout) -> layout.getKeyParts().size())
                            .thenComparing(layout -> !layout.getIndex().unique()))
                    .map(layout -> new Side(table, positions, layout))
                    .orElse(null);
        }

        /** Returns whether the columns are all those of a unique index. */
        public boolean isUniqueKey() {
            return index.getIndex().unique() && index.getKeyParts().size() == columnPositions.size();
        }
    }

    public static ResolvedForeignKey resolve(ForeignKey definition, Table child, @Nullable Table parent) {
        return new ResolvedForeignKey(
                definition,
                requireNonNull(Side.find(child, definition.columnNames()), definition.name()),
                parent == null ? null : Side.find(parent, definition.parentColumnNames()));
    }

    /** Returns whether a write of the parent can write the child. */
    public boolean hasCascade() {
        return definition.onDelete().writesChildren() || definition.onUpdate().writesChildren();
    }

    /** Returns the argument of errors 1451 and 1452. */
    public String formatForError() {
        QualifiedName childName = child.table().getQualifiedName();
        return SqlQuoting.quoteName(childName, null) + ", " + definition.formatClause(childName.database());
    }
}
