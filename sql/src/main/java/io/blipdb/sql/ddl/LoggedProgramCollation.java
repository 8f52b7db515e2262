package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.binder.BuiltInFunctions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;

/** Selects the connection collation under which the binary log defines a stored program. */
final class LoggedProgramCollation {
    private LoggedProgramCollation() {}

    /** The literals of {@code program} must have the logged collation of the function results and view columns that it reads. */
    static Collation selectCollation(CompiledProgram program, Catalog catalog) {
        Collation collation = program.getOrigin().connectionCollation();
        ObjectReferences references = program.getBody().references();
        String database = program.getName().database();
        boolean readsCoercibleText = references.getFunctions().stream()
                        .filter(name -> name.database() != null || !BuiltInFunctions.containsName(name.name()))
                        .anyMatch(name -> canReturnDefaultCollation(qualifyName(name, database), catalog))
                || references.getTables().stream()
                        .anyMatch(name -> catalog.findView(qualifyName(name, database)) != null);
        return readsCoercibleText
                ? Dialect.fromVariables(catalog.getGlobalVariables()).getCoercibleCollation(collation)
                : collation;
    }

    /** Returns true for an undefined function, since a dump can define it after its caller. */
    private static boolean canReturnDefaultCollation(QualifiedName functionName, Catalog catalog) {
        Routine function = catalog.findRoutine(ProgramKind.FUNCTION, functionName);
        SqlType type = function == null ? null : function.returnType();
        return type == null
                || (type.family() == TypeFamily.STRING && type.collation().getNamedCollation() == Collation.DEFAULT);
    }

    private static QualifiedName qualifyName(TableName name, String defaultDatabase) {
        return new QualifiedName(requireNonNullElse(name.database(), defaultDatabase), name.name());
    }
}
