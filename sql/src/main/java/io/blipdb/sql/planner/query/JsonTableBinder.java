package io.blipdb.sql.planner.query;

import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.operator.Concatenation;
import io.blipdb.sql.executor.operator.JsonTableRows;
import io.blipdb.sql.executor.operator.NestedLoopJoin;
import io.blipdb.sql.executor.operator.NullExtension;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.JsonOperands;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.TableReference.JsonColumn;
import io.blipdb.sql.planner.optimizer.ComputedRelation;
import io.blipdb.sql.planner.optimizer.PlanningState;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.RelationColumn;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.convert.ColumnAssigner;
import io.blipdb.sql.type.json.JsonPathParser;
import io.blipdb.sql.type.json.JsonReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds one JSON_TABLE. The NESTED PATH clauses of a level are a union that is outer-joined to its rows. */
final class JsonTableBinder {
    private static final String FUNCTION_NAME = "json_table";
    private static final double ESTIMATED_ROW_COUNT = 10;

    private final BlockScope scope;
    private final List<RelationColumn> columns = new ArrayList<>();

    JsonTableBinder(BlockScope scope) {
        this.scope = scope;
    }

    Relation bindTable(TableReference.JsonTable table) {
        RowSource rows = bindLevel(scope.bindExpression(table.document()), table.rowPath(), table.columns());
        return new ComputedRelation(columns, ESTIMATED_ROW_COUNT, () -> rows);
    }

    private RowSource bindLevel(Expression document, String rowPath, List<JsonColumn> definitions) {
        RowValue row = scope.getState().allocateValue(SqlType.JSON, false);
        List<JsonTableRows.Field> fields = new ArrayList<>();
        List<RowSource> nestedLevels = new ArrayList<>();
        BitSet nestedSlots = new BitSet();
        for (JsonColumn definition : definitions) {
            if (definition.nestedColumns().isEmpty()) {
                fields.add(bindField(definition));
            } else {
                int firstIndex = columns.size();
                nestedLevels.add(bindLevel(row, definition.path(), definition.nestedColumns()));
                columns.subList(firstIndex, columns.size()).forEach(column -> nestedSlots.set(column.slot()));
            }
        }
        RowSource rows = new JsonTableRows(
                JsonOperands.asDocument(document, 1, FUNCTION_NAME),
                JsonPathParser.parsePath(rowPath),
                row.index(),
                fields);
        return nestedLevels.isEmpty()
                ? rows
                : new NestedLoopJoin(rows, concatenateLevels(nestedLevels, FrameSlots.of(nestedSlots)));
    }

    /** The columns of each level are NULL in the rows of its siblings. */
    private static RowSource concatenateLevels(List<RowSource> levels, FrameSlots slots) {
        List<RowSource> siblings = levels.stream()
                .<RowSource>map(level -> (frame, context, consumer) -> {
                    slots.clearValues(frame);
                    return level.produceRows(frame, context, consumer);
                })
                .toList();
        return new NullExtension(new Concatenation(siblings), slots);
    }

    private JsonTableRows.Field bindField(JsonColumn column) {
        PlanningState state = scope.getState();
        RowValue value =
                state.allocateValue(DataTypes.resolve(column.type(), scope.getLiteralCollation(), column.name()), true);
        columns.add(new RelationColumn(column.name(), value));
        return new JsonTableRows.Field(
                value.index(),
                column.kind(),
                new ColumnAssigner(column.name(), value.type()),
                JsonPathParser.parsePath(column.path()),
                parseDefault(column.onEmpty(), value.type()),
                parseDefault(column.onError(), value.type()));
    }

    private static @Nullable JsonValue parseDefault(@Nullable String text, SqlType type) {
        if (text == null || text.equals(JsonColumn.SQL_NULL)) {
            return text == null ? null : JsonValue.Literal.NULL;
        }
        JsonValue value = JsonReader.parseArgument(text, 1, FUNCTION_NAME);
        if (value == JsonValue.Literal.NULL && !type.isString()) {
            throw SqlException.unsupported("DEFAULT 'null' for a JSON_TABLE column that is not a string");
        }
        return value == JsonValue.Literal.NULL ? new JsonValue.Text("null") : value;
    }
}
