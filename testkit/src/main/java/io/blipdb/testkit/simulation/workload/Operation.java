package io.blipdb.testkit.simulation.workload;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.model.Row.Column;
import io.blipdb.testkit.simulation.model.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * The kind of a transaction, from which its statements are drawn.
 *
 * @param rowId the first of the rows that it uses
 * @param paddingBytes the size of the marker row; a large one makes the group fragment the writeset
 * @param commitDelayNanos the pause before the commit, which lets a commit start after a fault that the barrier
 *     preceded
 */
public record Operation(Kind kind, int rowId, int paddingBytes, long commitDelayNanos) {
    private static final int USED_ROW_COUNT = 3;
    private static final int MAX_STATEMENT_COUNT = 4;

    /** What the transaction does. One that changes anything also inserts a marker row. */
    public enum Kind {
        /** Reads a range. */
        READ,
        /** Inserts only the marker, and conflicts with nothing. */
        INSERT,
        /** Reads a range and updates one of its rows, so concurrent ones risk write skew and phantoms. */
        SCAN_AND_WRITE,
        /** Locks a row and then updates it. */
        LOCK_AND_WRITE,
        /** One write, which skips the barrier if it may, and is retried after a conflict. */
        AUTOCOMMIT,
        /** Several statements of any form, with pauses between them and often a rollback to a savepoint. */
        MIXED,
        /** Like AUTOCOMMIT, on few rows, and it may execute on the uncommitted writes of others. */
        CHAINED
    }

    IsolationLevel drawIsolationLevel(Scheduler scheduler) {
        return kind == Kind.READ || kind == Kind.INSERT || scheduler.drawChance(0.5)
                ? IsolationLevel.SERIALIZABLE
                : scheduler.drawElement(List.of(IsolationLevel.REPEATABLE_READ, IsolationLevel.READ_COMMITTED));
    }

    List<Statement> drawStatements(Scheduler scheduler) {
        var scan = new Statement.Read(rowId, rowId + USED_ROW_COUNT, Column.PRICE, LockMode.PLAIN);
        var update = new Statement.Update(rowId, Column.PRICE);
        return switch (kind) {
            case READ -> List.of(scan);
            case INSERT -> List.of(new Statement.DoNothing());
            case SCAN_AND_WRITE -> List.of(scan, update);
            case LOCK_AND_WRITE ->
                List.of(new Statement.Read(rowId, rowId + 1, Column.PRICE, LockMode.EXCLUSIVE), update);
            case AUTOCOMMIT, CHAINED -> List.of(drawWrite(scheduler));
            case MIXED -> drawMixedStatements(scheduler);
        };
    }

    private List<Statement> drawMixedStatements(Scheduler scheduler) {
        List<Statement> statements = new ArrayList<>();
        for (int count = scheduler.getRandom().nextInt(2, MAX_STATEMENT_COUNT + 1); count > 0; count--) {
            statements.add(scheduler.drawChance(0.4) ? drawRead(scheduler) : drawWrite(scheduler));
        }
        if (scheduler.drawChance(0.5)) {
            int savepointIndex = scheduler.getRandom().nextInt(statements.size());
            int rollbackIndex = scheduler.getRandom().nextInt(savepointIndex, statements.size()) + 1;
            statements.add(rollbackIndex, new Statement.RollbackTo(savepointIndex));
            // The last statement inserts the marker, which a rollback cannot.
            statements.add(new Statement.DoNothing());
        }
        return statements;
    }

    private Statement drawRead(Scheduler scheduler) {
        int fromId = drawRowId(scheduler);
        return new Statement.Read(
                fromId,
                fromId + scheduler.drawElement(List.of(1, 2)),
                drawColumn(scheduler),
                scheduler.drawElement(List.of(LockMode.PLAIN, LockMode.PLAIN, LockMode.SHARED, LockMode.EXCLUSIVE)));
    }

    private Statement drawWrite(Scheduler scheduler) {
        int id = drawRowId(scheduler);
        return switch (scheduler.getRandom().nextInt(10)) {
            case 0 -> new Statement.Insert(id);
            case 1 -> new Statement.Delete(id);
            case 2, 3, 4 -> new Statement.Update(id, drawColumn(scheduler));
            default -> new Statement.Sell(id, scheduler.drawElement(List.of(1, 2, -1)));
        };
    }

    private int drawRowId(Scheduler scheduler) {
        return (kind == Kind.CHAINED ? 0 : rowId) + scheduler.getRandom().nextInt(USED_ROW_COUNT);
    }

    private static Column drawColumn(Scheduler scheduler) {
        return scheduler.drawElement(List.of(Column.values()));
    }
}
