package io.blipdb.binlog.follower;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.DefinitionEditor;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableElement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spells out what a definition of MariaDB implies for the table's current checks and columns. There, the check of a column is
 * replaced with the column, every check follows a renamed column, and an unnamed check of the table is {@code CONSTRAINT_n}.
 */
final class ImpliedActions {
    private static final Pattern GENERATED_NAME = Pattern.compile(".*_chk_\\d+");

    /** No constraint has this name, because no column has an empty one. */
    private static final String UNUSED_CHECK_NAME = SourceDialect.COLUMN_CHECK_PREFIX;

    private final DefinitionEditor editor;
    private final Set<String> usedCheckNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    private ImpliedActions(SourceDefinition definition) {
        editor = new DefinitionEditor(definition.sql(), SourceDefinition.getParserOptions(definition.event()));
    }

    /** Returns {@code definition} with a text that also does to the table in {@code catalog} what the source implied. */
    static SourceDefinition addActions(SourceDefinition definition, Catalog catalog) {
        if (!definition.event().settings().isMariaDb()) {
            return definition;
        }
        var implied = new ImpliedActions(definition);
        switch (definition.statement()) {
            case SchemaStatement.CreateTable create -> create.elements().forEach(implied::reserveCheckName);
            case SchemaStatement.AlterTable alter ->
                implied.translateAlteration(
                        alter,
                        catalog.getTable(definition.resolveTable(alter.name())),
                        Dialect.fromVariables(catalog.getGlobalVariables()));
            default -> {
                return definition;
            }
        }
        implied.editor.nameTableChecks(implied::generateCheckName);
        implied.editor.convertToDocuments(statement ->
                NestedJsonColumns.listReferences(statement, name -> catalog.getTable(definition.resolveTable(name))));
        return new SourceDefinition(definition.event(), implied.editor.formatStatement(), definition.statement());
    }

    private void translateAlteration(SchemaStatement.AlterTable alter, Table table, Dialect logDialect) {
        Set<String> droppedCheckNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> droppedColumnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> redefinedColumnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        Map<String, String> newColumnNames = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (AlterAction action : DefinitionCheck.listActions(alter)) {
            switch (action) {
                case AlterAction.ChangeColumn change -> {
                    redefinedColumnNames.add(change.oldName());
                    newColumnNames.put(change.oldName(), change.column().name());
                }
                case AlterAction.RenameColumn(String oldName, String newName) -> newColumnNames.put(oldName, newName);
                case AlterAction.DropColumn drop -> droppedColumnNames.add(drop.name());
                case AlterAction.DropConstraint(String name) -> droppedCheckNames.add(name);
                case AlterAction.AddConstraint(TableElement element) -> reserveCheckName(element);
                default -> {}
            }
        }
        for (AlterAction action : alter.actions()) {
            if (action instanceof AlterAction.Conditional conditional
                    && conditional.kind() == AlterAction.ObjectKind.CONSTRAINT) {
                translateCondition(conditional, table, droppedCheckNames);
            }
        }
        newColumnNames.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
        // The cluster's own log passes the text on. MariaDB has no name for a column's check, and MySQL has no IF
        // EXISTS.
        String dropPrefix = logDialect == Dialect.MARIADB ? "DROP CONSTRAINT IF EXISTS " : "DROP CONSTRAINT ";
        List<String> actions = new ArrayList<>();
        for (CheckConstraint check : table.getDeclaredChecks()) {
            String sourceName = requireNonNullElse(check.originalName(), check.name());
            if (droppedCheckNames.contains(sourceName)) {
                editor.renameDroppedConstraint(sourceName, check.name());
                continue;
            }
            Set<String> columnNames = TableExpressions.findColumnNames(check.expression());
            if (columnNames.size() == 1 && droppedColumnNames.containsAll(columnNames)) {
                continue;
            }
            if (columnNames.size() == 1 && redefinedColumnNames.containsAll(columnNames) && hasUnknownOwner(check)) {
                throw SqlException.unsupported(
                        "redefining the column of the check %s, which an earlier release has stored; drop the check if it is the column's on the source, or else give it the source's name"
                                .formatted(check.name()));
            }
            usedCheckNames.add(check.name());
            String dropAction = dropPrefix + SqlQuoting.quoteIdentifier(check.name());
            String ownerName = findOwnerColumnName(check, columnNames);
            if (ownerName != null
                    && (redefinedColumnNames.contains(ownerName) || droppedColumnNames.contains(ownerName))) {
                actions.add(dropAction);
            } else if (Stream.concat(columnNames.stream(), Stream.ofNullable(ownerName))
                    .anyMatch(newColumnNames::containsKey)) {
                String name = ownerName == null
                        ? sourceName
                        : SourceDialect.COLUMN_CHECK_PREFIX + newColumnNames.getOrDefault(ownerName, ownerName);
                // A generated name is unique in the database, as MySQL requires. MariaDB would generate another.
                boolean generatesName = ownerName != null && isUnnamedOnSource(check) && logDialect != Dialect.MARIADB;
                actions.add(dropAction);
                actions.add("ADD %sCHECK (%s)"
                        .formatted(
                                generatesName ? "" : "CONSTRAINT " + SqlQuoting.quoteIdentifier(name) + " ",
                                editor.formatExpression(check.expression(), newColumnNames)));
            }
        }
        editor.prependActions(actions);
        editor.parenthesizeDefaults(name -> table.getColumns().stream()
                .anyMatch(column ->
                        column.name().equalsIgnoreCase(name) && column.type().isLargeObject()));
    }

    /** Makes {@code conditional} test the names that the checks of {@code table} have on the source. */
    private void translateCondition(AlterAction.Conditional conditional, Table table, Set<String> droppedCheckNames) {
        String name = conditional.name();
        boolean existsHere = table.getDeclaredChecks().stream().anyMatch(check -> name.equalsIgnoreCase(check.name()));
        boolean existsOnSource = table.getDeclaredChecks().stream()
                .anyMatch(check -> requireNonNullElse(check.explicitlyNamed(), true)
                        && name.equalsIgnoreCase(requireNonNullElse(check.originalName(), check.name())));
        if (!conditional.mustExist() && existsHere != existsOnSource) {
            throw SqlException.unsupported(
                    "IF NOT EXISTS for the check %s, which has another name here than on the source".formatted(name));
        }
        if (existsHere && !existsOnSource && droppedCheckNames.remove(name)) {
            editor.renameDroppedConstraint(name, UNUSED_CHECK_NAME);
        }
    }

    /**
     * A dump of BlipDB spells out the generated name of a JSON column's check. Any other check of an earlier release
     * can be the table's, so it counts as named.
     */
    static boolean isUnnamedOnSource(CheckConstraint check) {
        return GENERATED_NAME.matcher(check.name()).matches()
                && (!requireNonNullElse(check.explicitlyNamed(), true) || check.findJsonColumnName() != null);
    }

    /** Returns the column whose definition has {@code check} on the source, or null for a check of the table. */
    private static @Nullable String findOwnerColumnName(CheckConstraint check, Set<String> columnNames) {
        String ownerName = SourceDialect.findCheckedColumnName(check.name());
        if (ownerName != null) {
            return ownerName;
        }
        return columnNames.size() == 1 && isUnnamedOnSource(check) ? Iterables.getOnlyElement(columnNames) : null;
    }

    /** Earlier releases generated the same names for the checks of a column and for those of the table. */
    static boolean hasUnknownOwner(CheckConstraint check) {
        return check.explicitlyNamed() == null
                && GENERATED_NAME.matcher(check.name()).matches()
                && !isUnnamedOnSource(check);
    }

    private void reserveCheckName(TableElement element) {
        if (element instanceof TableElement.CheckDefinition check && check.name() != null) {
            usedCheckNames.add(check.name());
        }
    }

    private String generateCheckName() {
        for (int number = 1; ; number++) {
            String name = "CONSTRAINT_" + number;
            if (usedCheckNames.add(name)) {
                return name;
            }
        }
    }
}
