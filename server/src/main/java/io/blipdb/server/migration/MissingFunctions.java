package io.blipdb.server.migration;

import com.google.common.base.Ascii;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.sql.binder.BuiltInFunctions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableName;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;

/** Finds the calls of a stored program that load, but fail when they are reached. */
final class MissingFunctions {
    private MissingFunctions() {}

    /**
     * Reports each function of {@code definition} that is neither built into BlipDB nor one of {@code sourceObjects}. The
     * cluster must have accepted the definition.
     */
    static List<Finding> listFindings(Definition definition, Collection<SourceObject> sourceObjects)
            throws SQLException {
        if (definition.holdsRows()) {
            return List.of();
        }
        ProgramBody body = switch (SqlParser.parsePrepared(definition.translateSql(), definition.getParserOptions())
                .statement()) {
            case SchemaStatement.DefineProgram(ProgramDefinition.CreateRoutine routine) -> routine.body();
            case SchemaStatement.DefineProgram(ProgramDefinition.CreateTrigger trigger) -> trigger.body();
            default -> null;
        };
        if (body == null) {
            return List.of();
        }
        return body.references().getFunctions().stream()
                .filter(function -> function.database() == null)
                .map(TableName::name)
                .filter(name -> !BuiltInFunctions.containsName(name)
                        && sourceObjects.stream()
                                .noneMatch(object -> object.kind().equals("FUNCTION")
                                        && object.database()
                                                .equals(definition.object().database())
                                        && object.name().equalsIgnoreCase(name)))
                .map(Ascii::toUpperCase)
                .distinct()
                .sorted()
                .map(name -> new Finding(
                        Severity.DIFFERS,
                        definition.object().formatSubject(),
                        "it fails where it calls function " + name + ", which BlipDB lacks"))
                .toList();
    }
}
