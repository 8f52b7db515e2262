package io.blipdb.sql.planner.query;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** ONLY_FULL_GROUP_BY: a column that is used outside an aggregate must have one value per group. */
final class FullGroupingCheck {
    private static final String MESSAGE_SUFFIX = "; this is incompatible with sql_mode=only_full_group_by";

    private record Use(TableColumn column, Clause clause, int expressionNumber) {}

    private final List<Use> uses = new ArrayList<>();

    void addUse(TableColumn column, Clause clause, int expressionNumber) {
        uses.add(new Use(column, clause, expressionNumber));
    }

    boolean usesOnly(Set<TableColumn> columns) {
        return uses.stream().allMatch(use -> columns.contains(use.column));
    }

    void verifyUses(Set<TableColumn> determinedColumns, boolean hasGroupBy, PlanningContext context) {
        for (Use use : uses) {
            // Without GROUP BY there is one row, so its order is irrelevant.
            if (!determinedColumns.contains(use.column)
                    && (hasGroupBy || use.clause != Clause.ORDER_BY)
                    && context.hasSqlMode("ONLY_FULL_GROUP_BY")) {
                throw createError(use, hasGroupBy);
            }
        }
    }

    private static SqlException createError(Use use, boolean hasGroupBy) {
        String location = "#" + use.expressionNumber + " of "
                + switch (use.clause) {
                    case HAVING -> "HAVING clause";
                    case ORDER_BY -> "ORDER BY clause";
                    default -> "SELECT list";
                };
        String problem = "contains nonaggregated column '" + use.column.getQualifiedName() + "'";
        if (!hasGroupBy) {
            return SqlException.withMessage(
                    ErrorCode.MIX_OF_GROUP_FUNC_AND_FIELDS,
                    "In aggregated query without GROUP BY, expression " + location + " " + problem + MESSAGE_SUFFIX);
        }
        return SqlException.withMessage(
                ErrorCode.WRONG_FIELD_WITH_GROUP,
                "Expression " + location + " is not in GROUP BY clause and " + problem
                        + " which is not functionally dependent on columns in GROUP BY clause" + MESSAGE_SUFFIX);
    }
}
