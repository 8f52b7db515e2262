package io.blipdb.sql.ddl.edit;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.table.ForeignKeyRules;
import io.blipdb.sql.ddl.table.Identifiers;
import io.blipdb.sql.ddl.table.TableDraft;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Creates, replaces, renames and drops tables, and keeps the foreign keys between them valid. */
public final class TableEdits {
    private final CatalogEditor editor;

    public TableEdits(CatalogEditor editor) {
        this.editor = editor;
    }

    /** Adds the new {@code table}, to which foreign keys may refer already. */
    public void createTable(Table table) {
        storeTable(table);
        listForeignKeyLinks(table).forEach(ForeignKeyLink::checkCollations);
    }

    /**
     * Checks that the foreign keys of and to {@code source} still hold once it has become {@code target}. Without {@code
     * foreignKeyChecks} only the types of {@code addedKeys} must match.
     */
    public void checkAlteredKeys(Table source, Table target, List<ForeignKey> addedKeys, boolean foreignKeyChecks) {
        validateTable(target);
        List<ForeignKeyLink> links = listForeignKeyLinks(target);
        links.stream()
                .filter(link -> foreignKeyChecks || addedKeys.contains(link.key()))
                .forEach(ForeignKeyLink::checkCollations);
        if (foreignKeyChecks) {
            links.forEach(link -> link.checkValuesKept(source, target, addedKeys.contains(link.key())));
        }
    }

    /** Returns the foreign keys between the validated {@code table} and existing tables, in both directions. */
    private List<ForeignKeyLink> listForeignKeyLinks(Table table) {
        QualifiedName name = table.getQualifiedName();
        List<ForeignKeyLink> links = new ArrayList<>();
        for (ForeignKey key : table.getForeignKeys()) {
            Table parent = key.parentName().equals(name) ? table : editor.findTable(key.parentName());
            if (parent != null) {
                links.add(new ForeignKeyLink(key, table, parent));
            }
        }
        links.addAll(listChildLinks(name, table));
        return links;
    }

    /** Returns the keys of other tables that refer to {@code name}, as they would refer to {@code parent}. */
    private List<ForeignKeyLink> listChildLinks(QualifiedName name, Table parent) {
        Table oldParent = editor.findTable(name);
        List<ForeignKeyLink> links = new ArrayList<>();
        for (Table child : editor.getTables()) {
            for (ForeignKey key : child.getForeignKeys()) {
                if (key.parentName().equals(name) && !child.getQualifiedName().equals(name)) {
                    links.add(new ForeignKeyLink(
                            oldParent == null
                                    ? key
                                    : ForeignKeyRules.followParent(key, child.getName(), oldParent, parent),
                            child,
                            parent));
                }
            }
        }
        return links;
    }

    /** Adds {@code table}, or replaces the table of that name, in which case its children follow renamed columns. */
    private void storeTable(Table table) {
        List<Table> children = validateTable(table);
        editor.putTable(table);
        children.forEach(editor::putTable);
    }

    /** Checks {@code table} against all other tables, and returns the children that must change together with it. */
    public List<Table> validateTable(Table table) {
        QualifiedName name = table.getQualifiedName();
        checkConstraintNames(table);
        for (ForeignKey key : table.getForeignKeys()) {
            Table parent = key.parentName().equals(name) ? table : editor.findTable(key.parentName());
            if (parent != null) {
                ForeignKeyRules.checkParent(key, table, parent);
            }
        }
        Table oldTable = editor.findTable(name);
        return replaceReferences(name, (child, key) -> {
            ForeignKey newKey =
                    oldTable == null ? key : ForeignKeyRules.followParent(key, child.getName(), oldTable, table);
            ForeignKeyRules.checkParent(newKey, child, table);
            return newKey;
        });
    }

    /** Throws error 1824 unless the parent of each of {@code foreignKeys} exists or is {@code childName} itself. */
    public void checkParentsExist(QualifiedName childName, List<ForeignKey> foreignKeys) {
        for (ForeignKey key : foreignKeys) {
            if (!key.parentName().equals(childName) && editor.findTable(key.parentName()) == null) {
                throw new SqlException(
                        ErrorCode.FK_CANNOT_OPEN_PARENT, key.parentName().name());
            }
        }
    }

    /** Stores {@code table} under its own name, and then renames it if {@code newName} differs. */
    public void publishTable(Table table, QualifiedName newName) {
        storeTable(table);
        if (!newName.equals(table.getQualifiedName())) {
            renameTable(table, newName);
        }
    }

    public void renameTable(Table table, QualifiedName newName) {
        editor.checkAvailableName(newName);
        checkTriggersStay(table, newName);
        QualifiedName oldName = table.getQualifiedName();
        List<ForeignKeyLink> adoptedLinks = listChildLinks(newName, table);
        UnaryOperator<ForeignKey> redirect =
                key -> key.parentName().equals(oldName) ? key.withParent(newName, key.parentColumnNames()) : key;
        replaceReferences(oldName, (child, key) -> redirect.apply(key)).forEach(editor::putTable);
        TableDraft draft = TableDraft.of(table);
        draft.setName(newName);
        draft.replaceForeignKeys(redirect);
        editor.removeTable(oldName);
        storeTable(editor.buildTable(draft, table));
        adoptedLinks.forEach(ForeignKeyLink::checkCollations);
    }

    /** The body of a trigger names tables relative to its database. */
    public static void checkTriggersStay(Table table, QualifiedName newName) {
        if (!table.getDefinition().triggers().isEmpty() && !newName.database().equals(table.getDatabaseName())) {
            throw new SqlException(ErrorCode.TRG_IN_WRONG_SCHEMA);
        }
    }

    /** Drops the tables and cancels their pending changes. With {@code foreignKeyChecks}, no child may remain. */
    public void dropTables(List<QualifiedName> names, boolean foreignKeyChecks) {
        names.forEach(editor::endPendingChange);
        names.forEach(editor::removeTable);
        for (Table child : editor.getTables()) {
            for (ForeignKey key : child.getForeignKeys()) {
                if (foreignKeyChecks && names.contains(key.parentName())) {
                    throw new SqlException(
                            ErrorCode.FK_CANNOT_DROP_PARENT, key.parentName().name(), key.name(), child.getName());
                }
            }
        }
    }

    /**
     * Returns the other tables in which {@code replacement} changes a foreign key that refers to {@code parentName}.
     */
    private List<Table> replaceReferences(
            QualifiedName parentName, BiFunction<Table, ForeignKey, ForeignKey> replacement) {
        List<Table> children = new ArrayList<>();
        for (Table child : editor.getTables()) {
            UnaryOperator<ForeignKey> replace =
                    key -> key.parentName().equals(parentName) ? replacement.apply(child, key) : key;
            if (!child.getForeignKeys().isEmpty()
                    && !child.getQualifiedName().equals(parentName)
                    && !child.getForeignKeys().stream().map(replace).toList().equals(child.getForeignKeys())) {
                TableDraft draft = TableDraft.of(child);
                draft.replaceForeignKeys(replace);
                children.add(editor.buildTable(draft, child));
            }
        }
        return children;
    }

    /** The names of foreign keys are unique within a database, and as in MariaDB those of checks within a table. */
    private void checkConstraintNames(Table table) {
        if (table.getForeignKeys().isEmpty() && table.getChecks().isEmpty()) {
            return;
        }
        List<Table> tables = editor.getTables();
        tables.removeIf(other -> !other.getDatabaseName().equals(table.getDatabaseName())
                || other.getName().equals(table.getName()));
        tables.add(table);
        Identifiers.checkDistinct(
                tables.stream()
                        .flatMap(other -> other.getForeignKeys().stream())
                        .map(ForeignKey::name)
                        .toList(),
                ErrorCode.FK_DUP_NAME);
        Identifiers.checkDistinct(
                table.getChecks().stream().map(CheckConstraint::name).toList(), ErrorCode.CHECK_CONSTRAINT_DUP_NAME);
    }
}
