package io.blipdb.sql.metadata;

import static java.util.stream.Collectors.joining;

import io.blipdb.sql.binder.JsonTextColumns;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.catalog.PartitionScheme;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.parser.QueryRewriter;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the statements of SHOW CREATE, in the layout that drivers and dump tools parse. */
public final class CreateStatementText {
    private CreateStatementText() {}

    static String formatDatabase(Database database, boolean ifNotExists) {
        return "CREATE DATABASE " + (ifNotExists ? "/*!32312 IF NOT EXISTS*/ " : "")
                + SqlQuoting.quoteIdentifier(database.name())
                + " /*!40100 DEFAULT CHARACTER SET " + formatCharacterSet(database.collation(), " COLLATE ")
                + " */ /*!80016 DEFAULT ENCRYPTION='N' */";
    }

    static String formatTable(Table table, @Nullable Long nextAutoIncrement, ZoneId timeZone) {
        return (table.isTemporary() ? "CREATE TEMPORARY TABLE " : "CREATE TABLE ")
                + SqlQuoting.quoteIdentifier(table.getName())
                + formatTableBody(table, nextAutoIncrement, timeZone);
    }

    public static String formatQualifiedTable(Table table, boolean replaces, ZoneId timeZone) {
        return (replaces ? "CREATE OR REPLACE TABLE " : "CREATE TABLE ")
                + SqlQuoting.quoteName(table.getQualifiedName(), null)
                + formatTableBody(table, null, timeZone);
    }

    public static String formatViewReplacement(View view) {
        return "CREATE OR REPLACE" + formatView(view, null).substring("CREATE".length());
    }

    private static String formatTableBody(Table table, @Nullable Long nextAutoIncrement, ZoneId timeZone) {
        TableDefinition definition = table.getDefinition();
        StringJoiner elements = new StringJoiner(",\n  ", " (\n  ", "\n)");
        table.getDeclaredColumns()
                .forEach(column -> elements.add(ColumnText.formatDefinition(column, definition.collation(), timeZone)));
        table.getDeclaredIndexes().forEach(index -> elements.add(formatIndex(index, table)));
        table.getForeignKeys().stream()
                .sorted(Comparator.comparing(ForeignKey::name, String.CASE_INSENSITIVE_ORDER))
                .forEach(key -> elements.add(key.formatClause(table.getDatabaseName())));
        table.getDeclaredChecks().stream()
                .sorted(Comparator.comparing(CheckConstraint::name, String.CASE_INSENSITIVE_ORDER))
                .forEach(check -> elements.add(formatCheck(check, table)));
        String body = elements
                + " ENGINE=" + FeatureRows.ENGINE_NAME
                + (nextAutoIncrement == null || nextAutoIncrement == 1
                        ? ""
                        : " AUTO_INCREMENT=" + Long.toUnsignedString(nextAutoIncrement))
                + " DEFAULT CHARSET=" + formatCharacterSet(definition.collation(), " COLLATE=")
                + ColumnText.formatComment(" COMMENT=", definition.comment())
                + table.getChecks().stream()
                        .flatMap(check -> Stream.ofNullable(check.partitionScheme()))
                        .map(PartitionScheme::formatClause)
                        .collect(joining());
        return SqlQuoting.escapeControlCharacters(body);
    }

    static String formatView(View view, @Nullable String defaultDatabase) {
        return "CREATE ALGORITHM=" + view.algorithm() + " DEFINER=" + SqlQuoting.quoteAccount(view.definer())
                + " SQL SECURITY " + (view.invokerSecurity() ? "INVOKER" : "DEFINER")
                + " VIEW " + SqlQuoting.quoteName(view.name(), defaultDatabase)
                + (view.columnNames().equals(view.queryColumnNames())
                        ? ""
                        : " " + SqlQuoting.quoteIdentifiers(view.columnNames()))
                + " AS " + SqlQuoting.escapeControlCharacters(formatQuery(view, defaultDatabase))
                + (view.checkOption() == null ? "" : " WITH " + view.checkOption() + " CHECK OPTION");
    }

    /** Omits the view's database if it is {@code defaultDatabase}, so that a dump can be loaded under another name. */
    private static String formatQuery(View view, @Nullable String defaultDatabase) {
        if (!view.name().database().equals(defaultDatabase)) {
            return view.queryText();
        }
        var rewriter = new QueryRewriter(QueryRewriter.replaceInvalidLabels(view.queryText()));
        rewriter.removeDatabaseQualifiers(view.name().database());
        return rewriter.buildText();
    }

    private static String formatCharacterSet(Collation collation, String collatePrefix) {
        CharacterSet characterSet = collation.getCharacterSet();
        boolean implied = collation == characterSet.getDefaultCollation() && characterSet != CharacterSet.UTF8MB4;
        return characterSet.getName() + (implied ? "" : collatePrefix + collation.getName());
    }

    private static String formatIndex(Index index, Table table) {
        String parts = index.parts().stream()
                .map(part -> formatKeyColumn(table.getColumns().get(part.columnPosition()))
                        + (part.prefixLength() == 0 ? "" : "(" + part.prefixLength() + ")")
                        + (part.descending() ? " DESC" : ""))
                .collect(joining(",", " (", ")"));
        String kind = index.unique() ? "UNIQUE KEY " : "KEY ";
        return (index.isPrimary() ? "PRIMARY KEY" : kind + SqlQuoting.quoteIdentifier(index.name()))
                + parts
                + (IndexPart.isLongKey(index.parts(), table.getColumns()) ? " USING HASH" : "")
                + ColumnText.formatComment(" COMMENT ", index.comment())
                + (index.visible() ? "" : " /*!80000 INVISIBLE */");
    }

    private static String formatCheck(CheckConstraint check, Table table) {
        return "CONSTRAINT " + SqlQuoting.quoteIdentifier(check.name()) + " CHECK ("
                + JsonTextColumns.formatDumpedCondition(check, table) + ")"
                + (check.enforced() ? "" : " /*!80016 NOT ENFORCED */");
    }

    private static String formatKeyColumn(Column column) {
        return column.isHidden() ? "(" + column.source().expression() + ")" : SqlQuoting.quoteIdentifier(column.name());
    }
}
