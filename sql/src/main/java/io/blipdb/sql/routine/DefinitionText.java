package io.blipdb.sql.routine;

import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.ProgramOrigin;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;

/** The CREATE statements of stored programs, as SHOW CREATE and the binary log have them. */
public final class DefinitionText {
    private DefinitionText() {}

    public static String formatRoutine(Routine routine, String quotedName) {
        return formatRoutine(routine, quotedName, Dialect.MYSQL);
    }

    /** {@code dialect} determines the collation of a function's result. */
    public static String formatRoutine(Routine routine, String quotedName, Dialect dialect) {
        SqlType returnType = routine.returnType();
        return formatHeader(routine.origin(), routine.kind(), quotedName) + "(" + routine.parameterText() + ")"
                + (returnType == null ? "" : " RETURNS " + formatReturnType(returnType, dialect)) + "\n"
                + (routine.dataAccess().equals(Routine.DEFAULT_DATA_ACCESS) ? "" : "    " + routine.dataAccess() + "\n")
                + (routine.deterministic() ? "    DETERMINISTIC\n" : "")
                + (routine.invokerSecurity() ? "    SQL SECURITY INVOKER\n" : "")
                + (routine.comment().isEmpty() ? "" : "    COMMENT " + quoteComment(routine) + "\n")
                + routine.bodyText();
    }

    /** {@code orderClause} is empty, or FOLLOWS or PRECEDES with a name and a space. */
    public static String formatTrigger(Trigger trigger, String quotedName, String quotedTableName, String orderClause) {
        return formatHeader(trigger.origin(), ProgramKind.TRIGGER, quotedName) + " "
                + trigger.event().getTiming() + " " + trigger.event().getOperation() + " ON " + quotedTableName
                + " FOR EACH ROW " + orderClause + trigger.bodyText();
    }

    private static String formatHeader(ProgramOrigin origin, ProgramKind kind, String quotedName) {
        return "CREATE DEFINER=" + SqlQuoting.quoteAccount(origin.definer()) + " " + kind + " " + quotedName;
    }

    /** The text is read in the routine's own SQL mode. */
    private static String quoteComment(Routine routine) {
        return ParserOptions.ofSqlMode(routine.origin().sqlMode()).noBackslashEscapes()
                ? "'" + routine.comment().replace("'", "''") + "'"
                : SqlQuoting.quoteString(routine.comment());
    }

    private static String formatReturnType(SqlType type, Dialect dialect) {
        Collation collation = dialect.getCoercibleCollation(type.collation().getNamedCollation());
        if (type.family() != TypeFamily.STRING || collation.belongsToType()) {
            return type.toString();
        }
        CharacterSet characterSet = collation.getCharacterSet();
        return type + " CHARSET " + characterSet.getName()
                + (collation == characterSet.getDefaultCollation() ? "" : " COLLATE " + collation.getName());
    }
}
