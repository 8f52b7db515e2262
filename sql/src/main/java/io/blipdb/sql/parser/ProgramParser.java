package io.blipdb.sql.parser;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.parser.tree.UserName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses CALL and the definitions of stored programs, each after its first keyword and any DEFINER clause. */
final class ProgramParser {
    private ProgramParser() {}

    static boolean isAtKind(TokenCursor tokens) {
        return tokens.isAt("PROCEDURE") || tokens.isAt("FUNCTION") || tokens.isAt("TRIGGER");
    }

    static Statement parseCall(TokenCursor tokens) {
        TableName name = NameParser.parseQualifiedName(tokens);
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getProcedures().add(name);
        }
        return new Statement.Call(
                name, tokens.isAt("(") ? tokens.parsePossiblyEmptyList(ExpressionParser::parseExpression) : List.of());
    }

    static SchemaStatement parseCreate(TokenCursor tokens, boolean orReplace, @Nullable UserName definer) {
        ProgramKind kind = parseKind(tokens, ErrorCode.SP_NO_RECURSIVE_CREATE);
        SchemaStatement.ExistingTableAction ifExists = SchemaParser.parseExistingTableAction(tokens, orReplace);
        TableName name = NameParser.parseQualifiedName(tokens);
        return new SchemaStatement.DefineProgram(
                kind == ProgramKind.TRIGGER
                        ? parseTrigger(tokens, name, ifExists, definer)
                        : parseRoutine(tokens, kind, name, ifExists, definer));
    }

    static SchemaStatement parseAlter(TokenCursor tokens) {
        return new SchemaStatement.DefineProgram(new ProgramDefinition.AlterRoutine(
                parseKind(tokens, ErrorCode.SP_NO_DROP_SP),
                NameParser.parseQualifiedName(tokens),
                parseCharacteristics(tokens, false)));
    }

    static SchemaStatement parseDrop(TokenCursor tokens) {
        ProgramKind kind = tokens.accept("TRIGGER") ? ProgramKind.TRIGGER : parseKind(tokens, ErrorCode.SP_NO_DROP_SP);
        boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
        return new SchemaStatement.DefineProgram(
                new ProgramDefinition.DropProgram(kind, NameParser.parseQualifiedName(tokens), ifExists));
    }

    /**
     * Returns the end of the CREATE statement at {@code offset} if it defines a stored program, and otherwise -1. One
     * with an error extends to the end of {@code sql}, so that no part of its body is executed as a statement.
     */
    static int findDefinitionEnd(String sql, int offset, ParserOptions options) {
        var tokens = new TokenCursor(new TokenReader(sql, offset, options, new int[0], false));
        boolean isProgram = false;
        try {
            tokens.expect("CREATE");
            tokens.acceptSequence("OR", "REPLACE");
            UserName definer = tokens.acceptSequence("DEFINER", "=") ? AccountParser.parseUserOrCurrent(tokens) : null;
            isProgram = isAtKind(tokens);
            if (!isProgram) {
                return -1;
            }
            var _ = parseCreate(tokens, false, definer);
            return tokens.getPreviousEnd();
        } catch (SqlException _) {
            return isProgram ? sql.length() : -1;
        }
    }

    /** Throws {@code nestingError} within the body of another program. */
    private static ProgramKind parseKind(TokenCursor tokens, ErrorCode nestingError) {
        ProgramKind kind = ProgramKind.valueOf(tokens.advance().keyword());
        if (tokens.findProgramVariables() != null) {
            throw new SqlException(nestingError, kind);
        }
        return kind;
    }

    private static ProgramDefinition parseRoutine(
            TokenCursor tokens,
            ProgramKind kind,
            TableName name,
            SchemaStatement.ExistingTableAction ifExists,
            @Nullable UserName definer) {
        if (tokens.isAt("RETURNS")) {
            throw SqlException.unsupported("loadable functions");
        }
        var grammar = new ProgramGrammar(tokens, kind, null);
        int parameterStart = tokens.peek().end();
        grammar.parseParameters();
        String parameterText = ProgramText.extractText(tokens, parameterStart, tokens.getPreviousEnd() - 1);
        DataType returnType = null;
        if (kind == ProgramKind.FUNCTION) {
            tokens.expect("RETURNS");
            returnType = ProgramGrammar.parseType(tokens);
        }
        ProgramDefinition.Characteristics characteristics = parseCharacteristics(tokens, true);
        return new ProgramDefinition.CreateRoutine(
                kind, name, ifExists, definer, parameterText, returnType, characteristics, grammar.compileBody());
    }

    private static ProgramDefinition.Characteristics parseCharacteristics(TokenCursor tokens, boolean isCreation) {
        boolean deterministic = false;
        String dataAccess = null;
        Boolean invokerSecurity = null;
        String comment = null;
        while (!tokens.isAt(1, ":")) {
            String keyword = tokens.peekKeyword();
            if (tokens.accept("COMMENT")) {
                comment = LiteralParser.parseString(tokens);
            } else if (tokens.accept("LANGUAGE")) {
                if (!tokens.accept("SQL")) {
                    throw SqlException.unsupported("routines in another language than SQL");
                }
            } else if (isCreation
                    && (tokens.accept("DETERMINISTIC") || tokens.acceptSequence("NOT", "DETERMINISTIC"))) {
                deterministic = !keyword.equals("NOT");
            } else if (tokens.acceptAny("CONTAINS", "NO")) {
                tokens.expect("SQL");
                dataAccess = keyword + " SQL";
            } else if (tokens.acceptAny("READS", "MODIFIES")) {
                tokens.expect("SQL", "DATA");
                dataAccess = keyword + " SQL DATA";
            } else if (tokens.acceptSequence("SQL", "SECURITY")) {
                invokerSecurity = tokens.expectAny("DEFINER", "INVOKER").equals("INVOKER");
            } else {
                break;
            }
        }
        return new ProgramDefinition.Characteristics(deterministic, dataAccess, invokerSecurity, comment);
    }

    private static ProgramDefinition parseTrigger(
            TokenCursor tokens,
            TableName name,
            SchemaStatement.ExistingTableAction ifExists,
            @Nullable UserName definer) {
        TriggerEvent event = TriggerEvent.valueOf(
                tokens.expectAny("BEFORE", "AFTER") + '_' + tokens.expectAny("INSERT", "UPDATE", "DELETE"));
        tokens.expect("ON");
        TableName table = NameParser.parseTableName(tokens);
        tokens.expect("FOR", "EACH", "ROW");
        boolean follows = tokens.isAt("FOLLOWS");
        ProgramDefinition.TriggerOrder order = !tokens.isAt(1, ":") && tokens.acceptAny("FOLLOWS", "PRECEDES")
                ? new ProgramDefinition.TriggerOrder(follows, NameParser.parseIdentifierOrString(tokens))
                : null;
        return new ProgramDefinition.CreateTrigger(
                name,
                ifExists,
                definer,
                event,
                table,
                order,
                new ProgramGrammar(tokens, ProgramKind.TRIGGER, event).compileBody());
    }
}
