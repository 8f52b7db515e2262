package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.binder.table.ExpressionRules;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.CollationVersion;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.DeclaredStorage;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.HiddenRowId;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.PartitionScheme;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.StorageEngines;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.Partitioning;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableElement.CheckDefinition;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexDefinition;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.type.Collation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A mutable table definition, without a hidden row id or keyspaces. {@link #build} validates it and adds them. */
public final class TableDraft {
    private static final int MAX_COLUMN_COUNT = 1017;

    final List<Column> columns = new ArrayList<>();
    final ConstraintDrafts constraints = new ConstraintDrafts();

    private final Set<String> explicitlyNullableColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private QualifiedName name;
    private Collation collation;
    private String comment = "";
    private DeclaredStorage declaredStorage = DeclaredStorage.DEFAULT;
    private int nextSlot;
    private boolean resetsAutoIncrement;
    private boolean forcesCopy;

    public TableDraft(QualifiedName name, Collation collation) {
        this.name = name;
        this.collation = collation;
    }

    public static TableDraft of(Table table) {
        TableDefinition definition = table.getDefinition();
        TableDraft draft = new TableDraft(definition.name(), definition.collation());
        draft.columns.addAll(table.getDeclaredColumns());
        table.getDeclaredIndexes()
                .forEach(index -> draft.constraints.indexes.add(IndexDraft.of(index, table.getColumns())));
        draft.constraints.foreignKeys.addAll(definition.foreignKeys());
        draft.constraints.checks.addAll(definition.checks());
        draft.comment = definition.comment();
        draft.declaredStorage = definition.declaredStorage();
        draft.nextSlot = definition.nextSlot();
        return draft;
    }

    /** Adds the options and elements of {@code statement}, and then the columns that its query selects. */
    public void addDefinition(
            SchemaStatement.CreateTable statement, List<Column> selectedColumns, EvaluationContext context) {

        applyOptions(statement.options());
        reportEngineSubstitution(statement.options(), context);
        statement.elements().forEach(element -> addElement(element, context));
        selectedColumns.forEach(this::addSelectedColumn);
        applyPartitioning(statement.partitioning(), context);
    }

    /** Returns the draft of {@code CREATE TABLE name LIKE table}. */
    public static TableDraft copyOf(Table table, QualifiedName name) {
        return copyOf(table, name, false);
    }

    /** With {@code keepsCheckNames}, the explicit names of checks are copied, as in MariaDB. */
    public static TableDraft copyOf(Table table, QualifiedName name, boolean keepsCheckNames) {
        TableDraft draft = of(table);
        draft.name = name;
        draft.constraints.prepareCopy(name.name(), keepsCheckNames);
        return draft;
    }

    /** Gives the table new keyspaces even if its stored data stays valid. */
    public void forceCopy() {
        forcesCopy = true;
    }

    public void setName(QualifiedName newName) {
        constraints.renameTable(name.name(), newName.name());
        name = newName;
    }

    public void replaceForeignKeys(UnaryOperator<ForeignKey> replacement) {
        constraints.foreignKeys.replaceAll(replacement);
    }

    /** Applies table options. Call it before adding columns, whose default collation it sets. */
    public void applyOptions(TableOptions options) {
        String engine = options.engine();
        if (engine != null) {
            declaredStorage = declaredStorage.withEngine(StorageEngines.checkName(engine));
        }
        collation = DataTypes.resolveCollation(options.characterSet(), options.collation(), collation);
        comment = requireNonNullElse(options.comment(), comment);
        resetsAutoIncrement |= options.autoIncrement() != null;
    }

    /** Warns that a table which was declared with another engine is transactional. */
    void reportEngineSubstitution(TableOptions options, EvaluationContext context) {
        if (StorageEngines.isSubstituted(options.engine())) {
            context.addWarning(
                    ErrorCode.WARN_USING_OTHER_HANDLER,
                    ErrorCode.WARN_USING_OTHER_HANDLER.formatMessage("InnoDB", name.name()));
        }
    }

    public void addElement(TableElement element, EvaluationContext context) {
        switch (element) {
            case ColumnDefinition column -> addColumn(createColumn(column, context));
            case IndexDefinition index -> constraints.addIndex(index);
            case ForeignKeyDefinition foreignKey -> constraints.addForeignKey(foreignKey, name);
            case CheckDefinition check -> constraints.addCheck(check, name);
        }
    }

    /** Appends a result column of CREATE TABLE AS SELECT; a declared column of the same name takes its position. */
    private void addSelectedColumn(Column column) {
        int position = Identifiers.findByName(columns, Column::name, column.name());
        if (position < 0) {
            addColumn(column);
        } else {
            columns.add(columns.remove(position));
        }
    }

    /**
     * Returns the validated table.
     *
     * @param source the table being altered, whose keyspaces are kept where their contents stay valid, or null
     */
    public Table build(@Nullable Table source, IntSupplier idAllocator) {
        Identifiers.checkName(name.name(), ErrorCode.WRONG_TABLE_NAME);
        StepCounter.countSteps(columns.size());
        checkColumns();
        columns.replaceAll(column -> ColumnFactory.qualifySequence(column, name.database()));
        FunctionalKeyParts.addColumns(this, source);
        completePrimaryKey(source);
        if (source != null) {
            columns.replaceAll(column -> StorageAssignment.assignMissingValue(source, column));
        }
        List<Index> indexes = IndexRules.resolveIndexes(constraints.indexes, columns);
        constraints.renameColumns(column -> columns.get(Identifiers.findByName(columns, Column::name, column))
                .name());
        StorageAssignment storage = new StorageAssignment(source, columns, indexes, idAllocator, forcesCopy);
        Table table = new Table(new TableDefinition(
                name,
                columns,
                storage.assignKeyspaces(),
                constraints.foreignKeys,
                constraints.checks,
                collation,
                comment,
                nextSlot,
                storage.assignAutoIncrementId(resetsAutoIncrement),
                source == null
                        ? Instant.now().getEpochSecond()
                        : source.getDefinition().creationEpochSecond(),
                null,
                source == null
                        ? CollationVersion.VERSION_2
                        : source.getDefinition().collationVersion(),
                null,
                source == null || !OutdatedValues.awaitsMigration(source)
                        ? RulesVersion.CURRENT
                        : source.getDefinition().rulesVersion(),
                declaredStorage,
                source == null ? List.of() : source.getDefinition().triggers()));
        table.getChecks().stream()
                .filter(CheckConstraint::isDeclared)
                .map(CheckConstraint::name)
                .forEach(Identifiers::checkConstraintName);
        ExpressionRules.checkExpressions(table);
        ForeignKeyRules.checkChild(table);
        return table;
    }

    Column createColumn(ColumnDefinition definition, EvaluationContext context) {
        if (Objects.equals(definition.nullable(), true)) {
            explicitlyNullableColumns.add(definition.name());
        }
        return ColumnFactory.createColumn(definition, collation, context);
    }

    int allocateSlot() {
        return nextSlot++;
    }

    void setCollation(Collation newCollation) {
        collation = newCollation;
    }

    QualifiedName getName() {
        return name;
    }

    private void addColumn(Column column) {
        columns.add(column.withSlot(allocateSlot(), null));
    }

    private void checkColumns() {
        if (columns.stream().noneMatch(Column::isVisible)) {
            throw new SqlException(ErrorCode.TABLE_MUST_HAVE_A_VISIBLE_COLUMN);
        }
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_FIELDS);
        }
        columns.forEach(column -> Identifiers.checkName(column.name(), ErrorCode.WRONG_COLUMN_NAME));
        Identifiers.checkDistinct(Lists.transform(columns, Column::name), ErrorCode.DUP_FIELDNAME);
    }

    /** Makes the columns of the primary key NOT NULL, or adds a hidden primary key. */
    private void completePrimaryKey(@Nullable Table source) {
        int primaryIndex = Iterables.indexOf(constraints.indexes, IndexDraft::isPrimary);
        if (primaryIndex < 0) {
            int slot = source != null && source.hasHiddenPrimaryKey()
                    ? source.getColumns().getLast().slot()
                    : allocateSlot();
            ValueSource rowId = new ValueSource(ValueSource.Kind.ROW_ID, null, null);
            columns.add(new Column(
                    HiddenRowId.COLUMN_NAME,
                    slot,
                    HiddenRowId.TYPE,
                    false,
                    rowId,
                    null,
                    Column.Visibility.HIDDEN,
                    "",
                    null));
            var keyColumn = new TableElement.IndexedColumn(HiddenRowId.COLUMN_NAME, 0, false);
            constraints.indexes.add(new IndexDraft(Index.PRIMARY_NAME, true, List.of(keyColumn), true, false, ""));
            return;
        }
        List<String> keyColumnNames = constraints.indexes.get(primaryIndex).getColumnNames();
        if (keyColumnNames.stream().anyMatch(explicitlyNullableColumns::contains)) {
            throw new SqlException(ErrorCode.PRIMARY_CANT_HAVE_NULL);
        }
        columns.replaceAll(column -> Identifiers.containsName(keyColumnNames, column.name())
                ? column.withType(column.type(), false)
                : column);
    }

    /** Makes the table accept only the rows that {@code partitioning} admits, or with null all rows. */
    void applyPartitioning(@Nullable Partitioning partitioning, EvaluationContext context) {
        int position = Iterables.indexOf(constraints.checks, check -> !check.isDeclared());
        PartitionScheme previous =
                position < 0 ? null : constraints.checks.remove(position).partitionScheme();
        declaredStorage = declaredStorage.withPartitioning(partitioning != null);
        if (partitioning == null) {
            return;
        }
        CheckConstraint bounds = PartitionBounds.createCheck(partitioning, previous, name.name());
        if (bounds != null) {
            constraints.checks.add(bounds);
        }
        context.addWarning(
                ErrorCode.NOT_SUPPORTED_YET,
                "The table is stored without partitions; their definitions only limit its rows");
    }
}
