package io.blipdb.sql.ddl;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives select items of a logged view an implicit collation, like that of a table's column. On a replica, a COLLATE clause stays
 * explicit in the columns of views and nested queries. The only implicit collation that its stored views keep is that of a column
 * of JSON_TABLE, so each item passes through a function that takes its collation from such a column.
 */
final class ImplicitSelectItems {
    private final QueryRewriter rewriter;
    private final Dialect dialect;
    private final Function<ExpressionNode, @Nullable Collation> collationFinder;

    /** {@code collationFinder} returns the collation for the expression of an item, or null if the item needs no conversion. */
    ImplicitSelectItems(
            QueryRewriter rewriter, Dialect dialect, Function<ExpressionNode, @Nullable Collation> collationFinder) {
        this.rewriter = rewriter;
        this.dialect = dialect;
        this.collationFinder = collationFinder;
    }

    void convertItems() {
        rewriter.streamNodes(QueryBody.ValueRows.class)
                .flatMap(values -> values.rows().stream())
                .flatMap(List::stream)
                .forEach(this::convertInPlace);
        // The order makes the generated aliases deterministic.
        List<QueryBody.Select> selects = rewriter.listSelects();
        selects.stream()
                .filter(select -> !needsOuterSelect(select))
                .flatMap(select -> ViewExpressions.listItems(select).stream())
                .forEach(this::convertInPlace);
        selects.stream().filter(this::needsOuterSelect).forEach(this::convertInOuterSelect);
    }

    /** Under ONLY_FULL_GROUP_BY, MySQL rejects an item that no longer equals its key of GROUP BY, or of ORDER BY with DISTINCT. */
    private boolean needsOuterSelect(QueryBody.Select select) {
        return dialect == Dialect.MYSQL
                && (select.distinct() || !select.groupBy().isEmpty())
                && ViewExpressions.listItems(select).stream().anyMatch(item -> collationFinder.apply(item) != null);
    }

    private void convertInPlace(ExpressionNode expression) {
        Collation collation = collationFinder.apply(expression);
        if (collation != null) {
            rewriter.surroundExpression(expression, formatPrefix(collation), formatSuffix(collation));
        }
    }

    private void convertInOuterSelect(QueryBody.Select select) {
        // The stored text of a view has no wildcards.
        List<SelectItem.SingleColumn> items =
                select.items().stream().map(SelectItem.SingleColumn.class::cast).toList();
        // With ROLLUP, MySQL does not apply a derived table's column list to aggregates.
        List<String> aliases = rewriter.assignDistinctAliases(items);
        String outerItems = Streams.zip(items.stream(), aliases.stream(), this::formatOuterItem)
                .collect(joining(", "));
        rewriter.surroundSelect(select, " SELECT " + outerItems + " FROM (", ") AS unconverted ");
    }

    private String formatOuterItem(SelectItem.SingleColumn item, String innerAlias) {
        Collation collation = collationFinder.apply(item.expression());
        String column = "unconverted." + SqlQuoting.quoteIdentifier(innerAlias);
        return (collation == null ? column : formatPrefix(collation) + column + formatSuffix(collation))
                + QueryRewriter.formatAlias(item);
    }

    /**
     * Both pairs of functions return their argument as a coercible value. The first has a shorter type, and no limit on MariaDB, where
     * the result of HEX must fit {@code max_allowed_packet}. It always returns utf8mb4, which MariaDB converts back.
     */
    private String formatPrefix(Collation collation) {
        return " ELT(1, "
                + (dialect == Dialect.MARIADB || collation.getCharacterSet() == CharacterSet.UTF8MB4
                        ? "JSON_UNQUOTE(JSON_QUOTE("
                        : "UNHEX(HEX(");
    }

    /** The subquery is uncorrelated, and ELT uses only its collation. */
    private String formatSuffix(Collation collation) {
        return ")), (SELECT unused FROM JSON_TABLE('[]', '$[*]' COLUMNS (unused CHAR(1) CHARACTER SET %s COLLATE %s PATH '$')) AS collated)) "
                .formatted(collation.getCharacterSet().getName(), dialect.getCollationName(collation));
    }
}
