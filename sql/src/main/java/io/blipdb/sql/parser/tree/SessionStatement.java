package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes the state of a session or its transaction. */
public sealed interface SessionStatement extends Statement {
    record SetVariables(List<SetItem> items) implements SessionStatement {}

    /**
     * SET TRANSACTION; the scope UNSPECIFIED applies to the next transaction only.
     *
     * @param isolationLevel a value of {@code transaction_isolation}, such as READ-COMMITTED
     */
    record SetTransaction(
            VariableScope scope,
            @Nullable String isolationLevel,
            @Nullable Boolean readOnly) implements SessionStatement {}

    /** A null {@code name} denotes all variables. */
    record ResetPersist(@Nullable String name, boolean ifExists) implements SessionStatement {}

    /** A null {@code roles} is DEFAULT. */
    record SetRole(@Nullable RoleSelection roles) implements SessionStatement {}

    record Use(String database) implements SessionStatement {}

    record Begin(@Nullable Boolean readOnly, boolean consistentSnapshot) implements SessionStatement {}

    record Commit(boolean chain, boolean release) implements SessionStatement {}

    record Rollback(boolean chain, boolean release) implements SessionStatement {}

    record CreateSavepoint(String name) implements SessionStatement {}

    record RollbackToSavepoint(String name) implements SessionStatement {}

    record ReleaseSavepoint(String name) implements SessionStatement {}

    record Kill(ExpressionNode connectionId, boolean queryOnly) implements SessionStatement {}

    /** {@code isDumpRead} is set for READ LOCAL as the dump programs spell it, with LOCAL in a comment of version 32311. */
    record TableLock(TableName table, @Nullable String alias, boolean write, boolean isDumpRead) {}

    record LockTables(List<TableLock> locks) implements SessionStatement {}

    record UnlockTables() implements SessionStatement {}

    /** No event can exist, so dropping one only commits. Dumps and migrations do that unconditionally. */
    record DropEvent(boolean ifExists, TableName name) implements SessionStatement {}

    enum FlushTarget {
        PRIVILEGES,
        TABLES,
        STATUS,
        LOGS
    }

    record FlushWithReadLock() implements SessionStatement {}

    record Flush(List<FlushTarget> targets) implements SessionStatement {}

    /** {@code source} is a STRING literal or a user variable. */
    record Prepare(String name, ExpressionNode source) implements SessionStatement {}

    record Execute(String name, List<String> variableNames) implements SessionStatement {}

    record Deallocate(String name) implements SessionStatement {}

    /** DO, as the equivalent {@code query} whose result is discarded. */
    record Do(Query query) implements SessionStatement {}
}
