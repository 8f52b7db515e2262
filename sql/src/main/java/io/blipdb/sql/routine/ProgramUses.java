package io.blipdb.sql.routine;

import com.google.common.collect.Comparators;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.tree.ProgramKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects, while a write statement is bound, what decides whether its stored programs can observe if it writes each row before
 * it evaluates the next. It errs towards more.
 */
public final class ProgramUses {
    /** A part of a statement. A later one includes whatever is nested in it. */
    public enum Part {
        /** What finds rows and computes values. */
        EVALUATION,
        /** The subqueries with tables within that. */
        SUBQUERY,
        /** The derived tables, views and common table expressions within that. */
        DERIVED_TABLE,
        /** The triggers, and ON DUPLICATE KEY UPDATE. */
        WRITE
    }

    private record Use<T>(Part part, T subject) {}

    private record Variable(String name, boolean isAssigned) {}

    private final List<Use<CompiledProgram>> programs = new ArrayList<>(0);
    private final List<Use<Variable>> variables = new ArrayList<>(0);
    private final List<Use<QualifiedName>> tableReads = new ArrayList<>(0);
    private Part currentPart = Part.EVALUATION;

    /** Attributes what {@code binding} records to {@code part}. */
    public <T> T bindPart(Part part, Supplier<T> binding) {
        Part outerPart = currentPart;
        currentPart = Comparators.max(outerPart, part);
        try {
            return binding.get();
        } finally {
            currentPart = outerPart;
        }
    }

    public void recordProgram(CompiledProgram program) {
        programs.add(new Use<>(program.getKind() == ProgramKind.TRIGGER ? Part.WRITE : currentPart, program));
    }

    public void recordVariable(String name, boolean isAssigned) {
        variables.add(new Use<>(currentPart, new Variable(name, isAssigned)));
    }

    public void recordTableRead(QualifiedName table) {
        tableReads.add(new Use<>(currentPart, table));
    }

    /** Returns these uses without the functions that are evaluated for each row, whatever their arguments. */
    public ProgramUses selectConstants(Catalog catalog) {
        var constants = new ProgramUses();
        constants.variables.addAll(variables);
        constants.programs.addAll(programs);
        constants.programs.removeIf(use -> use.part() != Part.WRITE
                && !catalog.getRoutine(ProgramKind.FUNCTION, use.subject().getName())
                        .deterministic());
        return constants;
    }

    public boolean hasPrograms() {
        return !programs.isEmpty();
    }

    public long countFunctionCalls() {
        return programs.stream()
                .filter(use -> use.subject().getKind() == ProgramKind.FUNCTION)
                .count();
    }

    /** Returns the effects of the programs that have been recorded so far. */
    public ProgramEffects collectEffects(Catalog catalog) {
        var effects = new ProgramEffects(catalog);
        programs.forEach(use -> effects.addProgram(use.subject()));
        return effects;
    }

    /** Returns how often a FROM clause of one of {@code parts} has named {@code table}. */
    public long countReads(Table table, Part... parts) {
        return selectUses(tableReads, parts)
                .filter(table.getQualifiedName()::equals)
                .count();
    }

    /**
     * Returns whether the functions and variables of {@code parts} interact with the writes of {@code targets} and their triggers.
     *
     * @param cascades whether rows of {@code targets} are updated or deleted
     */
    public boolean observesWrites(List<Table> targets, boolean cascades, Catalog catalog, Part... parts) {
        return hasPrograms() && collectObjects(catalog, parts).conflictsWith(collectWrites(targets, cascades, catalog));
    }

    /** Returns whether a cascade can change a table that the statement is scanning. A scan would not notice that. */
    public boolean cascadesToReadTable(List<Table> targets, boolean cascades, Catalog catalog) {
        AccessedObjects objects = collectWrites(targets, cascades, catalog);
        objects.addAll(collectObjects(catalog, Part.values()));
        return selectUses(tableReads, Part.values()).anyMatch(objects::cascadesTo);
    }

    private AccessedObjects collectWrites(List<Table> targets, boolean cascades, Catalog catalog) {
        AccessedObjects objects = collectObjects(catalog, Part.WRITE);
        for (Table target : targets) {
            objects.addTable(target.getQualifiedName(), true);
            if (cascades) {
                objects.addCascades(target, catalog);
            }
        }
        return objects;
    }

    private AccessedObjects collectObjects(Catalog catalog, Part... parts) {
        var effects = new ProgramEffects(catalog);
        selectUses(programs, parts).forEach(effects::addProgram);
        AccessedObjects objects = effects.getAccessedObjects();
        selectUses(variables, parts).forEach(variable -> objects.addVariable(variable.name(), variable.isAssigned()));
        return objects;
    }

    private static <T> Stream<T> selectUses(List<Use<T>> uses, Part... parts) {
        return uses.stream()
                .filter(use -> Arrays.asList(parts).contains(use.part()))
                .map(Use::subject);
    }
}
