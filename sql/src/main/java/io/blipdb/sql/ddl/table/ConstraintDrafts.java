package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableElement.CheckDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexKind;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The indexes, foreign keys and checks of a {@link TableDraft}. It gives unnamed ones the names that MySQL would. */
final class ConstraintDrafts {
    private static final String FOREIGN_KEY_INFIX = "_ibfk_";
    private static final String CHECK_INFIX = "_chk_";

    final List<IndexDraft> indexes = new ArrayList<>();
    final List<ForeignKey> foreignKeys = new ArrayList<>();
    final List<CheckConstraint> checks = new ArrayList<>();

    void addIndex(IndexDefinition definition) {
        boolean primary = definition.kind() == IndexKind.PRIMARY;
        if (primary && indexes.stream().anyMatch(IndexDraft::isPrimary)) {
            throw new SqlException(ErrorCode.MULTIPLE_PRI_KEY);
        }
        for (IndexedColumn part : definition.columns()) {
            String text = part.findExpression();
            if (text != null) {
                SessionDependencies.checkNewExpression(
                        text,
                        ErrorCode.FUNCTIONAL_INDEX_FUNCTION_IS_NOT_ALLOWED,
                        requireNonNullElse(definition.name(), "functional_index"));
            }
        }
        IndexDraft index = new IndexDraft(
                Index.PRIMARY_NAME,
                definition.kind() != IndexKind.NON_UNIQUE,
                definition.columns(),
                definition.visible(),
                false,
                definition.comment());
        indexes.removeIf(other -> other.implicit() && index.replacesImplicitIndex(other.getColumnNames()));
        IndexedColumn firstPart = definition.columns().getFirst();
        indexes.add(
                primary
                        ? index
                        : index.withAttributes(
                                chooseIndexName(
                                        definition.name(),
                                        firstPart.findExpression() == null ? firstPart.name() : "functional_index"),
                                index.visible()));
    }

    void addForeignKey(ForeignKeyDefinition definition, QualifiedName tableName) {
        if (definition.columns().size() != definition.referencedColumns().size()) {
            throw new SqlException(
                    ErrorCode.WRONG_FK_DEF,
                    requireNonNullElse(definition.name(), "foreign key without name"),
                    "Key reference and table reference don't match");
        }
        String generatedName = Identifiers.generateName(
                tableName.name() + FOREIGN_KEY_INFIX, foreignKeys.stream().map(ForeignKey::name));
        TableName parent = definition.referencedTable();
        foreignKeys.add(new ForeignKey(
                requireNonNullElse(definition.name(), generatedName),
                definition.columns(),
                new QualifiedName(requireNonNullElse(parent.database(), tableName.database()), parent.name()),
                definition.referencedColumns(),
                ForeignKey.Action.valueOf(definition.onDelete().name()),
                ForeignKey.Action.valueOf(definition.onUpdate().name())));
        List<IndexedColumn> columns = definition.columns().stream()
                .map(column -> new IndexedColumn(column, 0, false))
                .toList();
        IndexDraft ownIndex = new IndexDraft("", false, columns, true, true, "");
        // Of two implicit indexes the longer one remains, or else the newer one, which has the name of the new key.
        indexes.removeIf(other -> other.implicit() && ownIndex.replacesImplicitIndex(other.getColumnNames()));
        if (indexes.stream().noneMatch(other -> other.replacesImplicitIndex(definition.columns()))) {
            String indexName = chooseIndexName(
                    definition.name() != null ? definition.name() : definition.indexName(),
                    definition.columns().getFirst());
            indexes.add(new IndexDraft(indexName, false, columns, true, true, ""));
        }
    }

    void addCheck(CheckDefinition definition, QualifiedName tableName) {
        String generatedName = Identifiers.generateName(
                tableName.name() + CHECK_INFIX, checks.stream().map(CheckConstraint::name));
        String name = requireNonNullElse(definition.name(), generatedName);
        String text = definition.condition().text();
        SessionDependencies.checkNewExpression(text, ErrorCode.CHECK_CONSTRAINT_NAMED_FUNCTION_IS_NOT_ALLOWED, name);
        String ownColumn = definition.columnName();
        if (ownColumn != null
                && !TableExpressions.findColumnNames(text).stream().allMatch(ownColumn::equalsIgnoreCase)) {
            throw new SqlException(ErrorCode.COLUMN_CHECK_CONSTRAINT_REFERENCES_OTHER_COLUMN, name);
        }
        checks.add(new CheckConstraint(name, text, definition.enforced(), null, definition.name() != null));
    }

    /** Removes the checks of the column alone. Its key parts remain, because another column may take its name. */
    void removeColumn(String columnName) {
        for (ForeignKey foreignKey : foreignKeys) {
            if (Identifiers.containsName(foreignKey.columnNames(), columnName)) {
                throw new SqlException(ErrorCode.FK_COLUMN_CANNOT_DROP, columnName, foreignKey.name());
            }
        }
        checks.removeIf(check -> {
            Set<String> columnNames = TableExpressions.findColumnNames(check.expression());
            return check.isDeclared() && columnNames.size() == 1 && columnNames.contains(columnName);
        });
    }

    /** Renames the table's own columns. The parent columns of foreign keys are renamed when the table is stored. */
    void renameColumns(UnaryOperator<String> getNewName) {
        indexes.replaceAll(index -> index.withColumns(index.columns().stream()
                .map(column -> column.findExpression() != null
                        ? column
                        : new IndexedColumn(
                                getNewName.apply(column.name()), column.prefixLength(), column.descending()))
                .toList()));
        foreignKeys.replaceAll(key -> key.withChild(
                key.name(), key.columnNames().stream().map(getNewName).toList()));
    }

    /** Generated constraint names follow the name of their table. */
    void renameTable(String oldName, String newName) {
        BiFunction<String, String, String> rename =
                (name, infix) -> name.startsWith(oldName + infix) ? newName + name.substring(oldName.length()) : name;
        foreignKeys.replaceAll(key -> key.withChild(rename.apply(key.name(), FOREIGN_KEY_INFIX), key.columnNames()));
        checks.replaceAll(check -> check.withDerivedName(rename.apply(check.name(), CHECK_INFIX)));
    }

    /** CREATE TABLE LIKE copies no foreign keys, and gives checks new names. */
    void prepareCopy(String tableName, boolean keepsExplicitNames) {
        foreignKeys.clear();
        Predicate<CheckConstraint> keepsName = check -> keepsExplicitNames
                && requireNonNullElse(check.explicitlyNamed(), !check.name().contains(CHECK_INFIX));
        List<String> keptNames =
                checks.stream().filter(keepsName).map(CheckConstraint::name).toList();
        for (int i = 0, number = 1; i < checks.size(); i++, number++) {
            CheckConstraint check = checks.get(i);
            while (Identifiers.containsName(keptNames, tableName + CHECK_INFIX + number)) {
                number++;
            }
            if (!keepsName.test(check)) {
                checks.set(
                        i,
                        check.withName(
                                tableName + (check.isDeclared() ? CHECK_INFIX + number : PartitionBounds.NAME_SUFFIX)));
            }
        }
    }

    boolean isIndexed(List<String> columnNames) {
        return indexes.stream().anyMatch(index -> index.supportsForeignKey(columnNames));
    }

    static String checkIndexName(String name) {
        Identifiers.checkName(name, ErrorCode.WRONG_NAME_FOR_INDEX);
        if (name.equalsIgnoreCase(Index.PRIMARY_NAME)) {
            throw new SqlException(ErrorCode.WRONG_NAME_FOR_INDEX, name);
        }
        return name;
    }

    private String chooseIndexName(@Nullable String declaredName, String baseName) {
        if (declaredName != null) {
            return checkIndexName(declaredName);
        }
        String name = baseName;
        for (int suffix = 2;
                name.equalsIgnoreCase(Index.PRIMARY_NAME)
                        || Identifiers.findByName(indexes, IndexDraft::name, name) >= 0;
                suffix++) {
            name = baseName + "_" + suffix;
        }
        return name;
    }
}
