package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.With;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Replaces wildcards, names and natural joins in the text of a stored query. Nodes are those of {@link #getQuery()}. */
public final class QueryRewriter {
    private final String text;
    private final Query query;
    private final IdentityHashMap<Object, TokenCursor.TextRange> ranges;
    private final Map<TokenCursor.TextRange, String> replacements =
            new TreeMap<>(Comparator.comparingInt(TokenCursor.TextRange::start)
                    .thenComparingInt(TokenCursor.TextRange::end)
                    .reversed());

    public QueryRewriter(String text) {
        this.text = text;
        TokenCursor tokens = SqlParser.openStoredText(text);
        ranges = tokens.trackRanges();
        query = QueryParser.parseQuery(tokens);
    }

    public Query getQuery() {
        return query;
    }

    /** Ignores a {@code wildcard} that the planner created. */
    public void replaceWildcard(SelectItem.AllColumns wildcard, String columnList) {
        TokenCursor.TextRange range = ranges.get(wildcard);
        if (range != null) {
            boolean isTableKeyword = text.charAt(range.end() - 1) != '*';
            replacements.put(range, isTableKeyword ? "SELECT " + columnList + " FROM" : columnList);
        }
    }

    public void replaceTableName(TableName name, String replacement) {
        replacements.put(requireNonNull(ranges.get(name)), replacement);
    }

    /** Ignores a {@code reference} of another text. Each enclosing select item keeps its label, as an alias. */
    public void replaceColumn(ColumnReference reference, String replacement, UnaryOperator<String> identifierQuoter) {
        replaceNode(reference, replacement, identifierQuoter);
    }

    private void replaceNode(Object replacedNode, String replacement, UnaryOperator<String> identifierQuoter) {
        TokenCursor.TextRange range = ranges.get(replacedNode);
        if (range == null || replacements.put(range, replacement) != null) {
            return;
        }
        ranges.forEach((node, itemRange) -> {
            if (node instanceof SelectItem.SingleColumn item
                    && item.alias() == null
                    && !(item.expression() instanceof ColumnReference)
                    && itemRange.start() <= range.start()
                    && range.end() <= itemRange.end()) {
                insertText(itemRange.end(), " AS " + identifierQuoter.apply(item.label()));
            }
        });
    }

    /** Gives the natural {@code join} the explicit {@code condition}. Ignores a join of another text. */
    public void replaceNaturalJoin(TableReference.Join join, String condition) {
        TokenCursor.TextRange range = ranges.get(join.right());
        if (range != null) {
            replacements.put(new TokenCursor.TextRange(range.start(), range.start() + "NATURAL".length()), "");
            insertText(range.end(), " " + condition);
        }
    }

    /** Does nothing if a table of the query is outside {@code database}, or needs its qualifier. */
    public void removeDatabaseQualifiers(String database) {
        for (Object node : ranges.keySet()) {
            if (node instanceof TableName name
                    && name.database() != null
                    && (!database.equals(name.database()) || isShadowedByCommonTable(name))) {
                return;
            }
        }
        for (Object node : ranges.keySet()) {
            if (node instanceof TableName name && name.database() != null) {
                replaceNode(name, SqlText.quoteIdentifier(name.name()), SqlText::quoteIdentifier);
            } else if (node instanceof ColumnReference column && database.equals(column.database())) {
                replaceColumn(
                        column,
                        SqlText.quoteIdentifier(requireNonNull(column.table())) + "."
                                + SqlText.quoteIdentifier(column.name()),
                        SqlText::quoteIdentifier);
            } else if (node instanceof SelectItem.AllColumns wildcard
                    && wildcard.table() != null
                    && database.equals(wildcard.table().database())) {
                replaceWildcard(
                        wildcard, SqlText.quoteIdentifier(wildcard.table().name()) + ".*");
            }
        }
    }

    /** Assumes that the scope of a common table expression extends to the end of the text. */
    private boolean isShadowedByCommonTable(TableName name) {
        int offset = requireNonNull(ranges.get(name)).start();
        return ranges.keySet().stream()
                .anyMatch(node -> node instanceof With with
                        && with.tables().stream()
                                .filter(table -> table.name().equalsIgnoreCase(name.name()))
                                .map(table -> requireNonNull(ranges.get(table)))
                                .anyMatch(range -> offset >= (with.recursive() ? range.start() : range.end())));
    }

    private void insertText(int offset, String insertion) {
        replacements.put(new TokenCursor.TextRange(offset, offset), insertion);
    }

    public String buildText() {
        StringBuilder result = new StringBuilder(text);
        replacements.forEach((range, replacement) -> result.replace(range.start(), range.end(), replacement));
        return result.toString();
    }
}
