package io.blipdb.sql.binder;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;

/** Recognizes the {@link JsonText JSON columns of MariaDB} by their checks. */
public final class JsonTextColumns {
    private static final int LONGTEXT_MIN_LENGTH = 1 << 24;

    private JsonTextColumns() {}

    public static JsonText classifyColumn(Table table, int position) {
        Column column = table.getColumns().get(position);
        if (!column.type().isString()) {
            return JsonText.ofType(column.type());
        }
        return table.getChecks().stream()
                .map(check -> classifyColumn(column, check))
                .min(Comparator.naturalOrder())
                .orElse(JsonText.PLAIN);
    }

    /**
     * Throws if the {@code expression} of a generated column, default or check nests validated text. With the rule of
     * queries, a new check would change stored values, and a MySQL replica would compute other ones.
     */
    public static void checkTableExpression(String expression, Table table) {
        if (table.getChecks().stream().allMatch(check -> check.findJsonColumnName() == null)) {
            return;
        }
        Set<String> documentNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (int position = 0; position < table.getColumns().size(); position++) {
            if (classifyColumn(table, position) != JsonText.PLAIN) {
                documentNames.add(table.getColumns().get(position).name());
            }
        }
        for (ColumnReference column :
                JsonTextOperands.listNestedColumns(SqlParser.parseExpression(expression), documentNames)) {
            if (classifyColumn(table, table.findColumnPosition(column.name())).isValidatedText()) {
                throw createRefusal(
                        "the JSON text of column %s in an expression of its table".formatted(column.name()));
            }
        }
    }

    /**
     * Returns the condition of {@code check} for a dump of {@code table}. A dump names every check, so parentheses keep
     * its meaning: one pair for a document, and two for ambiguous text. MySQL prints none.
     */
    public static String formatDumpedCondition(CheckConstraint check, Table table) {
        JsonText meaning = table.getColumns().stream()
                .map(column -> classifyColumn(column, check))
                .min(Comparator.naturalOrder())
                .orElseThrow();
        int pairCount = meaning == JsonText.PLAIN ? 0 : meaning == JsonText.DOCUMENT ? 1 : 2;
        String condition = check.expression();
        while (!condition.startsWith("(".repeat(pairCount))) {
            condition = "(" + condition + ")";
        }
        return condition;
    }

    static SqlException createRefusal(String subject) {
        return SqlException.unsupported(
                "nesting %s; use JSON_EXTRACT(column, '$') for a document, or CONCAT(column) for a string"
                        .formatted(subject));
    }

    /** For MariaDB, a column is JSON if its own check is a call of {@code json_valid}, whichever column that reads. */
    private static JsonText classifyColumn(Column column, CheckConstraint check) {
        String argumentName = check.findJsonColumnName();
        String ownerName = SourceDialect.findCheckedColumnName(check.name());
        if (argumentName == null
                || !check.enforced()
                || !column.type().isString()
                || !column.name().equalsIgnoreCase(requireNonNullElse(ownerName, argumentName))
                || (ownerName == null && !mayBeFromMariaDb(check))) {
            return JsonText.PLAIN;
        }
        boolean hasDumpSpelling = ownerName != null || check.expression().contains("json_valid(`");
        return hasDumpSpelling
                        && check.explicitlyNamed() != null
                        && !check.expression().startsWith("((")
                        && isTypeOfJsonColumn(column.type())
                ? JsonText.DOCUMENT
                : JsonText.AMBIGUOUS;
    }

    /** MariaDB prints the check of a column in lower case and without a name. Early releases did not record that. */
    private static boolean mayBeFromMariaDb(CheckConstraint check) {
        Boolean isExplicitlyNamed = check.explicitlyNamed();
        String condition = check.expression();
        return check.name().contains("_chk_")
                && (isExplicitlyNamed == null
                        || condition.startsWith("((")
                        || (condition.contains("json_valid(") && (!isExplicitlyNamed || condition.startsWith("("))));
    }

    private static boolean isTypeOfJsonColumn(SqlType type) {
        return type.kind() == TypeKind.TEXT
                && type.collation() == Collation.UTF8MB4_BIN
                && type.length() >= LONGTEXT_MIN_LENGTH;
    }
}
