package io.blipdb.testkit.history.client;

import java.util.List;

/** What the statements of an operation mean to the checkers. */
public sealed interface Event {
    /** The workload's final query must return {@code values} if and only if the operation committed. */
    record ExpectedRow(List<String> values) implements Event {}

    /** An answer that is wrong if the operation succeeds. */
    record WrongAnswer(String description) implements Event {}

    record Read(int key, List<Integer> elements) implements Event {}

    /** A read that returned only the number of elements in the list at {@code key}. */
    record LengthRead(int key, int length) implements Event {}

    /** Adds {@code element}, which is unique in the history, to the list at {@code key}. */
    record Append(int key, int element) implements Event {}

    /** An action outside the database, which no rollback undoes, and which must happen once for each {@code key}. */
    record ExternalEffect(int key) implements Event {}

    record Savepoint() implements Event {}

    /** Undoes the appends since the last {@link Savepoint}. The reads still count. */
    record RollbackToSavepoint() implements Event {}
}
