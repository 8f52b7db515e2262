package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.binder.BuiltInFunctions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.stream.Stream;

/** Selects the connection collation under which the binary log defines a stored program. */
final class LoggedProgramCollation {
    private LoggedProgramCollation() {}

    /**
     * The literals of {@code program} must have the logged collation of the function results and view columns that it reads. A
     * prepared statement can read either.
     */
    static Collation selectCollation(CompiledProgram program, Catalog catalog) {
        Collation collation = program.getOrigin().connectionCollation();
        ObjectReferences references = program.getBody().references();
        String database = program.getName().database();
        boolean readsCoercibleText = references.getFunctions().stream()
                        .filter(name -> name.database() != null || !BuiltInFunctions.containsName(name.name()))
                        .anyMatch(name -> canReturnDefaultCollation(qualifyName(name, database), catalog))
                || references.getTables().stream().anyMatch(name -> canBeView(name, program, catalog))
                || streamStatements(program).anyMatch(SessionStatement.Prepare.class::isInstance);
        return readsCoercibleText
                ? Dialect.fromVariables(catalog.getGlobalVariables()).getCoercibleCollation(collation)
                : collation;
    }

    /** Returns true for an undefined name, unless {@code program} defines it, since a view can be created after its reader. */
    private static boolean canBeView(TableName name, CompiledProgram program, Catalog catalog) {
        ObjectReferences references = program.getBody().references();
        QualifiedName qualifiedName = qualifyName(name, program.getName().database());
        return catalog.findView(qualifiedName) != null
                || (catalog.findTable(qualifiedName) == null
                        // Other names can be aliases.
                        && (references.getQueriedTables().contains(name)
                                || references.getWrittenTables().contains(name))
                        && !Database.isSystemName(qualifiedName.database())
                        && !definesTable(program, name));
    }

    private static boolean definesTable(CompiledProgram program, TableName name) {
        return (name.database() == null
                        && program.getBody().references().getCommonTableNames().contains(name.name()))
                || streamStatements(program).anyMatch(statement -> switch (statement) {
                    case SchemaStatement.CreateTable creation -> creation.name().equals(name);
                    case SchemaStatement.CreateTableLike creation ->
                        creation.name().equals(name);
                    default -> false;
                });
    }

    private static Stream<Statement> streamStatements(CompiledProgram program) {
        return program.getBody().statements().stream().flatMap(statement -> Stream.ofNullable(statement.syntax()));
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
