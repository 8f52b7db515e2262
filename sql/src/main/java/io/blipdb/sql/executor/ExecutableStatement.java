package io.blipdb.sql.executor;

import io.blipdb.replication.StatementKind;
import java.util.List;

/**
 * A planned statement. It is immutable, and sessions share it. An execution may be abandoned by an exception and then
 * repeated, so it must keep its state in local variables.
 */
public interface ExecutableStatement {
    /** What the session has to prepare before it calls {@link #execute}. */
    enum Kind {
        /** Reads no replicated data: it needs no transaction and no barrier, and never waits for the group. */
        LOCAL,
        /** Reads in the session's transaction, with or without locks. */
        READ,
        /** Writes in the session's transaction. */
        WRITE,
        /** Commits the session's transaction first, runs on a worker thread and starts transactions of its own. */
        DEFINITION
    }

    Kind getKind();

    /** Returns the columns of the result set, or an empty list if the statement returns no result set. */
    default List<ResultColumn> getResultColumns() {
        return List.of();
    }

    /** Returns whether the session's open transaction commits before the statement starts. */
    default boolean commitsFirst() {
        return getKind() == Kind.DEFINITION;
    }

    /** Returns whether a write needs a current snapshot even if all its reads are certified. */
    default boolean needsReadBarrier() {
        return false;
    }

    /** Returns whether a WRITE statement locks the rows that it reads, as an ordinary UPDATE does. */
    default boolean locksTargetRows() {
        return false;
    }

    /** Returns how a write without a locking clause locks in a transaction of several statements. */
    default StatementKind getWriteKind() {
        return StatementKind.WRITE;
    }

    void execute(StatementContext context, ResultSink sink);
}
