package io.blipdb.sql.executor.write;

import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriterPlanningContext;
import io.blipdb.sql.rowevent.RowEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies row events of a source's binary log. */
public final class RowEventStatement implements ExecutableStatement {
    private record Step(RowEvent event, RowEventTarget target) {}

    private final List<Step> steps = new ArrayList<>();

    /** Events of system databases are skipped, as those databases are in a dump. */
    public RowEventStatement(List<RowEvent> events, WriterPlanningContext planning) {
        // A source gives a table a new id whenever its definition changes.
        Map<Long, RowEventTarget> targetsByTableId = new HashMap<>();
        for (RowEvent event : events) {
            if (!Database.isSystemName(event.table().getDatabase())) {
                RowEventTarget target = targetsByTableId.get(event.table().getTableId());
                if (target == null || !target.matchesTableMap(event.table())) {
                    target = new RowEventTarget(event.table(), planning);
                    targetsByTableId.put(event.table().getTableId(), target);
                }
                steps.add(new Step(event, target));
            }
        }
    }

    @Override
    public Kind getKind() {
        return Kind.WRITE;
    }

    @Override
    public void execute(StatementContext statement, ResultSink sink) {
        // The source has accepted the rows, so only its result counts for a virtual column, such as NULL for 1 / 0.
        statement.disableStrictMode();
        var context = new WriteContext(statement, false);
        Map<AutoIncrementColumn, IdGenerator> generators = new HashMap<>();
        steps.stream().map(Step::target).distinct().forEach(target -> target.requireCurrentSchema(context));
        for (Step step : steps) {
            AutoIncrementColumn column = step.target().findAutoIncrementColumn();
            IdGenerator ids =
                    column == null ? null : generators.computeIfAbsent(column, _ -> new IdGenerator(column, statement));
            step.target().applyEvent(step.event(), ids, context);
        }
        generators.values().forEach(IdGenerator::publishValues);
    }
}
