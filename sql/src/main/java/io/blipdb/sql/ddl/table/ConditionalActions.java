package io.blipdb.sql.ddl.table;

import io.blipdb.sql.catalog.CheckConstraint;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ForeignKey;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.Conditional;
import io.blipdb.sql.parser.tree.AlterAction.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Evaluates IF EXISTS and IF NOT EXISTS in ALTER TABLE. As in MariaDB, they test the table before the statement. */
public final class ConditionalActions {
    private ConditionalActions() {}

    /** Returns the actions that apply to {@code table}, and adds a note for each of the others. */
    public static List<AlterAction> selectActions(List<AlterAction> actions, Table table, EvaluationContext context) {
        List<AlterAction> selected = new ArrayList<>();
        List<Conditional> applied = new ArrayList<>();
        for (AlterAction action : actions) {
            if (!(action instanceof Conditional conditional)) {
                selected.add(action);
            } else if (listNames(conditional.kind(), table).anyMatch(conditional.name()::equalsIgnoreCase)
                            == conditional.mustExist()
                    && applied.stream().noneMatch(other -> hasSameCondition(other, conditional))) {
                applied.add(conditional);
                selected.addAll(conditional.actions());
            } else {
                ErrorCode code = conditional.mustExist()
                        ? ErrorCode.CANT_DROP_FIELD_OR_KEY
                        : conditional.kind() == ObjectKind.COLUMN ? ErrorCode.DUP_FIELDNAME : ErrorCode.DUP_KEYNAME;
                context.addNote(code, code.formatMessage(conditional.name()));
            }
        }
        return selected;
    }

    private static boolean hasSameCondition(Conditional first, Conditional second) {
        return first.kind() == second.kind()
                && first.mustExist() == second.mustExist()
                && first.name().equalsIgnoreCase(second.name());
    }

    private static Stream<String> listNames(ObjectKind kind, Table table) {
        return switch (kind) {
            case COLUMN -> table.getDeclaredColumns().stream().map(Column::name);
            case INDEX -> table.getDeclaredIndexes().stream().map(Index::name);
            case FOREIGN_KEY -> table.getForeignKeys().stream().map(ForeignKey::name);
            case CONSTRAINT ->
                Stream.of(
                                table.getDeclaredIndexes().stream()
                                        .filter(Index::unique)
                                        .map(Index::name),
                                listNames(ObjectKind.FOREIGN_KEY, table),
                                table.getDeclaredChecks().stream().map(CheckConstraint::name))
                        .flatMap(names -> names);
        };
    }
}
