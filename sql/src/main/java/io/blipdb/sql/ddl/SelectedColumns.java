package io.blipdb.sql.ddl;

import com.google.common.collect.Lists;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.planner.QueryPlanner;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.List;

/** The query of CREATE TABLE ... AS SELECT, and the columns that it contributes to the table. */
public record SelectedColumns(Query query, List<Column> columns) {
    public static SelectedColumns describe(Query query, PlanningContext planning) {
        List<Column> columns = QueryPlanner.planQuery(query, planning).getResultColumns().stream()
                .map(column -> deriveColumn(column, planning.getCatalog()))
                .toList();
        Identifiers.checkDistinct(Lists.transform(columns, Column::name), ErrorCode.DUP_FIELDNAME);
        return new SelectedColumns(query, columns);
    }

    /** Returns the statement that fills the new table. */
    public WriteStatement createInsert(SchemaStatement.CreateTable statement) {
        return new WriteStatement.Insert(
                statement.name(),
                statement.duplicateHandling(),
                columns.stream()
                        .map(column -> new ExpressionNode.ColumnReference(null, null, column.name()))
                        .toList(),
                List.of(),
                query,
                null,
                List.of(),
                List.of());
    }

    /** A selected table column keeps its default and comment; any other column defaults to its type's zero value. */
    private static Column deriveColumn(ResultColumn result, Catalog catalog) {
        ResultColumn.Origin origin = result.origin();
        Table table =
                origin == null ? null : catalog.findTable(new QualifiedName(origin.databaseName(), origin.tableName()));
        if (origin != null && table != null && table.findColumnPosition(origin.columnName()) >= 0) {
            Column column = table.getColumns().get(table.findColumnPosition(origin.columnName()));
            if (!column.isGenerated() && !column.isAutoIncrement()) {
                return column.withName(result.name())
                        .withType(column.type(), result.nullable())
                        .withVisibility(true);
            }
        }
        SqlType type = result.type().kind() == TypeKind.YEAR ? SqlType.YEAR : result.type();
        return Column.ofComputedValue(result.name(), type, result.nullable());
    }
}
