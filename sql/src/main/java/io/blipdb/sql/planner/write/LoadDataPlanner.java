package io.blipdb.sql.planner.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.blipdb.sql.executor.write.Assignments;
import io.blipdb.sql.executor.write.FileSource;
import io.blipdb.sql.executor.write.FileSource.ColumnTarget;
import io.blipdb.sql.executor.write.FileSource.FieldTarget;
import io.blipdb.sql.executor.write.FileSource.VariableTarget;
import io.blipdb.sql.executor.write.InsertStatement;
import io.blipdb.sql.executor.write.load.DelimitedReader;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.parser.SqlText;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariable;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import io.blipdb.sql.parser.tree.WriteStatement.FileFormat;
import io.blipdb.sql.parser.tree.WriteStatement.LoadData;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.CharacterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Plans LOAD DATA LOCAL INFILE. */
final class LoadDataPlanner {
    private LoadDataPlanner() {}

    static InsertStatement planLoadData(LoadData load, PlanningContext context) {
        // As in MySQL, LOCAL implies IGNORE.
        DuplicateHandling handling = load.duplicateHandling() == DuplicateHandling.ERROR
                ? DuplicateHandling.IGNORE
                : load.duplicateHandling();
        InsertPlanner planner = new InsertPlanner(load, load.table(), handling, context);
        CharacterSet characterSet = load.characterSet() != null
                ? CharacterSet.forName(load.characterSet())
                : context.getDatabaseCharacterSet();
        FileFormat format = encodeFormat(load.format(), characterSet);
        DelimitedReader.validateFormat(format);
        List<FieldTarget> targets = resolveTargets(load.fieldTargets(), planner, characterSet);
        planner.extendScope(node ->
                node instanceof UserVariable(String name) && targets.contains(new VariableTarget(name, characterSet))
                        ? new VariableTarget(name, characterSet)
                        : null);
        Assignments assignments = planner.bindAssignments(load.assignments());
        List<ColumnWriter> listedColumns = new ArrayList<>(assignments.columns());
        for (FieldTarget target : targets) {
            if (target instanceof ColumnTarget(ColumnWriter column)) {
                listedColumns.add(column);
            }
        }
        return planner.createStatement(
                new FileSource(load, format, characterSet, targets, assignments), listedColumns, null);
    }

    private static List<FieldTarget> resolveTargets(
            List<ExpressionNode> nodes, InsertPlanner planner, CharacterSet characterSet) {
        if (nodes.isEmpty()) {
            return planner.resolveColumnList(List.of()).stream()
                    .<FieldTarget>map(ColumnTarget::new)
                    .toList();
        }
        return nodes.stream()
                .<FieldTarget>map(node -> node instanceof UserVariable(String name)
                        ? new VariableTarget(name, characterSet)
                        : new ColumnTarget(planner.resolveColumn((ColumnReference) node)))
                .toList();
    }

    private static FileFormat encodeFormat(FileFormat format, CharacterSet characterSet) {
        Function<String, String> encoder = delimiter -> new String(
                SqlText.hasRawBytes(delimiter) ? SqlText.encode(delimiter) : characterSet.encode(delimiter),
                ISO_8859_1);
        return new FileFormat(
                encoder.apply(format.fieldTerminator()),
                encoder.apply(format.enclosure()),
                encoder.apply(format.escape()),
                encoder.apply(format.linePrefix()),
                encoder.apply(format.lineTerminator()));
    }
}
