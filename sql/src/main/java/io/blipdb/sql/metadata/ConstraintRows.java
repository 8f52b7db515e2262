package io.blipdb.sql.metadata;

import static io.blipdb.sql.metadata.MetadataSource.CATALOG_NAME;

import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of the information_schema tables about indexes, foreign keys and checks. */
final class ConstraintRows {
    private ConstraintRows() {}

    static void addIndexParts(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            long rowCount = source.estimateIndex(table.getPrimaryIndex()).keyCount();
            table.getDeclaredIndexes().forEach(index -> addPartsOfIndex(table, index, rowCount, rows));
        }
    }

    static void addConstraints(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            getUniqueIndexes(table)
                    .forEach(index -> addConstraint(
                            table, index.name(), index.isPrimary() ? "PRIMARY KEY" : "UNIQUE", true, rows));
            table.getForeignKeys().forEach(key -> addConstraint(table, key.name(), "FOREIGN KEY", true, rows));
            table.getDeclaredChecks()
                    .forEach(check -> addConstraint(table, check.name(), "CHECK", check.enforced(), rows));
        }
    }

    static void addKeyColumns(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            for (Index index : getUniqueIndexes(table)) {
                List<String> columnNames = index.getColumnPositions().stream()
                        .map(table.getColumns()::get)
                        .filter(column -> !column.isHidden())
                        .map(Column::name)
                        .toList();
                addColumnsOfKey(table, index.name(), columnNames, null, rows);
            }
            table.getForeignKeys().forEach(key -> addColumnsOfKey(table, key.name(), key.columnNames(), key, rows));
        }
    }

    static void addForeignKeys(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            for (ResolvedForeignKey resolved : source.catalog().getOutgoingForeignKeys(table)) {
                ForeignKey key = resolved.definition();
                String parentIndexName = resolved.parent() == null
                        ? null
                        : resolved.parent().index().getIndex().name();
                rows.addRow(
                        CATALOG_NAME,
                        table.getDatabaseName(),
                        key.name(),
                        CATALOG_NAME,
                        key.parentName().database(),
                        parentIndexName,
                        "NONE",
                        key.onUpdate().getSqlName(),
                        key.onDelete().getSqlName(),
                        table.getName(),
                        key.parentName().name());
            }
        }
    }

    static void addChecks(MetadataSource source, RowList rows) {
        for (Table table : source.getTables()) {
            table.getDeclaredChecks()
                    .forEach(check ->
                            rows.addRow(CATALOG_NAME, table.getDatabaseName(), check.name(), check.expression()));
        }
    }

    /** No distinct counts are kept, so the cardinality is known only for the whole key of a unique index. */
    private static void addPartsOfIndex(Table table, Index index, long rowCount, RowList rows) {
        for (int i = 0; i < index.parts().size(); i++) {
            IndexPart part = index.parts().get(i);
            Column column = table.getColumns().get(part.columnPosition());
            rows.addRow(
                    CATALOG_NAME,
                    table.getDatabaseName(),
                    table.getName(),
                    index.unique() ? 0 : 1,
                    table.getDatabaseName(),
                    index.name(),
                    i + 1,
                    column.isHidden() ? null : column.name(),
                    part.descending() ? "D" : "A",
                    index.unique() && i == index.parts().size() - 1 ? rowCount : null,
                    part.prefixLength() == 0 ? null : part.prefixLength(),
                    null,
                    column.nullable() ? "YES" : "",
                    "BTREE",
                    "",
                    index.comment(),
                    index.visible(),
                    column.isHidden() ? column.source().expression() : null);
        }
    }

    private static void addConstraint(Table table, String name, String type, boolean enforced, RowList rows) {
        rows.addRow(
                CATALOG_NAME, table.getDatabaseName(), name, table.getDatabaseName(), table.getName(), type, enforced);
    }

    private static void addColumnsOfKey(
            Table table, String name, List<String> columnNames, @Nullable ForeignKey key, RowList rows) {
        for (int i = 0; i < columnNames.size(); i++) {
            rows.addRow(
                    CATALOG_NAME,
                    table.getDatabaseName(),
                    name,
                    CATALOG_NAME,
                    table.getDatabaseName(),
                    table.getName(),
                    columnNames.get(i),
                    i + 1,
                    key == null ? null : i + 1,
                    key == null ? null : key.parentName().database(),
                    key == null ? null : key.parentName().name(),
                    key == null ? null : key.parentColumnNames().get(i));
        }
    }

    private static List<Index> getUniqueIndexes(Table table) {
        return table.getDeclaredIndexes().stream().filter(Index::unique).toList();
    }
}
