package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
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
        TokenCursor.TextRange range = ranges.get(reference);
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

    private void insertText(int offset, String insertion) {
        replacements.put(new TokenCursor.TextRange(offset, offset), insertion);
    }

    public String buildText() {
        StringBuilder result = new StringBuilder(text);
        replacements.forEach((range, replacement) -> result.replace(range.start(), range.end(), replacement));
        return result.toString();
    }
}
