package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.DefaultValue;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.TableReference.NamedTable;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.parser.tree.WriteStatement.Assignment;
import io.blipdb.sql.parser.tree.WriteStatement.Delete;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import io.blipdb.sql.parser.tree.WriteStatement.Insert;
import io.blipdb.sql.parser.tree.WriteStatement.RowAlias;
import io.blipdb.sql.parser.tree.WriteStatement.Update;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, REPLACE, UPDATE and DELETE. Priority modifiers affect only table-locking engines, as in MySQL. */
final class WriteParser {
    private static final ImmutableSet<String> RESERVED_OPERANDS =
            Keywords.splitWords("CASE CONVERT EXISTS FALSE IF NOT NULL REPLACE TRUE");

    private WriteParser() {}

    static Insert parseInsert(TokenCursor tokens) {
        boolean replace = tokens.expectAny("INSERT", "REPLACE").equals("REPLACE");
        tokens.acceptAny("LOW_PRIORITY", "DELAYED", "HIGH_PRIORITY");
        DuplicateHandling handling = replace
                ? DuplicateHandling.REPLACE
                : tokens.accept("IGNORE") ? DuplicateHandling.IGNORE : DuplicateHandling.ERROR;
        tokens.accept("INTO");
        TableName table = TableReferenceParser.parseUnpartitionedTable(tokens);
        List<ColumnReference> columns;
        List<List<ExpressionNode>> rows;
        Query query = null;
        if (tokens.accept("SET")) {
            List<Assignment> assignments = parseAssignments(tokens);
            columns = assignments.stream().map(Assignment::column).toList();
            rows = List.of(assignments.stream().map(Assignment::value).toList());
        } else {
            columns = tokens.isAt("(") && !QueryParser.isAtQuery(tokens)
                    ? tokens.parsePossiblyEmptyList(NameParser::parseColumnReference)
                    : List.of();
            rows = tokens.acceptAny("VALUES", "VALUE") ? parseRows(tokens) : List.of();
            query = rows.isEmpty() ? QueryParser.parseQuery(tokens) : null;
        }
        RowAlias alias = !replace && query == null && tokens.accept("AS")
                ? new RowAlias(NameParser.parseIdentifier(tokens), NameParser.parseOptionalIdentifierList(tokens))
                : null;
        List<Assignment> updates = !replace && tokens.acceptSequence("ON", "DUPLICATE", "KEY", "UPDATE")
                ? parseAssignments(tokens)
                : List.of();
        return new Insert(table, handling, columns, rows, query, alias, updates, parseReturning(tokens));
    }

    static Update parseUpdate(TokenCursor tokens, @Nullable With with) {
        tokens.expect("UPDATE");
        tokens.accept("LOW_PRIORITY");
        boolean ignore = tokens.accept("IGNORE");
        List<TableReference> tables = TableReferenceParser.parseReferences(tokens);
        tokens.expect("SET");
        return new Update(
                with,
                ignore,
                tables,
                parseAssignments(tokens),
                ExpressionParser.parseClause(tokens, "WHERE"),
                QueryClauseParser.parseOrderBy(tokens),
                QueryClauseParser.parseLimitWithoutOffset(tokens));
    }

    static Delete parseDelete(TokenCursor tokens, @Nullable With with) {
        tokens.expect("DELETE");
        boolean ignore = false;
        do {
            ignore |= tokens.isAt("IGNORE");
        } while (tokens.acceptAny("LOW_PRIORITY", "QUICK", "IGNORE"));
        boolean fromFirst = tokens.accept("FROM");
        List<TableName> targets = new ArrayList<>(List.of(NameParser.parseTableName(tokens)));
        boolean wildcard = tokens.acceptSequence(".", "*");
        if (fromFirst && !wildcard && !tokens.isAt(",") && !tokens.isAt("USING")) {
            NamedTable table = new NamedTable(targets.getFirst(), NameParser.parseTableAlias(tokens), List.of());
            tokens.rejectUnsupported("", "PARTITION");
            return new Delete(
                    with,
                    ignore,
                    List.of(),
                    List.of(table),
                    ExpressionParser.parseClause(tokens, "WHERE"),
                    QueryClauseParser.parseOrderBy(tokens),
                    QueryClauseParser.parseLimitWithoutOffset(tokens),
                    parseReturning(tokens));
        }
        while (tokens.accept(",")) {
            targets.add(NameParser.parseTableWildcard(tokens));
        }
        tokens.expect(fromFirst ? "USING" : "FROM");
        return new Delete(
                with,
                ignore,
                List.copyOf(targets),
                TableReferenceParser.parseReferences(tokens),
                ExpressionParser.parseClause(tokens, "WHERE"),
                List.of(),
                null,
                List.of());
    }

    static List<Assignment> parseAssignments(TokenCursor tokens) {
        return tokens.parseList(_ -> {
            ColumnReference column = NameParser.parseColumnReference(tokens);
            tokens.expectAny("=", ":=");
            return new Assignment(column, parseValue(tokens));
        });
    }

    /** RETURNING is not reserved, so it starts MariaDB's clause only if an alias could not precede the next token. */
    static boolean isAtReturning(TokenCursor tokens) {
        if (!tokens.isAt("RETURNING")) {
            return false;
        }
        Token next = tokens.peek(1);
        return switch (next.type()) {
            case END -> false;
            case SYMBOL -> tokens.isAt(1, "*") || tokens.isAt(1, "-") || tokens.isAt(1, "(");
            case WORD -> next.isIdentifier() || RESERVED_OPERANDS.contains(next.keyword());
            default -> true;
        };
    }

    private static List<SelectItem> parseReturning(TokenCursor tokens) {
        return tokens.accept("RETURNING") ? SelectParser.parseItems(tokens) : List.of();
    }

    private static List<List<ExpressionNode>> parseRows(TokenCursor tokens) {
        boolean explicitRows = tokens.isAt("ROW");
        return tokens.parseList(_ -> {
            if (explicitRows) {
                tokens.expect("ROW");
            }
            return tokens.parsePossiblyEmptyList(WriteParser::parseValue);
        });
    }

    private static ExpressionNode parseValue(TokenCursor tokens) {
        return !tokens.isAt(1, "(") && tokens.accept("DEFAULT")
                ? new DefaultValue(null)
                : ExpressionParser.parseExpression(tokens);
    }
}
