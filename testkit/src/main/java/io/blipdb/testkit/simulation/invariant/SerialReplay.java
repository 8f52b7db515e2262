package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.testkit.simulation.model.Row;
import io.blipdb.testkit.simulation.model.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Executes {@code transaction} alone on {@code initialRows}. A different result violates {@code invariant}. */
record SerialReplay(Class<?> invariant, TransactionRecord transaction, SortedMap<Integer, Row> initialRows) {
    /**
     * Returns the rows after the first {@code statementCount} statements.
     *
     * @param checksPlainRead selects the plain reads, by index, whose results are compared; all other results are
     */
    @CanIgnoreReturnValue
    SortedMap<Integer, Row> replayStatements(int statementCount, IntPredicate checksPlainRead) {
        List<SortedMap<Integer, Row>> savepoints = new ArrayList<>();
        SortedMap<Integer, Row> rows = initialRows;
        for (int index = 0; index < statementCount; index++) {
            TransactionRecord.Observation observation =
                    transaction.getObservations().get(index);
            Statement statement = observation.statement();
            savepoints.add(rows);
            rows = new TreeMap<>(statement instanceof Statement.RollbackTo(int target) ? savepoints.get(target) : rows);
            Statement.Result expected = statement.applyTo(rows);
            checkInvariant(
                    expected.equals(observation.result()) || (statement.isPlainRead() && !checksPlainRead.test(index)),
                    invariant,
                    "statement %s of %s returns %s on %s",
                    index,
                    transaction,
                    expected,
                    initialRows);
        }
        return rows;
    }
}
