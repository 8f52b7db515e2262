package io.blipdb.sql.expression;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.TypedValue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The parts of a session that variables and information functions read and change. */
public interface SessionAccess {
    /** The result of {@link #getFoundRows} where it depends on the plan that MySQL chooses. */
    long UNKNOWN_ROW_COUNT = -1;
    /** Returns {@link TypedValue#NULL} for a variable that was never set. */
    TypedValue getUserVariable(String name);

    void setUserVariable(String name, TypedValue value);

    TypedValue getSystemVariable(VariableScope scope, String name);

    @Nullable
    String getDatabase();

    /** Returns {@code user@clientHost}. */
    String getUser();

    /** Returns {@code user@host} of the authenticated account. */
    String getCurrentUser();

    /** Returns the quoted names of the active roles, or NONE. */
    String getCurrentRoles();

    long getConnectionId();

    long getLastInsertId();

    /** Implements {@code LAST_INSERT_ID(value)}, which also sets the insert id of the OK packet. */
    void setLastInsertId(long value);

    long getRowCount();

    long getFoundRows();

    /** Blocks, moving the statement to a worker first if necessary. Returns false if the statement was killed. */
    boolean sleep(Duration duration);

    /** Returns whether the connection has closed during the statement, other than by or after KILL. */
    boolean isStatementAbandoned();

    /** Returns the error of the KILL or timeout that has interrupted the statement. */
    SqlException createInterruptionError();

    /** Returns false on timeout. A negative {@code timeout} is infinite. */
    boolean acquireNamedLock(String name, Duration timeout);

    /** Returns false if this session does not hold the lock. */
    boolean releaseNamedLock(String name);

    /** Returns the number of acquisitions released. */
    long releaseAllNamedLocks();

    /** Returns the connection id of the holder, or null if the lock is free. */
    @Nullable
    Long findNamedLockOwner(String name);

    /** Accesses the sequence with the privileges of {@code definer}, or with null those of the session. */
    SequenceAccess getSequence(TableName name, @Nullable AccountName definer);
}
