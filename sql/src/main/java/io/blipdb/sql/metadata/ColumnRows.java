package io.blipdb.sql.metadata;

import static io.blipdb.sql.metadata.MetadataSource.CATALOG_NAME;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of information_schema.COLUMNS. */
final class ColumnRows {
    private final MetadataSource source;
    private final RowList rows;

    private ColumnRows(MetadataSource source, RowList rows) {
        this.source = source;
        this.rows = rows;
    }

    static void addColumns(MetadataSource source, RowList rows) {
        ColumnRows columnRows = new ColumnRows(source, rows);
        for (Table table : source.getTables()) {
            for (int position = 0; position < table.getDeclaredColumns().size(); position++) {
                columnRows.addColumn(
                        table.getQualifiedName(),
                        table.getColumns().get(position),
                        position,
                        getKeyFlag(table, position));
            }
        }
        source.getViews()
                .forEach(view -> columnRows.addComputedColumns(view.name(), ViewDescriber.describeView(view, source)));
        source.getSystemTableNames()
                .forEach(name -> columnRows.addComputedColumns(name, SystemTables.getColumns(name)));
    }

    private void addComputedColumns(QualifiedName name, List<ResultColumn> columns) {
        for (int position = 0; position < columns.size(); position++) {
            ResultColumn column = columns.get(position);
            addColumn(
                    name,
                    Column.ofComputedValue(column.name(), column.type(), column.nullable())
                            .withSource(ValueSource.NONE),
                    position,
                    "");
        }
    }

    private void addColumn(QualifiedName name, Column column, int position, String keyFlag) {
        rows.addJoinedRow(
                Arrays.asList(
                        CATALOG_NAME,
                        name.database(),
                        name.name(),
                        column.name(),
                        position + 1,
                        formatDefault(column),
                        column.nullable()),
                describeType(column.type()),
                Arrays.asList(
                        keyFlag,
                        formatExtra(column),
                        formatPrivileges(name),
                        column.comment(),
                        column.isGenerated() ? column.source().expression() : "",
                        null));
    }

    /** Returns the fields from DATA_TYPE to COLUMN_TYPE, which routines and their parameters have too. */
    static List<@Nullable Object> describeType(SqlType type) {
        CharacterSet characterSet = type.collation().getCharacterSet();
        boolean hasCollation =
                type.family() == TypeFamily.STRING && !type.collation().belongsToType();
        boolean hasPrecision = type.isNumeric() && type.kind() != TypeKind.YEAR;
        boolean hasScale = hasPrecision && type.kind() != TypeKind.BIT && type.scale() != SqlType.FLOATING_SCALE;
        long precision = (type.isInteger() ? SqlType.ofInteger(type.kind(), type.unsigned()) : type).length();
        long lengthBytes = type.length() * (type.isLargeObject() ? 1 : characterSet.getMaxBytesPerCharacter());
        return Arrays.asList(
                type.getName(),
                type.isString() ? type.length() : null,
                type.isString() ? lengthBytes : null,
                hasPrecision ? precision : null,
                hasScale ? type.scale() : null,
                type.isTemporal() && type.kind() != TypeKind.DATE ? type.scale() : null,
                hasCollation ? characterSet.getName() : null,
                hasCollation ? type.collation().getName() : null,
                type.toString());
    }

    private @Nullable String formatDefault(Column column) {
        Object constant = column.decodeConstantDefault();
        if (constant != null) {
            return ColumnText.formatValue(
                    column.type(), constant, source.context().getTimeZone());
        }
        return column.isGenerated() ? null : column.source().expression();
    }

    private String formatPrivileges(QualifiedName name) {
        return Stream.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.REFERENCES)
                .filter(privilege -> source.hasPrivilege(privilege, name))
                .map(privilege -> Ascii.toLowerCase(privilege.name()))
                .collect(joining(","));
    }

    private static String formatExtra(Column column) {
        String sourceText = switch (column.source().kind()) {
            case AUTO_INCREMENT -> "auto_increment";
            case EXPRESSION -> "DEFAULT_GENERATED";
            case GENERATED_STORED -> "STORED GENERATED";
            case GENERATED_VIRTUAL -> "VIRTUAL GENERATED";
            case NONE, CONSTANT, ROW_ID -> "";
        };
        String onUpdate = column.onUpdateExpression() == null ? "" : " on update " + column.onUpdateExpression();
        return (sourceText + onUpdate + (column.isVisible() ? "" : " INVISIBLE")).strip();
    }

    /** Without a primary key, MySQL reports the first unique index on NOT NULL columns as one. */
    private static String getKeyFlag(Table table, int position) {
        List<Index> indexes = table.getDeclaredIndexes();
        if (!indexes.isEmpty() && indexes.getFirst().unique()) {
            List<Integer> keyPositions = indexes.getFirst().getColumnPositions();
            if (keyPositions.contains(position)
                    && keyPositions.stream()
                            .noneMatch(i -> table.getColumns().get(i).nullable())) {
                return "PRI";
            }
        }
        List<Index> ledIndexes = indexes.stream()
                .filter(index -> index.parts().getFirst().columnPosition() == position)
                .toList();
        if (ledIndexes.isEmpty()) {
            return "";
        }
        return ledIndexes.stream()
                        .anyMatch(index -> index.unique() && index.parts().size() == 1)
                ? "UNI"
                : "MUL";
    }
}
