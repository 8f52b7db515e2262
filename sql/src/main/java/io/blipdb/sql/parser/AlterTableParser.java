package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ColumnParser.ParsedColumn;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddColumn;
import io.blipdb.sql.parser.tree.AlterAction.AddConstraint;
import io.blipdb.sql.parser.tree.AlterAction.ChangeColumn;
import io.blipdb.sql.parser.tree.AlterAction.ColumnPosition;
import io.blipdb.sql.parser.tree.AlterAction.ConvertCharacterSet;
import io.blipdb.sql.parser.tree.AlterAction.DropCheck;
import io.blipdb.sql.parser.tree.AlterAction.DropColumn;
import io.blipdb.sql.parser.tree.AlterAction.DropConstraint;
import io.blipdb.sql.parser.tree.AlterAction.DropForeignKey;
import io.blipdb.sql.parser.tree.AlterAction.DropIndex;
import io.blipdb.sql.parser.tree.AlterAction.RenameColumn;
import io.blipdb.sql.parser.tree.AlterAction.RenameIndex;
import io.blipdb.sql.parser.tree.AlterAction.RenameTo;
import io.blipdb.sql.parser.tree.AlterAction.SetCheckEnforcement;
import io.blipdb.sql.parser.tree.AlterAction.SetColumnDefault;
import io.blipdb.sql.parser.tree.AlterAction.SetColumnVisibility;
import io.blipdb.sql.parser.tree.AlterAction.SetIndexVisibility;
import io.blipdb.sql.parser.tree.AlterAction.SetOptions;
import io.blipdb.sql.parser.tree.Partitioning;
import io.blipdb.sql.parser.tree.SchemaStatement.AlterTable;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the actions of ALTER TABLE. */
final class AlterTableParser {
    private final TokenCursor tokens;
    private final List<AlterAction> actions = new ArrayList<>();

    private AlterTableParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Parses what follows ALTER TABLE. */
    static AlterTable parseAlterTable(TokenCursor tokens) {
        TableName name = NameParser.parseTableName(tokens);
        AlterTableParser parser = new AlterTableParser(tokens);
        if (!tokens.isAt(TokenType.END)) {
            do {
                parser.parseAction();
            } while (tokens.accept(","));
        }
        parser.acceptPartitioning();
        return new AlterTable(name, List.copyOf(parser.actions));
    }

    /** Consumes an ALGORITHM clause, which it adds to {@code actions}, or a LOCK clause. No schema change takes a lock. */
    static boolean acceptMethodClause(TokenCursor tokens, List<AlterAction> actions) {
        if (TableOptionParser.acceptOption(tokens, "ALGORITHM")) {
            actions.add(new AlterAction.RequireAlgorithm(tokens.expectAny("DEFAULT", "INSTANT", "INPLACE", "COPY")));
        } else if (TableOptionParser.acceptOption(tokens, "LOCK")) {
            tokens.expectAny("DEFAULT", "NONE", "SHARED", "EXCLUSIVE");
        } else {
            return false;
        }
        return true;
    }

    private void parseAction() {
        if (acceptPartitioning()) {
            return;
        }
        if (tokens.isAt(1, "PARTITION")) {
            throw SqlException.unsupported(tokens.peekKeyword() + " PARTITION");
        }
        tokens.rejectUnsupported(
                "ALTER TABLE ... ", "ORDER", "DISCARD", "IMPORT", "SECONDARY_LOAD", "SECONDARY_UNLOAD");
        if (tokens.accept("ADD")) {
            parseAdd();
        } else if (tokens.accept("DROP")) {
            actions.add(parseDrop());
        } else if (tokens.accept("MODIFY")) {
            tokens.accept("COLUMN");
            parseColumn(column -> new ChangeColumn(column.name(), column, parsePosition()));
        } else if (tokens.accept("CHANGE")) {
            String oldName = parseColumnName();
            parseColumn(column -> new ChangeColumn(oldName, column, parsePosition()));
        } else if (tokens.accept("ALTER")) {
            actions.add(parseAlter());
        } else if (tokens.accept("RENAME")) {
            actions.add(parseRename());
        } else if (tokens.acceptSequence("CONVERT", "TO")) {
            actions.add(parseConvert());
        } else if (tokens.acceptAny("ENABLE", "DISABLE")) {
            tokens.expect("KEYS");
        } else if (tokens.acceptAny("WITH", "WITHOUT")) {
            tokens.expect("VALIDATION");
        } else if (!tokens.accept("FORCE") && !acceptMethodClause(tokens, actions)) {
            actions.add(parseOptions());
        }
    }

    private boolean acceptPartitioning() {
        Partitioning partitioning = PartitionParser.parsePartitioning(tokens);
        if (partitioning == null) {
            partitioning = PartitionParser.parseRepartitioning(tokens);
        }
        boolean isPresent = partitioning != null || tokens.acceptSequence("REMOVE", "PARTITIONING");
        if (isPresent) {
            actions.add(new AlterAction.Repartition(partitioning));
        }
        return isPresent;
    }

    private void parseAdd() {
        if (ConstraintParser.isAtConstraint(tokens)) {
            actions.add(new AddConstraint(ConstraintParser.parseConstraint(tokens)));
            return;
        }
        tokens.accept("COLUMN");
        if (!tokens.isAt("(")) {
            parseColumn(column -> new AddColumn(column, parsePosition()));
            return;
        }
        for (TableElement element : SchemaParser.parseTableElements(tokens)) {
            actions.add(
                    element instanceof ColumnDefinition column
                            ? new AddColumn(column, null)
                            : new AddConstraint(element));
        }
    }

    private void parseColumn(Function<ColumnDefinition, AlterAction> actionFactory) {
        ParsedColumn parsed = ColumnParser.parseColumn(tokens);
        actions.add(actionFactory.apply(parsed.column()));
        parsed.constraints().forEach(constraint -> actions.add(new AddConstraint(constraint)));
    }

    private @Nullable ColumnPosition parsePosition() {
        if (tokens.accept("FIRST")) {
            return new ColumnPosition(null);
        }
        return tokens.accept("AFTER") ? new ColumnPosition(parseName()) : null;
    }

    private AlterAction parseDrop() {
        if (tokens.acceptSequence("PRIMARY", "KEY")) {
            return new DropIndex("PRIMARY");
        } else if (tokens.acceptAny("INDEX", "KEY")) {
            return new DropIndex(parseName());
        } else if (tokens.acceptSequence("FOREIGN", "KEY")) {
            return new DropForeignKey(parseName());
        } else if (tokens.accept("CHECK")) {
            return new DropCheck(parseName());
        } else if (tokens.accept("CONSTRAINT")) {
            return new DropConstraint(parseName());
        }
        DropColumn action = new DropColumn(parseColumnName());
        tokens.acceptAny("RESTRICT", "CASCADE");
        return action;
    }

    private AlterAction parseAlter() {
        if (tokens.accept("INDEX")) {
            return new SetIndexVisibility(parseName(), ConstraintParser.parseVisibility(tokens));
        }
        if (tokens.acceptAny("CHECK", "CONSTRAINT")) {
            SetCheckEnforcement action = new SetCheckEnforcement(parseName(), !tokens.accept("NOT"));
            tokens.expect("ENFORCED");
            return action;
        }
        String name = parseColumnName();
        if (tokens.acceptSequence("DROP", "DEFAULT")) {
            return new SetColumnDefault(name, null, false);
        }
        tokens.expect("SET");
        if (!tokens.accept("DEFAULT")) {
            return new SetColumnVisibility(name, ConstraintParser.parseVisibility(tokens));
        }
        boolean expressionDefault = tokens.isAt("(");
        return new SetColumnDefault(name, ColumnParser.parseDefault(tokens), expressionDefault);
    }

    private AlterAction parseRename() {
        boolean column = tokens.accept("COLUMN");
        if (!column && !tokens.acceptAny("INDEX", "KEY")) {
            tokens.acceptAny("TO", "AS", "=");
            return new RenameTo(NameParser.parseTableName(tokens));
        }
        String oldName = parseName();
        tokens.expect("TO");
        return column ? new RenameColumn(oldName, parseName()) : new RenameIndex(oldName, parseName());
    }

    private ConvertCharacterSet parseConvert() {
        if (!NameParser.acceptCharacterSetKeyword(tokens)) {
            throw tokens.createError("expected CHARACTER SET");
        }
        tokens.rejectUnsupported("CONVERT TO CHARACTER SET ", "DEFAULT");
        return new ConvertCharacterSet(NameParser.parseEncodingName(tokens), NameParser.parseOptionalCollation(tokens));
    }

    private SetOptions parseOptions() {
        TableOptions options = TableOptionParser.parseTableOptions(tokens, false);
        if (options == null) {
            throw tokens.createError("expected an ALTER TABLE action");
        }
        return new SetOptions(options);
    }

    private String parseColumnName() {
        tokens.accept("COLUMN");
        return parseName();
    }

    private String parseName() {
        return NameParser.parseIdentifier(tokens);
    }
}
