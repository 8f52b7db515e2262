package io.blipdb.sql.planner.query;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.planner.optimizer.Dependencies;
import io.blipdb.sql.planner.optimizer.Explanation;
import io.blipdb.sql.planner.optimizer.JoinGroup;
import io.blipdb.sql.planner.optimizer.Relation;
import io.blipdb.sql.planner.optimizer.SourceTable;
import io.blipdb.sql.planner.optimizer.StoredRelation;
import io.blipdb.sql.planner.optimizer.TableColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the FROM and WHERE clauses of one query block into a {@link JoinGroup}. */
final class FromBinder {
    private final BlockScope scope;
    private final TableBinder tableBinder;
    private final ConditionBinder conditions;
    private final Explanation.Block block;
    private final List<SourceTable> tables = new ArrayList<>();
    private final JoinGroup joins = new JoinGroup();

    private record BoundReference(JoinGroup group, Namespace namespace) {}

    FromBinder(BlockScope scope, Explanation.Block block, List<LockingClause> locking) {
        this.scope = scope;
        this.tableBinder = new TableBinder(scope, locking);
        this.conditions = new ConditionBinder(scope);
        this.block = block;
    }

    /** Returns the tables in the order in which they are written. */
    List<SourceTable> getTables() {
        return tables;
    }

    JoinGroup getJoins() {
        return joins;
    }

    void addReferences(List<TableReference> references) {
        for (TableReference reference : references) {
            Namespace preceding = scope.getNamespace();
            BoundReference bound = bindReference(reference, preceding);
            joins.addAll(bound.group);
            scope.setNamespace(preceding.combineWith(bound.namespace));
        }
        tableBinder.checkLockedTables(tables);
    }

    /** Adds a table that the FROM clause does not name. It becomes part of the join only if {@code isJoined}. */
    SourceTable addImplicitTable(TableName name, Relation relation, boolean isJoined) {
        SourceTable table = createTable(new TableBinder.NamedRelation(name, relation), Dependencies.NONE);
        scope.setNamespace(scope.getNamespace().combineWith(Namespace.of(table)));
        if (isJoined) {
            joins.tables().add(table);
        }
        return table;
    }

    void addWhere(@Nullable ExpressionNode where) {
        if (where != null) {
            scope.setClause(Clause.WHERE);
            scope.getIndexedCollations().recordOperands(where);
            conditions.addConjuncts(where, joins.conjuncts());
        }
        conditions.offerConditions(joins);
    }

    /** Makes the inner joins follow the order in which their tables are written. */
    void fixJoinOrder() {
        for (int index = 1; index < joins.tables().size(); index++) {
            joins.tables()
                    .get(index)
                    .addPrecedingTables(joins.tables().get(index - 1).getMask());
        }
    }

    /** Binds {@code reference}, in which a LATERAL derived table can refer to {@code preceding}. */
    private BoundReference bindReference(TableReference reference, Namespace preceding) {
        scope.setNamespace(preceding);
        scope.setClause(Clause.FROM);
        return switch (reference) {
            case TableReference.NamedTable named -> bindTable(() -> tableBinder.bindNamedTable(named));
            case TableReference.DerivedTable derived -> bindTable(() -> tableBinder.bindDerivedTable(derived));
            case TableReference.JsonTable json -> bindTable(() -> tableBinder.bindJsonTable(json));
            case TableReference.Join join -> bindJoin(join, preceding);
        };
    }

    private BoundReference bindTable(Supplier<TableBinder.NamedRelation> binding) {
        List<Integer> resultSlots = new ArrayList<>();
        BlockScope.Tracked<TableBinder.NamedRelation> bound =
                scope.trackDependencies(() -> scope.collectCorrelatedResultSlots(binding, resultSlots));
        SourceTable table = createTable(bound.value(), bound.dependencies());
        table.getCorrelatedResultSlots().addAll(resultSlots);
        JoinGroup group = new JoinGroup();
        group.tables().add(table);
        return new BoundReference(group, Namespace.of(table));
    }

    private SourceTable createTable(TableBinder.NamedRelation named, long dependencies) {
        scope.getState().countTable();
        if (named.relation() instanceof StoredRelation stored) {
            scope.getState().addStoredRelation(stored);
        }
        if (tables.size() == Dependencies.MAXIMUM_TABLE_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_TABLES, Dependencies.MAXIMUM_TABLE_COUNT);
        }
        if (tables.stream()
                .anyMatch(table -> table.matchesName(named.name())
                        && Objects.equals(table.getDatabaseName(), named.name().database()))) {
            throw new SqlException(ErrorCode.NONUNIQ_TABLE, named.name().name());
        }
        tables.add(new SourceTable(named.name(), named.relation(), tables.size(), dependencies, block));
        return tables.getLast();
    }

    private BoundReference bindJoin(TableReference.Join join, Namespace preceding) {
        boolean isRightJoin = join.type() == TableReference.JoinType.RIGHT;
        BoundReference left = bindReference(join.left(), preceding);
        BoundReference right =
                bindReference(join.right(), isRightJoin ? preceding : preceding.combineWith(left.namespace));
        BoundReference outer = isRightJoin ? right : left;
        BoundReference inner = isRightJoin ? left : right;
        Namespace namespace = left.namespace.combineWith(right.namespace);
        if (join.condition() != null) {
            scope.setNamespace(namespace);
            scope.setClause(Clause.ON);
            if (!isRightJoin && join.type() != TableReference.JoinType.LEFT) {
                scope.getIndexedCollations().recordOperands(join.condition());
            }
            conditions.addConjuncts(join.condition(), inner.group.conjuncts());
        } else if (join.natural() || !join.usingColumns().isEmpty()) {
            namespace = new Namespace(namespace.tables(), mergeCommonColumns(join, outer.namespace, inner));
        }
        if (join.type() == TableReference.JoinType.STRAIGHT) {
            inner.group.tables().forEach(table -> table.addPrecedingTables(outer.group.getTableMask()));
        }
        if (isRightJoin || join.type() == TableReference.JoinType.LEFT) {
            inner.group.getAllTables().forEach(SourceTable::markOuterJoined);
            outer.group.outerJoins().add(inner.group);
        } else {
            outer.group.addAll(inner.group);
        }
        return new BoundReference(outer.group, namespace);
    }

    /** Adds the equalities of USING or NATURAL to {@code inner}, and returns the columns of the join. */
    private List<TableColumn> mergeCommonColumns(TableReference.Join join, Namespace outer, BoundReference inner) {
        scope.setClause(Clause.FROM);
        List<String> names = join.natural() ? findCommonNames(outer, inner.namespace) : join.usingColumns();
        if (join.natural() && scope.getState().getContext() instanceof NameResolutionListener listener) {
            listener.recordNaturalJoin(join, names);
        }
        Set<TableColumn> commonColumns = new HashSet<>();
        List<TableColumn> columns =
                new ArrayList<>(outer.combineWith(inner.namespace).columns());
        for (String name : names) {
            TableColumn outerColumn = getJoinColumn(outer, name);
            TableColumn innerColumn = getJoinColumn(inner.namespace, name);
            conditions.addConjuncts(
                    new ExpressionNode.Comparison(
                            ComparisonOperator.EQUAL,
                            scope.createReference(outerColumn),
                            scope.createReference(innerColumn)),
                    inner.group.conjuncts());
            commonColumns.add(outerColumn);
            columns.remove(innerColumn);
        }
        columns.sort(Comparator.comparing(column -> !commonColumns.contains(column)));
        return columns;
    }

    private static List<String> findCommonNames(Namespace outer, Namespace inner) {
        return streamVisibleNames(outer)
                .filter(name -> streamVisibleNames(inner).anyMatch(name::equalsIgnoreCase))
                .toList();
    }

    private static Stream<String> streamVisibleNames(Namespace namespace) {
        return namespace.columns().stream().filter(TableColumn::isVisible).map(TableColumn::getName);
    }

    private TableColumn getJoinColumn(Namespace namespace, String name) {
        scope.setNamespace(namespace);
        return scope.getColumn(new ExpressionNode.ColumnReference(null, null, name));
    }
}
