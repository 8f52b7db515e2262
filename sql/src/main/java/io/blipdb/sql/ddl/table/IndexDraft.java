package io.blipdb.sql.ddl.table;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import java.util.List;
import java.util.stream.IntStream;

/** An index that refers to its columns by name and has no keyspace yet. */
record IndexDraft(
        String name, boolean unique, List<IndexedColumn> columns, boolean visible, boolean implicit, String comment) {
    static IndexDraft of(Index index, List<Column> tableColumns) {
        List<IndexedColumn> columns = index.parts().stream()
                .map(part -> new IndexedColumn(
                        tableColumns.get(part.columnPosition()).name(), part.prefixLength(), part.descending()))
                .toList();
        return new IndexDraft(
                index.name(), index.unique(), columns, index.visible(), index.implicit(), index.comment());
    }

    boolean isPrimary() {
        return name.equals(Index.PRIMARY_NAME);
    }

    List<String> getColumnNames() {
        return columns.stream().map(IndexedColumn::name).toList();
    }

    boolean supportsForeignKey(List<String> columnNames) {
        return columns.size() >= columnNames.size()
                && IntStream.range(0, columnNames.size())
                        .allMatch(i -> columns.get(i).prefixLength() == 0
                                && columns.get(i).name().equalsIgnoreCase(columnNames.get(i)));
    }

    /** Returns whether a foreign key on {@code columnNames} needs no implicit index beside this one. */
    boolean replacesImplicitIndex(List<String> columnNames) {
        return supportsForeignKey(columnNames)
                && columns.stream().limit(columnNames.size()).noneMatch(IndexedColumn::descending);
    }

    IndexDraft withColumns(List<IndexedColumn> newColumns) {
        return new IndexDraft(name, unique, newColumns, visible, implicit, comment);
    }

    IndexDraft withVisibility(boolean isVisible) {
        return new IndexDraft(name, unique, columns, isVisible, implicit, comment);
    }

    IndexDraft withAttributes(String newName, boolean isVisible) {
        return new IndexDraft(newName, unique, columns, isVisible, false, comment);
    }
}
