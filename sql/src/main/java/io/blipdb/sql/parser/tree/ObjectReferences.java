package io.blipdb.sql.parser.tree;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The names that a stored program or a view uses, as written. The parser fills it, and nothing changes it afterwards. */
public final class ObjectReferences {
    private final Set<TableName> tables = new LinkedHashSet<>();
    private final Set<TableName> writtenTables = new LinkedHashSet<>();
    private final Set<TableName> insertedTables = new LinkedHashSet<>();
    private final Set<TableName> queriedTables = new LinkedHashSet<>();
    private final Set<String> commonTableNames = new LinkedHashSet<>();
    private final Set<TableName> functions = new LinkedHashSet<>();
    private final Set<TableName> procedures = new LinkedHashSet<>();
    private final Set<String> variables = new LinkedHashSet<>();
    private final Set<String> assignedVariables = new LinkedHashSet<>();
    private boolean hasLockingRead;
    private boolean hasSkippingRead;
    private boolean hasImmediateRead;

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

    /** Returns the tables in the FROM clause of a SELECT. */
    public Set<TableName> getQueriedTables() {
        return queriedTables;
    }

    /** Returns the names that WITH clauses define. */
    public Set<String> getCommonTableNames() {
        return commonTableNames;
    }

    /** Returns the names of stored and built-in functions. */
    public Set<TableName> getFunctions() {
        return functions;
    }

    public Set<TableName> getProcedures() {
        return procedures;
    }

    /** Returns the user variables that are read or assigned. */
    public Set<String> getVariables() {
        return variables;
    }

    /** Returns the user variables that are assigned, other than as arguments of a CALL. */
    public Set<String> getAssignedVariables() {
        return assignedVariables;
    }

    public boolean hasLockingRead() {
        return hasLockingRead;
    }

    public boolean hasSkippingRead() {
        return hasSkippingRead;
    }

    /** Returns whether a read has NOWAIT or SKIP LOCKED. */
    public boolean hasImmediateRead() {
        return hasImmediateRead;
    }

    public void recordQuery(List<TableReference> from) {
        queriedTables.addAll(listNames(from));
    }

    public void recordWrite(List<TableReference> targets) {
        writtenTables.addAll(listNames(targets));
    }

    private static List<TableName> listNames(List<TableReference> references) {
        return references.stream()
                .flatMap(TableReference::streamTables)
                .filter(TableReference.NamedTable.class::isInstance)
                .map(table -> ((TableReference.NamedTable) table).name())
                .toList();
    }

    public void recordLockingRead(LockingClause clause) {
        hasLockingRead = true;
        hasSkippingRead |= clause.waitOption() == LockingClause.WaitOption.SKIP_LOCKED;
        hasImmediateRead |= clause.waitOption() != LockingClause.WaitOption.WAIT;
    }
}
