package io.blipdb.sql.executor;

import io.blipdb.replication.Transaction;
import io.blipdb.replication.WouldBlockException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.ValueClaim;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.LockedRows;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.tree.Statement;
import java.io.InputStream;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The services that a session gives to the statement that it executes. One thread at a time uses it. */
public interface StatementContext extends EvaluationContext {
    /** Returns the current transaction. Only statements that read or write data may call it. */
    Transaction getTransaction();

    /** Returns the record of this execution's SKIP LOCKED reads, or null if no other node can replay the statement. */
    default @Nullable LockedRows findLockedRows() {
        return null;
    }

    /**
     * Accounts for the work on one row, so that a long statement leaves the event loop and can be killed.
     *
     * @throws WouldBlockException if the statement runs on an event loop and has used up its row budget
     */
    void countWork(RowWork work);

    /** Counts the work and the memory that depend on the size of a row that was read. */
    void chargeStoredRow(int sizeBytes);

    /** Adds to the stored rows and index entries that the statement has read, for its statistics. */
    void addExaminedRows(long rowCount);

    long getExaminedRowCount();

    default void countKeyedRow() {
        countWork(RowWork.KEYED);
    }

    /** Throws if KILL or a timeout has interrupted the statement. */
    default void checkInterruption() {}

    /** Calls {@code binding}, which parses, binds or plans during the execution, such that KILL and timeouts interrupt it. */
    default <T> T callInterruptibly(Supplier<T> binding) {
        return StepCounter.callWithChecks(() -> countComparisons(StepCounter.STEPS_PER_CHECK), binding);
    }

    /** Throws {@link WouldBlockException} unless the current thread may block. */
    void requireWorkerThread();

    /** Like {@link #requireWorkerThread}, and waits for admission. It precedes heavy work that counts no rows. */
    default void admitHeavyWork() {
        requireWorkerThread();
    }

    /** Returns the account of the rows that this execution buffers. The session resets it after each execution. */
    MemoryAccount getMemoryAccount();

    /** Returns whether to take {@code fallback} now although nothing requires it. Only tests force one. */
    boolean isForced(Fallback fallback);

    /** Creates a file for rows that do not fit in memory. The session closes it at the end of the execution. */
    SpillFile createSpillFile();

    /** Returns {@code sql_select_limit}, at most {@link Long#MAX_VALUE}: the row limit of a SELECT without LIMIT. */
    long getSelectLimit();

    /** Returns {@code max_join_size}, or the largest long if {@code sql_big_selects} is on. */
    long getMaxJoinSize();

    /** Sets the value of FOUND_ROWS(). Each SELECT calls it when it completes. */
    void setFoundRows(long rowCount);

    SessionMetadata getSessionMetadata();

    /** Returns whether the execution only predicts the statement's locks, without the writes of its transaction. */
    default boolean isDryRun() {
        return false;
    }

    /** Returns the text of the client's statement, or of the one that its EXECUTE names. */
    String getStatementText();

    /** Returns the options that {@link #getStatementText} was parsed with. A prepared statement keeps them. */
    ParserOptions getParserOptions();

    AutoIncrementSequence getAutoIncrementSequence(Table table);

    /** Returns the same claim to each execution of the statement that needs {@code valueCount} values. */
    ValueClaim getValueClaim(AutoIncrementSequence sequence, long valueCount);

    /** Returns {@code auto_increment_increment}. */
    long getAutoIncrementStep();

    long getAutoIncrementOffset();

    boolean isWorkerThread();

    /** Makes invalid data a warning for the rest of this execution, as IGNORE does. */
    void disableStrictMode();

    /** Returns whether {@link #disableStrictMode} has been called in this execution. */
    default boolean isStrictModeDisabled() {
        return false;
    }

    /** Calls {@code action} such that invalid data is an error in a strict SQL mode, even in a query or with IGNORE. */
    @Nullable
    Object callStrictly(Supplier<@Nullable Object> action);

    /** Returns whether the statement belongs to a stored program, whose earlier writes the transaction has not locked yet. */
    default boolean isInProgram() {
        return false;
    }

    /** Returns whether a handler in a function or trigger may continue after this statement fails. As in MySQL, its earlier rows then remain. */
    default boolean keepsRowsAfterError() {
        return false;
    }

    /** Returns whether an increment has to lock its row instead of being a guarded delta. */
    default boolean locksCounters() {
        return false;
    }

    /** Returns how many ids an insert takes at first if it does not know its row count. The value outlives restarts. */
    default long getIdCountEstimate() {
        return 1;
    }

    default void raiseIdCountEstimate(long idCount) {}

    /** Returns whether this execution has run a stored function or trigger, which may have changed any row. */
    default boolean hasRunPrograms() {
        return false;
    }

    /** Returns the number of notes and warnings of this execution. */
    long getWarningCount();

    /** Returns an action that discards the notes and warnings that are added after this call. */
    Runnable saveDiagnostics();

    /** Sets the value that LAST_INSERT_ID() has once the statement succeeds. */
    void setGeneratedId(long id);

    /**
     * Returns the client's file for LOAD DATA LOCAL. The session buffers it, so a repeated execution may call again.
     */
    InputStream openLocalFile(String name);

    /**
     * Checks a change of {@code catalog} by a DEFINITION statement against {@code read_only} and LOCK TABLES. Returns false
     * if it has to wait for another session's lock on one of {@code changedTables}.
     */
    boolean admitDefinition(Transaction editTransaction, Catalog catalog, Set<QualifiedName> changedTables);

    /** Runs {@code definition} while new locks of LOCK TABLES on {@code table}, new global read locks and other such calls for it wait. */
    void runBeforeNewTableLocks(QualifiedName table, Runnable definition);

    /** Returns whether the statement comes from a followed source, whose time zone may be unknown. */
    default boolean isFromSource() {
        return false;
    }

    /** Returns the rows with which a followed source has filled the table that the statement creates. */
    default @Nullable SourceRows findSourceRows() {
        return null;
    }

    /** Returns whether the statement comes from a followed MariaDB. */
    default boolean isFromMariaDb() {
        return false;
    }

    /** Extends a WRITE lock of this session on {@code oldName} to the name that the table is about to get. */
    void lockNewName(QualifiedName oldName, Supplier<QualifiedName> newName);

    /** Executes {@code statement} on the unpublished {@code newTable} within {@code editTransaction}. Returns the row count. */
    long fillTable(Transaction editTransaction, Table newTable, Statement statement);
}
