package io.blipdb.sql.ddl.table;

import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.SqlText;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the errors in the names and columns of a statement that MySQL reports before its implicit commit. */
public final class ParsePhaseChecks {
    private static final Set<ErrorCode> USED_DEFINITION_ERRORS =
            Set.of(ErrorCode.UNKNOWN_CHARACTER_SET, ErrorCode.UNKNOWN_COLLATION, ErrorCode.BLOB_CANT_HAVE_DEFAULT);

    private final boolean isStrict;
    private final boolean isDefinitionUsed;

    /**
     * @param isDefinitionUsed false if the statement's columns and options will be ignored, as for an existing table. They
     *     may then have the character sets, collations and defaults that only MySQL or MariaDB accepts.
     */
    public ParsePhaseChecks(boolean isStrict, boolean isDefinitionUsed) {
        this.isStrict = isStrict;
        this.isDefinitionUsed = isDefinitionUsed;
    }

    public void checkStatement(Statement statement) {
        switch (statement) {
            case SchemaStatement.CreateTable create -> {
                checkName(create.name());
                create.elements().forEach(element -> runCheck(() -> checkElement(element)));
                runCheck(() -> checkOptions(create.options()));
            }
            case SchemaStatement.CreateTableLike create -> {
                checkName(create.name());
                checkName(create.source());
            }
            case SchemaStatement.AlterTable alter -> {
                checkName(alter.name());
                alter.actions().forEach(this::checkAction);
            }
            case SchemaStatement.RenameTable(List<SchemaStatement.TableRename> renames) ->
                renames.forEach(rename -> {
                    checkName(rename.oldName());
                    checkName(rename.newName());
                });
            case SchemaStatement.TruncateTable truncate -> checkName(truncate.name());
            case SchemaStatement.CreateView create -> checkName(create.name());
            case SchemaStatement.DropTable drop -> drop.names().forEach(ParsePhaseChecks::checkName);
            case SchemaStatement.DropView drop -> drop.names().forEach(ParsePhaseChecks::checkName);
            case SchemaStatement.CreateDatabase create -> runCheck(() -> checkOptions(create.options()));
            case SchemaStatement.AlterDatabase alter -> runCheck(() -> checkOptions(alter.options()));
            case SessionStatement.LockTables lock -> lock.locks().forEach(item -> checkName(item.table()));
            default -> {}
        }
    }

    private void checkAction(AlterAction action) {
        switch (action) {
            case AlterAction.RenameTo rename -> checkName(rename.newName());
            case AlterAction.AddColumn add -> runCheck(() -> checkElement(add.column()));
            case AlterAction.ChangeColumn change -> runCheck(() -> checkElement(change.column()));
            case AlterAction.AddConstraint add -> runCheck(() -> checkElement(add.constraint()));
            case AlterAction.ConvertCharacterSet convert ->
                runCheck(() ->
                        DataTypes.resolveCollation(convert.characterSet(), convert.collation(), Collation.DEFAULT));
            case AlterAction.SetOptions set -> runCheck(() -> checkOptions(set.options()));
            default -> {}
        }
    }

    private static void checkName(TableName name) {
        Identifiers.checkName(name.name(), ErrorCode.WRONG_TABLE_NAME);
    }

    private static void checkOptions(TableOptions options) {
        DataTypes.resolveCollation(options.characterSet(), options.collation(), Collation.DEFAULT);
    }

    private void checkElement(TableElement element) {
        if (element instanceof TableElement.CheckDefinition check) {
            checkLiterals(check.condition());
        } else if (element instanceof TableElement.ColumnDefinition column) {
            if (column.name().length() > SqlText.MAX_NAME_LENGTH) {
                throw new ParsePhaseException(ErrorCode.TOO_LONG_IDENT, column.name());
            }
            SqlType type = ColumnFactory.resolveType(column, Collation.DEFAULT);
            StoredExpression value = column.defaultValue();
            checkLiterals(value);
            checkLiterals(column.generatedAs());
            if (value != null
                    && !column.expressionDefault()
                    && !column.autoIncrement()
                    && column.generatedAs() == null) {
                ColumnFactory.checkDefaultKeyword(value, column.name(), type, !Boolean.FALSE.equals(column.nullable()));
                if (isStrict
                        && ColumnFactory.refusesLiteralDefault(type)
                        && !value.expression().equals(ExpressionNode.Literal.NULL)) {
                    throw new SqlException(ErrorCode.BLOB_CANT_HAVE_DEFAULT, column.name());
                }
            }
        }
    }

    private static void checkLiterals(@Nullable StoredExpression expression) {
        if (expression != null) {
            for (ExpressionNode node : TableExpressions.listNodes(expression.text())) {
                switch (node) {
                    case ExpressionNode.Literal _ -> TableExpressions.bindNode(node, List.of());
                    case ExpressionNode.Collate collate -> Collation.forName(collate.collation());
                    case ExpressionNode.Cast cast ->
                        TableExpressions.bindNode(
                                new ExpressionNode.Cast(ExpressionNode.Literal.NULL, cast.type()), List.of());
                    default -> {}
                }
            }
        }
    }

    /** Leaves every error of {@code check} that MySQL's parser does not report to the statement's execution. */
    private void runCheck(Runnable check) {
        try {
            check.run();
        } catch (SqlException error) {
            if (error instanceof ParsePhaseException
                    || (isDefinitionUsed && USED_DEFINITION_ERRORS.contains(error.getCode()))) {
                throw error;
            }
        }
    }
}
