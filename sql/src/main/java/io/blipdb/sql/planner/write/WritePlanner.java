package io.blipdb.sql.planner.write;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.parser.tree.WriteStatement.Insert;
import io.blipdb.sql.parser.tree.WriteStatement.LoadData;
import io.blipdb.sql.parser.tree.WriteStatement.Update;
import io.blipdb.sql.planner.optimizer.PlanningContext;

/** Plans the statements that change rows. */
public final class WritePlanner {
    private WritePlanner() {}

    public static ExecutableStatement plan(WriteStatement statement, PlanningContext context) {
        return switch (statement) {
            case Insert insert ->
                new InsertPlanner(insert, insert.table(), insert.duplicateHandling(), context).planInsert(insert);
            case LoadData load -> LoadDataPlanner.planLoadData(load, context);
            case Update update -> UpdatePlanner.planUpdate(update, context);
            case Delete delete -> DeletePlanner.planDelete(delete, context);
        };
    }
}
