package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.parser.ColumnParser.ParsedColumn;
import io.blipdb.sql.parser.TokenCursor.TextRange;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode.Cast;
import io.blipdb.sql.parser.tree.ExpressionNode.IntroducedLiteral;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The part of {@link SourceDialect#translateStatement} that spells out the character sets and collations of variables,
 * casts and literals.
 */
final class EncodingTranslator {
    /** Stands for the text of the type of a parameter, a variable, a function's result or a column of JSON_TABLE. */
    record DeclaredType(DataType type) {}

    /** Stands for the text of {@code CHAR(...)}'s arguments, which end with the USING clause of {@code cast}. */
    record CharArguments(Cast cast) {}

    private static final Pattern COLLATE_CLAUSE = Pattern.compile("(?i)[\\s)]*+COLLATE\\b");

    private final String sql;
    private final SourceDialect dialect;
    private final CharacterSet connectionCharacterSet;
    private final Statement statement;
    private final IdentityHashMap<Object, TextRange> ranges;
    private final TextEdits edits = new TextEdits();

    EncodingTranslator(String sql, SourceDialect dialect) {
        this.sql = sql;
        this.dialect = dialect;
        connectionCharacterSet = dialect.connectionCollation().getCharacterSet();
        TokenCursor tokens = dialect.openCursor(sql, 0);
        ranges = tokens.trackRanges();
        statement = StatementParser.parseStatement(tokens);
    }

    String translateEncodings() {
        if (statement instanceof SchemaStatement.CreateView || statement instanceof SchemaStatement.DefineProgram) {
            listNodes(DeclaredType.class).forEach(this::translateDeclaration);
            listNodes(Cast.class).forEach(this::translateCast);
            listNodes(IntroducedLiteral.class).forEach(this::translateIntroducer);
            if (connectionCharacterSet == CharacterSet.BINARY) {
                // BlipDB reads such a literal as text.
                listNodes(Literal.class).forEach(this::addIntroducer);
            }
            keepLabels();
        } else if (!connectionCharacterSet.isUnicode()) {
            listNodes(ParsedColumn.class).forEach(parsed -> translateColumn(parsed.column()));
        }
        return edits.applyTo(sql);
    }

    private void translateDeclaration(DeclaredType declared) {
        TextRange range = getRange(declared);
        if (declared.type().name() == DataType.Name.JSON && dialect.isMariaDb()) {
            edits.replaceText(range.start(), range.end(), DefinitionTranslator.MARIADB_JSON_TYPE);
        } else if (dialect.needsCollation(declared.type())) {
            edits.insertText(range.end(), " COLLATE " + dialect.utf8mb4Collation());
        }
    }

    private void translateCast(Cast cast) {
        DataType type = cast.type();
        TextRange range = getRange(type);
        if ((statement instanceof SchemaStatement.CreateView && losesConnectionCollation())
                || (dialect.isConnectionCollationSubstituted() && type.collation() == null)) {
            addConnectionCharacterSet(cast);
        }
        if (!dialect.needsCollation(type) || precedesCollateClause(range)) {
            return;
        }
        // A COLLATE after the cast would override the collation of a column that it is compared with.
        String target = (type.length() == null ? "CHAR" : "CHAR(" + type.length() + ")")
                + (dialect.hasImpliedConnectionCollation()
                        ? ""
                        : " CHARSET utf8mb4 COLLATE " + dialect.utf8mb4Collation());
        CharArguments arguments = listNodes(CharArguments.class)
                .filter(candidate -> range.equals(ranges.get(candidate.cast().type())))
                .findFirst()
                .orElse(null);
        if (arguments != null) {
            edits.insertText(
                    Ascii.toUpperCase(sql)
                            .lastIndexOf("CHAR", getRange(arguments).start() - 1),
                    "CONVERT(");
        }
        edits.replaceText(
                range.start(),
                range.end(),
                (arguments != null ? ")" : "") + (cast.hasUsingClause() ? ", " : "") + target);
    }

    /** A source stores a view's cast with the connection's character set. Only MariaDB keeps a binary collation. */
    private boolean losesConnectionCollation() {
        return !dialect.isForMariaDb()
                && !(dialect.isMariaDb()
                        && dialect.connectionCollation() == connectionCharacterSet.getBinaryCollation());
    }

    private void translateIntroducer(IntroducedLiteral introduced) {
        TextRange range = getRange(introduced);
        if (dialect.needsCollation(introduced.characterSet())
                && dialect.hasImpliedConnectionCollation()
                && introduced.literal().kind() == LiteralKind.STRING) {
            edits.replaceText(range.start(), range.start() + "_utf8mb4".length(), "");
        }
    }

    /** BlipDB binds the column's expression in utf8mb4. MariaDB reads a generated column's literals so too. */
    private void translateColumn(ColumnDefinition column) {
        StoredExpression stored = column.expressionDefault() ? column.defaultValue() : column.generatedAs();
        if (stored == null) {
            return;
        }
        Predicate<Object> isContained = searched -> ExpressionNodes.containsMatch(
                stored.expression(), node -> getRange(searched).equals(ranges.get(node)));
        listNodes(Cast.class).filter(isContained).forEach(this::addConnectionCharacterSet);
        if (!dialect.isMariaDb() || column.expressionDefault()) {
            listNodes(Literal.class)
                    .filter(isContained)
                    .filter(literal -> connectionCharacterSet == CharacterSet.BINARY
                            || !CharMatcher.ascii().matchesAllOf(String.valueOf(literal.value())))
                    .forEach(this::addIntroducer);
        }
    }

    private void addConnectionCharacterSet(Cast cast) {
        DataType type = cast.type();
        if (type.name() == DataType.Name.CHAR
                && type.characterSet() == null
                && !type.binaryCollation()
                && dialect.connectionCollation() != Collation.DEFAULT
                && !dialect.hasImpliedConnectionCollation()) {
            String name = connectionCharacterSet.getName();
            edits.insertText(
                    getRange(type).end(),
                    " CHARSET " + name
                            + (dialect.needsCollation(name) ? " COLLATE " + dialect.utf8mb4Collation() : ""));
        }
    }

    private void addIntroducer(Literal literal) {
        if (literal.kind() == LiteralKind.STRING) {
            byte[] bytes = dialect.encodeLiteral(String.valueOf(literal.value()));
            TextRange range = getRange(literal);
            edits.replaceText(
                    range.start(),
                    range.end(),
                    " _" + connectionCharacterSet.getName() + TokenTranslator.formatHexadecimal(bytes));
        }
    }

    /** The label of an item without an alias is its text. An inner query gets its aliases first. */
    private void keepLabels() {
        listNodes(SelectItem.SingleColumn.class)
                .filter(item -> item.hasGeneratedLabel()
                        && SqlText.isValidName(item.label())
                        && edits.hasEditWithin(getRange(item)))
                .forEach(
                        item -> edits.insertText(getRange(item).end(), " AS " + SqlText.quoteIdentifier(item.label())));
    }

    private boolean precedesCollateClause(TextRange range) {
        return COLLATE_CLAUSE.matcher(sql).region(range.end(), sql.length()).lookingAt();
    }

    /** The order is that of the text, from its end. */
    private <T> Stream<T> listNodes(Class<T> type) {
        return ranges.keySet().stream()
                .filter(type::isInstance)
                .sorted(Comparator.comparingInt(node -> -getRange(node).start()))
                .map(type::cast);
    }

    private TextRange getRange(Object node) {
        return requireNonNull(ranges.get(node));
    }
}
