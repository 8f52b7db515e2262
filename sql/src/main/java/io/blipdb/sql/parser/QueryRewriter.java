package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.With;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Replaces wildcards, names and natural joins in the text of a stored query. Nodes are those of {@link #getQuery()}. */
public final class QueryRewriter {
    private final String text;
    private final Query query;
    private final IdentityHashMap<Object, TokenCursor.TextRange> ranges;
    private final Map<TokenCursor.TextRange, String> replacements =
            new TreeMap<>(Comparator.comparingInt(TokenCursor.TextRange::start)
                    .thenComparingInt(TokenCursor.TextRange::end)
                    .reversed());
    private final Map<TokenCursor.TextRange, String> qualifiedColumns = new HashMap<>();
    private final Set<String> wildcardColumnNames = new HashSet<>();

    public QueryRewriter(String text) {
        this.text = text;
        TokenCursor tokens = SqlParser.openStoredText(text);
        ranges = tokens.trackRanges();
        query = QueryParser.parseQuery(tokens);
    }

    public Query getQuery() {
        return query;
    }

    /** Replaces {@code wildcard} with {@code columnList}, which references {@code columnNames}. */
    public void expandWildcard(SelectItem.AllColumns wildcard, List<String> columnNames, String columnList) {
        wildcardColumnNames.addAll(columnNames);
        replaceWildcard(wildcard, columnList);
    }

    /** Ignores a {@code wildcard} that the planner created. */
    private void replaceWildcard(SelectItem.AllColumns wildcard, String columnList) {
        TokenCursor.TextRange range = ranges.get(wildcard);
        if (range != null) {
            boolean isTableKeyword = text.charAt(range.end() - 1) != '*';
            replacements.put(range, isTableKeyword ? "SELECT " + columnList + " FROM" : columnList);
        }
    }

    public void replaceTableName(TableName name, String replacement) {
        replacements.put(requireNonNull(ranges.get(name)), replacement);
    }

    /** Ignores a {@code reference} of another text, and one in an item whose label is referenced but is no valid alias. */
    public void qualifyColumn(ColumnReference reference, String qualifiedName) {
        TokenCursor.TextRange range = ranges.get(reference);
        if (range != null) {
            qualifiedColumns.put(range, qualifiedName);
        }
    }

    /** Each enclosing select item keeps its label as an alias, unless nothing references it and MySQL would refuse it. */
    private void replaceRange(TokenCursor.TextRange range, String replacement) {
        replacements.put(range, replacement);
        streamLabeledItems(range)
                .filter(item -> SqlText.isValidName(item.label()) || isReferenced(item.label()))
                .forEach(item -> insertText(
                        requireNonNull(ranges.get(item)).end(), " AS " + SqlText.quoteIdentifier(item.label())));
    }

    /** Returns the select items whose labels contain the text of {@code range}. */
    private Stream<SelectItem.SingleColumn> streamLabeledItems(TokenCursor.TextRange range) {
        return ranges.entrySet().stream()
                .filter(entry -> entry.getValue().start() <= range.start()
                        && range.end() <= entry.getValue().end())
                .flatMap(entry ->
                        entry.getKey() instanceof SelectItem.SingleColumn item ? Stream.of(item) : Stream.empty())
                .filter(item -> item.alias() == null && !(item.expression() instanceof ColumnReference));
    }

    private boolean isReferenced(String label) {
        return wildcardColumnNames.contains(label)
                || ranges.keySet().stream()
                        .anyMatch(node -> node instanceof ColumnReference column
                                && column.name().equalsIgnoreCase(label));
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
                replaceRange(requireNonNull(ranges.get(name)), SqlText.quoteIdentifier(name.name()));
            } else if (node instanceof ColumnReference column && database.equals(column.database())) {
                replaceRange(
                        requireNonNull(ranges.get(column)),
                        SqlText.quoteIdentifier(requireNonNull(column.table())) + "."
                                + SqlText.quoteIdentifier(column.name()));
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
        qualifiedColumns.forEach((range, qualifiedName) -> {
            if (streamLabeledItems(range)
                    .allMatch(item -> SqlText.isValidName(item.label()) || !isReferenced(item.label()))) {
                replaceRange(range, qualifiedName);
            }
        });
        StringBuilder result = new StringBuilder(text);
        replacements.forEach((range, replacement) -> {
            // Adjacent backticks would be an escaped one.
            boolean needsSeparator = replacement.endsWith("`") && text.startsWith("`", range.end());
            result.replace(range.start(), range.end(), needsSeparator ? replacement + " " : replacement);
        });
        return result.toString();
    }
}
