package io.blipdb.sql.binder.table;

import com.google.common.collect.Iterables;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.binder.DefinerFunctions;
import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.JsonTextColumns;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of a table definition to rows of that table, independently of any session. */
public final class TableExpressions {
    private TableExpressions() {}

    public static Expression bindText(String text, List<Column> columns) {
        return bindText(text, createScope(columns));
    }

    public static Expression bindText(String text, Scope scope) {
        return new ExpressionBinder(new SessionlessBindingContext(), scope).bind(SqlParser.parseExpression(text));
    }

    /** Binds the expression of {@code column}, which is generated or has a computed default. */
    public static Expression bindSource(Column column, List<Column> columns) {
        return bindSource(column, createScope(columns));
    }

    public static Expression bindSource(Column column, Scope scope) {
        return bindText(Objects.requireNonNull(column.source().expression()), scope);
    }

    /** Binds an expression of the definition of {@code table}. */
    public static Expression bindDefinition(String text, Table table) {
        JsonTextColumns.checkTableExpression(text, table);
        return bindText(text, table.getColumns());
    }

    public static Expression bindOrDeferError(Column column, Table table) {
        return bindOrDeferError(Objects.requireNonNull(column.source().expression()), table);
    }

    /** Like {@link #bindDefinition}, but {@code text} of an earlier release that this one refuses fails only when it is evaluated. */
    public static Expression bindOrDeferError(String text, Table table) {
        try {
            return bindDefinition(text, table);
        } catch (SqlException refusal) {
            // The operand keeps the expression from being folded.
            return Derivation.of(SqlType.BIGINT).build(List.of(new RowValue(0, SqlType.BIGINT, true)), (_, _) -> {
                throw createRefusal(text, refusal);
            });
        }
    }

    /** Returns the error for the stored expression {@code text}, whose binding has failed with {@code cause}. */
    public static SqlException createRefusal(String text, SqlException cause) {
        return SqlException.withMessage(
                cause.getCode(), "ALTER TABLE must replace the expression %s: %s".formatted(text, cause.getMessage()));
    }

    /** Returns the case-insensitive set of the columns that the expression {@code text} refers to. */
    public static Set<String> findColumnNames(String text) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (ExpressionNode node : listNodes(text)) {
            if (node instanceof ColumnReference column) {
                names.add(column.name());
            }
        }
        return names;
    }

    public static List<ExpressionNode> listNodes(String text) {
        List<ExpressionNode> nodes = new ArrayList<>(List.of(SqlParser.parseExpression(text)));
        for (int i = 0; i < nodes.size(); i++) {
            nodes.addAll(ExpressionNodes.getChildren(nodes.get(i)));
        }
        return nodes;
    }

    public static Expression bindNode(ExpressionNode root, List<Column> columns) {
        return bindNode(root, columns, Collation.DEFAULT, null);
    }

    /** Binds the {@code condition} of {@code view} to rows of its base table. */
    public static Expression bindViewCondition(ExpressionNode condition, View view, List<Column> columns) {
        return StoredDefinitions.readDefinition(() -> bindNode(
                condition, columns, view.getReportedCollation(), view.invokerSecurity() ? null : view.definer()));
    }

    private static Expression bindNode(
            ExpressionNode root, List<Column> columns, Collation literalCollation, @Nullable AccountName definer) {
        Scope scope = node -> node instanceof ColumnReference column
                ? bindColumn(column.name(), columns)
                : DefinerFunctions.bindCall(node, definer);
        return new ExpressionBinder(new SessionlessBindingContext(), scope, literalCollation).bind(root);
    }

    private static Scope createScope(List<Column> columns) {
        return node -> node instanceof ColumnReference column ? bindColumn(column.name(), columns) : null;
    }

    private static Expression bindColumn(String name, List<Column> columns) {
        StepCounter.countSearch(columns.size());
        int position = Iterables.indexOf(columns, column -> column.name().equalsIgnoreCase(name));
        if (position < 0) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, name, "generated column function");
        }
        return new RowValue(position, columns.get(position).type(), true);
    }
}
