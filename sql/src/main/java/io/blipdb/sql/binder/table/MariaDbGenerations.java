package io.blipdb.sql.binder.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the stored or indexed generated columns that MariaDB refuses with 1901, because a session setting affects them. */
public final class MariaDbGenerations {
    private static final String PADDING_MODE = "PAD_CHAR_TO_FULL_LENGTH";
    private static final String ROUNDING_MODE = "TIME_ROUND_FRACTIONAL";

    private record Dependency(int columnSlot, String settingName) {}

    private final Table table;

    private MariaDbGenerations(Table table) {
        this.table = table;
    }

    /** Throws if {@code target} has such a column that {@code original}, which is null for a new table, lacks. */
    public static void checkNewColumns(@Nullable Table original, Table target) {
        Set<Dependency> added = Sets.difference(
                new MariaDbGenerations(target).findDependencies(),
                original == null ? Set.of() : new MariaDbGenerations(original).findDependencies());
        for (Column column : target.getDeclaredColumns()) {
            for (Dependency dependency : added) {
                if (dependency.columnSlot() == column.slot()) {
                    throw SqlException.unsupported(
                            "storing the generated column %s, which depends on %s in MariaDB, while binlog_dialect is MARIADB"
                                    .formatted(column.name(), dependency.settingName()));
                }
            }
        }
    }

    private Set<Dependency> findDependencies() {
        Set<Dependency> dependencies = new LinkedHashSet<>();
        for (Column column : table.getDeclaredColumns()) {
            if (!column.isGenerated() || !isStored(column)) {
                continue;
            }
            List<ExpressionNode> nodes =
                    TableExpressions.listNodes(requireNonNull(column.source().expression()));
            if (isPaddedColumn(nodes.getFirst())
                    && column.type().isString()
                    && column.type().kind() != TypeKind.CHAR
                    && !column.type().hasMembers()) {
                dependencies.add(new Dependency(column.slot(), PADDING_MODE));
            }
            for (ExpressionNode node : nodes) {
                String settingName = findSetting(node);
                if (settingName != null) {
                    dependencies.add(new Dependency(column.slot(), settingName));
                }
            }
        }
        return dependencies;
    }

    private boolean isStored(Column column) {
        return column.source().kind() == ValueSource.Kind.GENERATED_STORED
                || table.getIndexes().stream()
                        .flatMap(index -> index.parts().stream())
                        .anyMatch(part ->
                                table.getColumns().get(part.columnPosition()).equals(column));
    }

    private @Nullable String findSetting(ExpressionNode node) {
        List<ExpressionNode> operands = ExpressionNodes.getChildren(node);
        if (operands.stream().anyMatch(this::isPaddedColumn) && !ignoresPadding(node, operands)) {
            return PADDING_MODE;
        }
        return switch (CommonSignatures.getOperationName(node)) {
            case "week", "extract", "dayname", "monthname" -> SessionDependencies.findSetting(node);
            case "date_format" -> "lc_time_names";
            case "from_unixtime" -> "time_zone";
            case "subtract" ->
                getType(node).isInteger() && operands.stream().anyMatch(this::isUnsigned)
                        ? "NO_UNSIGNED_SUBTRACTION"
                        : null;
            case "time" -> {
                SqlType from = getType(operands.getFirst());
                yield from.isString() || from.scale() > 0 ? ROUNDING_MODE : null;
            }
            case "cast_as_time", "cast_as_datetime" -> {
                SqlType from = getType(operands.getFirst());
                yield from.isTemporal() && from.scale() > getType(node).scale() ? ROUNDING_MODE : null;
            }
            default -> null;
        };
    }

    private boolean ignoresPadding(ExpressionNode node, List<ExpressionNode> operands) {
        return switch (CommonSignatures.getOperationName(node)) {
            case "trim", "rtrim" -> operands.size() == 1 || isSpace(operands.getLast());
            case "rpad" -> isSpace(operands.getLast());
            default ->
                node instanceof ExpressionNode.Comparison
                        && operands.stream()
                                .allMatch(operand -> isPaddedColumn(operand)
                                        ? getType(operand).collation().isPadSpace()
                                        : getType(operand).family() == TypeFamily.STRING);
        };
    }

    /** MariaDB's YEAR() is signed. */
    private boolean isUnsigned(ExpressionNode node) {
        return getType(node).unsigned()
                && !ExpressionNodes.containsMatch(
                        node,
                        operand -> CommonSignatures.getOperationName(operand).equals("year"));
    }

    private static boolean isSpace(ExpressionNode node) {
        return node instanceof ExpressionNode.Literal literal && " ".equals(literal.value());
    }

    private boolean isPaddedColumn(ExpressionNode node) {
        return node instanceof ExpressionNode.ColumnReference
                && getType(node).kind() == TypeKind.CHAR
                && !getType(node).collation().belongsToType();
    }

    private SqlType getType(ExpressionNode node) {
        return TableExpressions.bindNode(node, table.getColumns()).type();
    }
}
