package io.blipdb.sql.planner.query;

import com.google.common.base.Ascii;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.scan.ScanInputs;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the SKIP LOCKED queries that have {@link ScanInputs}. It admits only the syntax that is known to read nothing else. */
final class SharedScans {
    /** Without an argument, they have a precision of seconds or days. */
    private static final Set<String> CLOCK_FUNCTIONS =
            Set.of("now", "current_timestamp", "utc_timestamp", "unix_timestamp", "curdate", "current_date");

    private static final Set<String> PURE_FUNCTIONS = Set.of("coalesce", "ifnull", "abs");

    private SharedScans() {}

    /** {@code tables} are those of {@code select}. Returns null if its executions cannot share a scan. */
    static @Nullable ScanInputs findInputs(QueryBody.Select select, Query query, List<SourceTable> tables) {
        if (tables.size() != 1
                || !(tables.getFirst().getRelation() instanceof StoredRelation relation)
                || relation.getAccess().waitPolicy() != LockWaitPolicy.SKIP_LOCKED
                || !isIndependentOfSession(relation.getTable())) {
            return null;
        }
        List<ExpressionNode> nodes = new ArrayList<>();
        Stream.of(select.where(), select.having()).flatMap(Stream::ofNullable).forEach(nodes::add);
        query.orderBy().stream().map(OrderItem::expression).forEach(nodes::add);
        for (SelectItem item : select.items()) {
            if (item instanceof SelectItem.SingleColumn column) {
                nodes.add(column.expression());
            }
        }
        List<Integer> parameterIndexes = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            ExpressionNode node = nodes.get(index);
            if (node instanceof ExpressionNode.Parameter parameter) {
                parameterIndexes.add(parameter.index());
            } else if (!isAdmitted(node)) {
                return null;
            }
            nodes.addAll(ExpressionNodes.getChildren(node));
        }
        return new ScanInputs(relation.getTable().getPrimaryIndex().keyspaceId(), parameterIndexes);
    }

    private static boolean isIndependentOfSession(Table table) {
        return table.getColumns().stream()
                .allMatch(column -> !column.isGenerated()
                        || SessionDependencies.findSettings(column).isEmpty());
    }

    private static boolean isAdmitted(ExpressionNode node) {
        return switch (node) {
            case ExpressionNode.Literal _,
                    ExpressionNode.IntroducedLiteral _,
                    ExpressionNode.ColumnReference _,
                    ExpressionNode.Unary _,
                    ExpressionNode.Arithmetic _,
                    ExpressionNode.Comparison _,
                    ExpressionNode.Logical _,
                    ExpressionNode.IsNull _,
                    ExpressionNode.IsBoolean _,
                    ExpressionNode.Between _,
                    ExpressionNode.InList _,
                    ExpressionNode.Like _,
                    ExpressionNode.Case _,
                    ExpressionNode.DateArithmetic _,
                    ExpressionNode.RowConstructor _ -> true;
            case ExpressionNode.FunctionCall call ->
                (call.arguments().isEmpty() ? CLOCK_FUNCTIONS : PURE_FUNCTIONS)
                        .contains(Ascii.toLowerCase(call.name()));
            default -> false;
        };
    }
}
