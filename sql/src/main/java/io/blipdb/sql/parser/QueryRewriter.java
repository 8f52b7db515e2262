package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.With;
import io.blipdb.sql.type.CharacterSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces wildcards, names and natural joins in the text of a stored query. Nodes are those of {@link #getQuery()}. */
public final class QueryRewriter {
    private final String text;
    private final Query query;
    private final IdentityHashMap<Object, TokenCursor.TextRange> ranges;
    private final Map<TokenCursor.TextRange, String> replacements =
            new TreeMap<>(Comparator.comparingInt(TokenCursor.TextRange::start)
                    .thenComparingInt(TokenCursor.TextRange::end)
                    .reversed());
    private final IdentityHashMap<ExpressionNode, TokenCursor.TextRange> operandRanges = new IdentityHashMap<>();
    private final IdentityHashMap<ExpressionNode, TokenCursor.TextRange> expressionRanges = new IdentityHashMap<>();
    private int lastNameNumber;

    public QueryRewriter(String text) {
        this.text = text;
        TokenCursor tokens = SqlParser.openStoredText(text);
        ranges = tokens.trackRanges();
        query = StoredDefinitions.readDefinition(() -> QueryParser.parseQuery(tokens));
        // The innermost range of a parenthesized operand ends with a token of its own.
        streamNodes(TokenCursor.Operand.class)
                .forEach(operand -> operandRanges.merge(
                        operand.node(),
                        getRange(operand),
                        (left, right) -> left.start() > right.start() ? left : right));
        streamNodes(TokenCursor.WholeExpression.class)
                .forEach(expression -> expressionRanges.put(expression.node(), getRange(expression)));
    }

    public Query getQuery() {
        return query;
    }

    /** Returns {@code text} with a generated alias for each label of a derived table's item that is no valid name. */
    public static String replaceInvalidLabels(String text) {
        var rewriter = new QueryRewriter(text);
        Stream.concat(
                        rewriter.streamNodes(With.CommonTable.class).map(With.CommonTable::query),
                        rewriter.streamTables(TableReference.DerivedTable.class)
                                .map(TableReference.DerivedTable::query))
                .flatMap(query -> query.getFirstItems().stream())
                .filter(SelectItem::hasGeneratedLabel)
                .map(item -> ((SelectItem.SingleColumn) item).label())
                .filter(label -> !SqlText.isValidName(label))
                .collect(toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)))
                .forEach(rewriter::replaceLabel);
        return rewriter.buildText();
    }

    /** Does nothing if {@code label} is also an alias. */
    private void replaceLabel(String label) {
        List<SelectItem.SingleColumn> items = streamNodes(SelectItem.SingleColumn.class)
                .filter(item -> item.label().equalsIgnoreCase(label))
                .toList();
        if (items.stream().anyMatch(item -> item.alias() != null)) {
            return;
        }
        String alias = generateName("item_");
        items.stream().filter(SelectItem::hasGeneratedLabel).forEach(item -> setAlias(item, alias));
        streamNodes(ColumnReference.class)
                .filter(column -> column.name().equalsIgnoreCase(label))
                .forEach(column -> qualifyColumn(
                        column,
                        (column.table() == null ? "" : SqlText.quoteIdentifier(column.table()) + ".")
                                + SqlText.quoteIdentifier(alias)));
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
        replacements.put(getRange(name), replacement);
    }

    /** Ignores a {@code reference} of another text. */
    public void qualifyColumn(ColumnReference reference, String qualifiedName) {
        TokenCursor.TextRange range = ranges.get(reference);
        if (range != null) {
            replaceRange(range, qualifiedName);
        }
    }

    /** Returns false for a node of another text, and for one with an infix operator. */
    public boolean canAddCollation(ExpressionNode operand) {
        return operandRanges.containsKey(operand) && !(operand instanceof ExpressionNode.DateArithmetic);
    }

    /** Adds a COLLATE clause to {@code operand}, after a conversion to {@code characterSet} unless that is null. */
    public void addCollation(ExpressionNode operand, @Nullable CharacterSet characterSet, String collationName) {
        surroundRange(
                requireNonNull(operandRanges.get(operand)),
                characterSet == null ? "" : " CONVERT(",
                (characterSet == null ? "" : " USING " + characterSet.getName() + ")") + " COLLATE " + collationName
                        + " ");
    }

    /** Puts the {@code expression} of a result column, with its earlier edits, between {@code prefix} and {@code suffix}. */
    public void surroundExpression(ExpressionNode expression, String prefix, String suffix) {
        surroundRange(requireNonNull(expressionRanges.get(expression)), prefix, suffix);
    }

    private void surroundRange(TokenCursor.TextRange range, String prefix, String suffix) {
        prependText(range.start(), prefix);
        // An alias may be inserted at the end offset.
        var lastCharacter = new TokenCursor.TextRange(range.end() - 1, range.end());
        replaceRange(
                lastCharacter,
                replacements.getOrDefault(lastCharacter, text.substring(range.end() - 1, range.end())) + suffix);
    }

    /** Puts {@code select}, with its earlier edits and its own ORDER BY and LIMIT, between {@code prefix} and {@code suffix}. */
    public void surroundSelect(QueryBody.Select select, String prefix, String suffix) {
        // A locking clause makes the parser copy the block, but not its items.
        TokenCursor.TextRange range = streamNodes(Query.class)
                .filter(parent -> parent.body() instanceof QueryBody.Select body
                        && getRange(select.items().getFirst())
                                .equals(ranges.get(body.items().getFirst())))
                .map(this::getRange)
                .min(Comparator.comparingInt(TokenCursor.TextRange::start))
                .orElseGet(() -> getRange(select));
        prependText(range.start(), prefix);
        replacements.merge(new TokenCursor.TextRange(range.end(), range.end()), suffix, String::concat);
    }

    /** Replaces the grouping {@code key} and its edits with {@code position}, if the select list's {@code item} has an edit. */
    public void replaceKeyOfEditedItem(ExpressionNode key, ExpressionNode item, int position) {
        TokenCursor.TextRange keyRange = expressionRanges.get(key);
        TokenCursor.TextRange itemRange = expressionRanges.get(item);
        if (keyRange != null
                && itemRange != null
                && replacements.keySet().stream().anyMatch(range -> isWithin(range, itemRange))) {
            replacements.keySet().removeIf(range -> isWithin(range, keyRange));
            replaceRange(keyRange, " " + position + " ");
        }
    }

    /** Returns whether {@code node} is a select item's expression or a key in the text. */
    public boolean containsExpression(ExpressionNode node) {
        return expressionRanges.containsKey(node);
    }

    /** Returns the keys of all ORDER BY clauses. Each precedes those that contain it, and those after it in the text. */
    public List<ExpressionNode> listSortKeys() {
        return streamNodes(OrderItem.class)
                .sorted(Comparator.comparingInt(item -> getRange(item).end()))
                .map(OrderItem::expression)
                .toList();
    }

    /**
     * Replaces the sort {@code key} with the edited text of {@code value}, in {@code characterSet} and the collation {@code
     * collationName}. {@code value} is the key, a select item, or a generated reference to a column of a set operation.
     */
    public void replaceSortKey(
            ExpressionNode key, ExpressionNode value, CharacterSet characterSet, String collationName) {
        TokenCursor.TextRange keyRange = requireNonNull(expressionRanges.get(key));
        if (replacements.keySet().stream().anyMatch(range -> isWithin(keyRange, range) && !range.equals(keyRange))) {
            // The key is part of a grouping key that became a position.
            return;
        }
        TokenCursor.TextRange valueRange = expressionRanges.get(value);
        String valueText =
                valueRange == null ? SqlText.quoteIdentifier(((ColumnReference) value).name()) : buildText(valueRange);
        replacements.keySet().removeIf(range -> isEditOf(range, keyRange));
        replaceRange(
                keyRange,
                " CONVERT(%s USING %s) COLLATE %s ".formatted(valueText, characterSet.getName(), collationName));
    }

    /** An insertion at the end offset of {@code range}, such as an alias, follows it. */
    private static boolean isEditOf(TokenCursor.TextRange edit, TokenCursor.TextRange range) {
        return isWithin(edit, range) && edit.start() < range.end();
    }

    private static boolean isWithin(TokenCursor.TextRange inner, TokenCursor.TextRange outer) {
        return outer.start() <= inner.start() && inner.end() <= outer.end();
    }

    /** Each enclosing select item keeps its label as an alias, unless MySQL would refuse it. */
    private void replaceRange(TokenCursor.TextRange range, String replacement) {
        replacements.put(range, replacement);
        streamLabeledItems(range)
                .filter(item -> SqlText.isValidName(item.label()))
                .forEach(item -> setAlias(item, item.label()));
    }

    /** Gives {@code item}, which has no alias in the original text, {@code alias}. */
    public void setAlias(SelectItem item, String alias) {
        insertText(getRange(item).end(), formatAlias(alias));
    }

    /** Gives {@code items} valid and distinct aliases, and returns them. An item keeps its label if it can. */
    public List<String> assignDistinctAliases(List<SelectItem.SingleColumn> items) {
        Set<String> labels = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<String> aliases = new ArrayList<>();
        for (SelectItem.SingleColumn item : items) {
            String alias = SqlText.isValidName(item.label()) && labels.add(item.label())
                    ? item.label()
                    : generateName("item_");
            int expressionEnd =
                    requireNonNull(expressionRanges.get(item.expression())).end();
            replacements.put(
                    new TokenCursor.TextRange(expressionEnd, getRange(item).end()), formatAlias(alias));
            aliases.add(alias);
        }
        return aliases;
    }

    /** Returns the clause that gives another item the label of {@code item}, or "" if MySQL would refuse that. */
    public static String formatAlias(SelectItem.SingleColumn item) {
        return SqlText.isValidName(item.label()) ? formatAlias(item.label()) : "";
    }

    private static String formatAlias(String alias) {
        // The mysql client changes a raw CR LF of a dump, and only a string can escape it.
        return " AS " + (alias.contains("\r") ? StoredText.quoteString(alias) : SqlText.quoteIdentifier(alias));
    }

    /** Returns the select items whose labels contain the text of {@code range}. */
    private Stream<SelectItem.SingleColumn> streamLabeledItems(TokenCursor.TextRange range) {
        return ranges.entrySet().stream()
                .filter(entry -> isWithin(range, entry.getValue()))
                .flatMap(entry ->
                        entry.getKey() instanceof SelectItem.SingleColumn item ? Stream.of(item) : Stream.empty())
                .filter(SelectItem::hasGeneratedLabel);
    }

    /** Gives the natural {@code join} the explicit {@code condition}. Ignores a join of another text. */
    public void replaceNaturalJoin(TableReference.Join join, String condition) {
        TokenCursor.TextRange range = ranges.get(join.right());
        if (range != null) {
            replacements.put(new TokenCursor.TextRange(range.start(), range.start() + "NATURAL".length()), "");
            insertText(range.end(), " " + condition);
        }
    }

    /** Does nothing if a table of the query is outside {@code database}. */
    public void removeDatabaseQualifiers(String database) {
        List<TableName> qualifiedTables = streamNodes(TableName.class)
                .filter(name -> name.database() != null)
                .toList();
        if (qualifiedTables.stream().anyMatch(name -> !database.equals(name.database()))) {
            return;
        }
        streamNodes(With.CommonTable.class)
                .map(With.CommonTable::name)
                .filter(name -> qualifiedTables.stream().map(TableName::name).anyMatch(name::equalsIgnoreCase))
                .distinct()
                .sorted()
                .forEach(this::renameCommonTables);
        for (Object node : ranges.keySet()) {
            if (node instanceof TableName name && name.database() != null) {
                replaceRange(getRange(name), SqlText.quoteIdentifier(name.name()));
            } else if (node instanceof ColumnReference column && database.equals(column.database())) {
                replaceRange(
                        getRange(column),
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

    /** Returns the nodes of {@code type} whose ranges the parser records, in no order. */
    public <T> Stream<T> streamNodes(Class<T> type) {
        return ranges.keySet().stream().filter(type::isInstance).map(type::cast);
    }

    /** Returns the query blocks in the order of the text. */
    public List<QueryBody.Select> listSelects() {
        return streamNodes(QueryBody.Select.class)
                .sorted(Comparator.comparingInt(select -> getRange(select).start()))
                .toList();
    }

    private <T> Stream<T> streamTables(Class<T> type) {
        return streamNodes(QueryBody.Select.class)
                .flatMap(select -> select.from().stream())
                .flatMap(TableReference::streamTables)
                .filter(type::isInstance)
                .map(type::cast);
    }

    private TokenCursor.TextRange getRange(Object node) {
        return requireNonNull(ranges.get(node));
    }

    /** Renames the common table expressions called {@code name}. Their references keep it as an alias. */
    private void renameCommonTables(String name) {
        String newName = SqlText.quoteIdentifier(generateName("cte_"));
        streamNodes(With.CommonTable.class)
                .filter(table -> table.name().equals(name))
                .forEach(table -> {
                    int start = getRange(table).start();
                    int nameLength = SqlParser.openStoredText(text.substring(start))
                            .peek()
                            .end();
                    replaceRange(new TokenCursor.TextRange(start, start + nameLength), newName);
                });
        streamTables(TableReference.NamedTable.class)
                .filter(table -> table.name().equals(new TableName(null, name)) && isCommonTable(table.name()))
                .forEach(table -> replaceRange(
                        getRange(table.name()),
                        table.alias() == null ? newName + " " + SqlText.quoteIdentifier(name) : newName));
    }

    /** Gives a new alias to each table called {@code alias} that has no database, and returns it. Columns stay unchanged. */
    public String renameDerivedTables(String alias) {
        String newAlias = generateName("derived_");
        String clause = " AS " + SqlText.quoteIdentifier(newAlias);
        TreeMap<Integer, TokenCursor.TextRange> aliasRangesByOffset = new TreeMap<>();
        streamNodes(TableReferenceParser.TableAlias.class)
                .filter(node -> node.name().equals(alias))
                .map(this::getRange)
                .forEach(range -> aliasRangesByOffset.put(range.start(), range));
        streamTables(TableReference.NamedTable.class)
                .filter(table -> alias.equals(
                        requireNonNullElse(table.alias(), table.name().name())))
                .forEach(table -> {
                    boolean hasDatabase = table.name().database() != null || !isCommonTable(table.name());
                    TokenCursor.TextRange range = getRange(table.name());
                    if (hasDatabase && table.alias() != null) {
                        aliasRangesByOffset.remove(aliasRangesByOffset.ceilingKey(range.end()));
                    } else if (!hasDatabase && table.alias() == null) {
                        replaceRange(range, SqlText.quoteIdentifier(alias) + clause);
                    }
                });
        aliasRangesByOffset.values().forEach(range -> replaceRange(range, clause));
        return newAlias;
    }

    /** Returns {@code prefix} with a number, such that the result is new and occurs nowhere in the text. */
    private String generateName(String prefix) {
        String name;
        do {
            name = prefix + ++lastNameNumber;
        } while (Ascii.toLowerCase(text).contains(Ascii.toLowerCase(name)));
        return name;
    }

    /** Returns whether {@code name} is in the scope of a common table expression of that name. */
    private boolean isCommonTable(TableName name) {
        int offset = getRange(name).start();
        return streamNodes(Query.class)
                .anyMatch(query -> query.with() != null
                        && offset < getRange(query).end()
                        && query.with().tables().stream()
                                .filter(table -> table.name().equals(name.name()))
                                .map(this::getRange)
                                .anyMatch(range -> offset
                                        >= (requireNonNull(query.with()).recursive() ? range.start() : range.end())));
    }

    private void insertText(int offset, String insertion) {
        replacements.put(new TokenCursor.TextRange(offset, offset), insertion);
    }

    private void prependText(int offset, String prefix) {
        replacements.merge(new TokenCursor.TextRange(offset, offset), prefix, (earlier, _) -> prefix + earlier);
    }

    public String buildText() {
        return applyEdits(new TokenCursor.TextRange(0, text.length()), replacements);
    }

    private String buildText(TokenCursor.TextRange range) {
        return applyEdits(range, Maps.filterKeys(replacements, edit -> isEditOf(edit, range)));
    }

    /** {@code edits} lie within {@code range}, in descending order. */
    private String applyEdits(TokenCursor.TextRange range, Map<TokenCursor.TextRange, String> edits) {
        StringBuilder result = new StringBuilder(text.substring(range.start(), range.end()));
        edits.forEach((edit, replacement) -> {
            // Adjacent backticks would be an escaped one.
            boolean needsSeparator = replacement.endsWith("`") && text.startsWith("`", edit.end());
            result.replace(
                    edit.start() - range.start(),
                    edit.end() - range.start(),
                    needsSeparator ? replacement + " " : replacement);
        });
        return result.toString();
    }
}
