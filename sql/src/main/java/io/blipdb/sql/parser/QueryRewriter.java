package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Replaces wildcards and table names in the text of a stored query. Nodes are those of {@link #getQuery()}. */
public final class QueryRewriter {
    private final String text;
    private final Query query;
    private final IdentityHashMap<Object, TokenCursor.TextRange> ranges;
    private final Map<TokenCursor.TextRange, String> replacements =
            new TreeMap<>(Comparator.comparingInt(TokenCursor.TextRange::start).reversed());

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

    public String buildText() {
        StringBuilder result = new StringBuilder(text);
        replacements.forEach((range, replacement) -> result.replace(range.start(), range.end(), replacement));
        return result.toString();
    }
}
