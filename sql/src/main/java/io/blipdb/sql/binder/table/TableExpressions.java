package io.blipdb.sql.binder.table;

import com.google.common.collect.Iterables;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.binder.DefinerFunctions;
import io.blipdb.sql.binder.ExpressionBinder;
import io.blipdb.sql.binder.Scope;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.function.json.JsonText;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.convert.Version3Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of a table definition to rows of that table, independently of any session. */
public final class TableExpressions {
    private TableExpressions() {}

    public static Expression bindText(String text, List<Column> columns) {
        return bindText(text, createScope(columns));
    }

    /** Release 0.2.0 can have stored {@code text} and checked rows with it, so it keeps the results of that release. */
    public static Expression bindText(String text, Scope scope) {
        return bindWithRules(true, () -> bindStoredText(text, scope));
    }

    private static Expression bindWithRules(boolean usesVersion3Rules, Supplier<Expression> binding) {
        Expression bound = Version3Rules.callAction(usesVersion3Rules, binding);
        return Derivation.of(bound.type())
                .withInheritedNullability()
                .withCoercibility(bound.coercibility())
                .build(
                        List.of(bound),
                        (row, context) -> Version3Rules.<@Nullable Object>callAction(
                                usesVersion3Rules, () -> bound.evaluate(row, context)));
    }

    /** Returns whether the binding of {@code text} depends on the {@link Version3Rules}. */
    static boolean hasChangedConversion(String text, List<Column> columns) {
        return Version3Rules.affectsBinding(
                () -> JsonText.bindWithInheritedCoercibility(() -> bindStoredText(text, createScope(columns))));
    }

    /** Release 0.1.0 accepted binary literals that are not valid text, and its tables must stay usable. */
    private static Expression bindStoredText(String text, Scope scope) {
        ExpressionNode root = SqlParser.parseExpression(text);
        return Coercions.bindReplacingInvalidText(
                () -> new ExpressionBinder(new SessionlessBindingContext(), scope).bind(root));
    }

    /** Binds the expression of {@code column}, which is generated or has a computed default. */
    public static Expression bindSource(Column column, List<Column> columns) {
        return bindSource(column, createScope(columns));
    }

    public static Expression bindSource(Column column, Scope scope) {
        String text = Objects.requireNonNull(column.source().expression());
        if (column.usesVersion3Rules()) {
            return JsonText.bindWithInheritedCoercibility(() -> bindText(text, scope));
        }
        try {
            return bindWithRules(false, () -> bindStoredText(text, scope));
        } catch (ParsePhaseException invalidLiteral) {
            if (column.isGenerated()) {
                throw invalidLiteral;
            }
            // DDL refuses such a default, so an earlier release has stored it.
            return bindText(text, scope);
        }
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
        return bindNode(
                condition, columns, view.getReportedCollation(), view.invokerSecurity() ? null : view.definer());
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
        int position = Iterables.indexOf(columns, column -> column.name().equalsIgnoreCase(name));
        if (position < 0) {
            throw new SqlException(ErrorCode.BAD_FIELD_ERROR, name, "generated column function");
        }
        return new RowValue(position, columns.get(position).type(), true);
    }
}
