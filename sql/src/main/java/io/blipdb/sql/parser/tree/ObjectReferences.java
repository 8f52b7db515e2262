package io.blipdb.sql.parser.tree;

import java.util.LinkedHashSet;
import java.util.Set;

/** The names that a stored program or a view uses, as written. The parser fills it, and nothing changes it afterwards. */
public final class ObjectReferences {
    private final Set<TableName> tables = new LinkedHashSet<>();
    private final Set<TableName> writtenTables = new LinkedHashSet<>();
    private final Set<TableName> insertedTables = new LinkedHashSet<>();
    private final Set<TableName> functions = new LinkedHashSet<>();
    private final Set<TableName> procedures = new LinkedHashSet<>();
    private boolean hasLockingRead;
    private boolean hasSkippingRead;

    /** Returns every name in the position of a table, which can also be an alias. */
    public Set<TableName> getTables() {
        return tables;
    }

    /** Returns the targets of writes, and all other tables of a joined UPDATE or DELETE. */
    public Set<TableName> getWrittenTables() {
        return writtenTables;
    }

    public Set<TableName> getInsertedTables() {
        return insertedTables;
    }

    /** Returns the names of stored and built-in functions. */
    public Set<TableName> getFunctions() {
        return functions;
    }

    public Set<TableName> getProcedures() {
        return procedures;
    }

    public boolean hasLockingRead() {
        return hasLockingRead;
    }

    public boolean hasSkippingRead() {
        return hasSkippingRead;
    }

    public void recordLockingRead(LockingClause clause) {
        hasLockingRead = true;
        hasSkippingRead |= clause.waitOption() == LockingClause.WaitOption.SKIP_LOCKED;
    }
}
