package io.blipdb.sql.routine;

import com.google.common.collect.Sets;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.TableName;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What the stored programs of one statement may do, through any depth of calls, views and triggers. The statement needs
 * this before it starts, although their own statements are planned only when they are reached. It errs towards more.
 */
public final class ProgramEffects {
    private record ViewUse(QualifiedName name, boolean isWritten, boolean isInserted) {}

    private final Catalog catalog;
    private final Set<Object> visitedDefinitions = new HashSet<>();
    private final Set<QualifiedName> readTables = new LinkedHashSet<>();
    private final Set<QualifiedName> writtenTables = new LinkedHashSet<>();
    private final Set<QualifiedName> queriedTables = new HashSet<>();
    private final AccessedObjects accessedObjects = new AccessedObjects();
    private boolean usesTables;
    private boolean writesData;
    private boolean hasLockingRead;
    private boolean hasImmediateRead;
    private boolean hasSkippingRead;
    private boolean generatesIds;
    private boolean hasHandler;

    public ProgramEffects(Catalog catalog) {
        this.catalog = catalog;
    }

    public void addProgram(CompiledProgram program) {
        if (visitedDefinitions.add(program)) {
            hasHandler |= program.getBody().program().hasHandler();
            addReferences(program.getBody().references(), program.getName().database());
        }
    }

    /** Adds every trigger of {@code table}. One that no longer compiles fails the statement that reaches it. */
    public void addTriggers(Table table) {
        for (Trigger trigger : table.getDefinition().triggers()) {
            try {
                addProgram(CompiledProgram.ofTrigger(trigger, table));
            } catch (SqlException _) {
                // It has no effects.
            }
        }
    }

    /** Returns whether a program names a table or view of any kind. */
    public boolean usesTables() {
        return usesTables;
    }

    public boolean writesData() {
        return writesData;
    }

    /** Returns whether a program may act on rows that it does not lock, or may handle the error for a missing parent row. */
    public boolean needsLatestCommits() {
        return (writesData && (hasHandler || !readTables.isEmpty())) || hasSkippingRead;
    }

    public boolean hasLockingRead() {
        return hasLockingRead;
    }

    public boolean hasImmediateRead() {
        return hasImmediateRead;
    }

    /** Returns whether a program may insert into a table with an AUTO_INCREMENT column. */
    public boolean generatesIds() {
        return generatesIds;
    }

    /** Returns the existing base tables that are read or written. */
    public Set<QualifiedName> getUsedTables() {
        return Sets.union(writtenTables, readTables);
    }

    /** Returns whether a program queries a table that a program writes, or that is one of {@code targets}. */
    public boolean queriesWrittenTable(List<QualifiedName> targets) {
        return queriedTables.stream().anyMatch(table -> mayWrite(table) || targets.contains(table));
    }

    public boolean mayWrite(QualifiedName table) {
        return writtenTables.contains(table);
    }

    AccessedObjects getAccessedObjects() {
        return accessedObjects;
    }

    private void addReferences(ObjectReferences references, String database) {
        for (String variable : references.getVariables()) {
            accessedObjects.addVariable(
                    variable,
                    references.getAssignedVariables().contains(variable)
                            || !references.getProcedures().isEmpty());
        }
        var names = new NameResolver(database);
        writesData |= !references.getWrittenTables().isEmpty();
        hasLockingRead |= references.hasLockingRead();
        hasSkippingRead |= references.hasSkippingRead();
        hasImmediateRead |= references.hasImmediateRead();
        for (TableName table : references.getTables()) {
            addTable(
                    names.resolveTable(table),
                    references.getWrittenTables().contains(table),
                    references.getInsertedTables().contains(table));
        }
        references.getQueriedTables().forEach(name -> queriedTables.add(names.resolveTable(name)));
        references.getFunctions().forEach(name -> addRoutine(ProgramKind.FUNCTION, names.resolveTable(name)));
        references.getProcedures().forEach(name -> addRoutine(ProgramKind.PROCEDURE, names.resolveTable(name)));
    }

    private void addTable(QualifiedName name, boolean isWritten, boolean isInserted) {
        usesTables = true;
        accessedObjects.addTable(name, isWritten);
        View view = catalog.findView(name);
        Table table = catalog.findTable(name);
        if (view != null) {
            if (visitedDefinitions.add(new ViewUse(name, isWritten, isInserted))) {
                ObjectReferences references = SqlParser.listReferences(view.queryText());
                addReferences(references, view.defaultDatabase());
                references
                        .getTables()
                        .forEach(base -> addTable(
                                new NameResolver(view.defaultDatabase()).resolveTable(base), isWritten, isInserted));
            }
        } else if (table != null && !table.isTemporary()) {
            (isWritten ? writtenTables : readTables).add(name);
            generatesIds |= isInserted && table.findAutoIncrementPosition() >= 0;
            if (isWritten) {
                accessedObjects.addCascades(table, catalog);
                addTriggers(table);
            }
        }
    }

    private void addRoutine(ProgramKind kind, QualifiedName name) {
        Routine routine = catalog.findRoutine(kind, name);
        if (routine != null) {
            addProgram(CompiledProgram.ofRoutine(routine));
        }
    }
}
