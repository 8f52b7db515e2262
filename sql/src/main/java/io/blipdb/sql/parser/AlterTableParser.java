package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ColumnParser.ParsedColumn;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddColumn;
import io.blipdb.sql.parser.tree.AlterAction.AddConstraint;
import io.blipdb.sql.parser.tree.AlterAction.ChangeColumn;
import io.blipdb.sql.parser.tree.AlterAction.ColumnPosition;
import io.blipdb.sql.parser.tree.AlterAction.Conditional;
import io.blipdb.sql.parser.tree.AlterAction.ConvertCharacterSet;
import io.blipdb.sql.parser.tree.AlterAction.DropCheck;
import io.blipdb.sql.parser.tree.AlterAction.DropColumn;
import io.blipdb.sql.parser.tree.AlterAction.DropConstraint;
import io.blipdb.sql.parser.tree.AlterAction.DropForeignKey;
import io.blipdb.sql.parser.tree.AlterAction.DropIndex;
import io.blipdb.sql.parser.tree.AlterAction.ObjectKind;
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

    /** Whether the current action has IF EXISTS or IF NOT EXISTS. */
    private boolean isConditional;

    private AlterTableParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Parses what follows ALTER TABLE. */
    static AlterTable parseAlterTable(TokenCursor tokens) {
        boolean ifExists = tokens.isAt("IF");
        if (ifExists) {
            // MySQL lacks the condition, and only the change of an existing table is logged.
            ReplicaClause.parseValue(tokens, "", condition -> {
                condition.expect("IF");
                condition.expect("EXISTS");
            });
        }
        TableName name = NameParser.parseTableName(tokens);
        AlterTableParser parser = new AlterTableParser(tokens);
        if (!tokens.isAt(TokenType.END)) {
            do {
                parser.parseOptionallyConditionalAction();
            } while (tokens.accept(","));
        }
        parser.acceptPartitioning();
        return new AlterTable(name, List.copyOf(parser.actions), false, ifExists);
    }

    /** Consumes an ALGORITHM or LOCK clause, and adds what it requires to {@code actions}. */
    static boolean acceptMethodClause(TokenCursor tokens, List<AlterAction> actions) {
        if (TableOptionParser.acceptOption(tokens, "ALGORITHM")) {
            actions.add(new AlterAction.RequireAlgorithm(
                    ReplicaClause.parseMethod(tokens, "DEFAULT", "INSTANT", "INPLACE", "COPY")));
        } else if (TableOptionParser.acceptOption(tokens, "LOCK")) {
            String level = ReplicaClause.parseMethod(tokens, "DEFAULT", "NONE", "SHARED", "EXCLUSIVE");
            if (level.equals("SHARED") || level.equals("EXCLUSIVE")) {
                actions.add(new AlterAction.RequireLock(level.equals("EXCLUSIVE")));
            }
        } else {
            return false;
        }
        return true;
    }

    private void parseOptionallyConditionalAction() {
        int start = actions.size();
        isConditional = false;
        parseAction();
        if (isConditional) {
            List<AlterAction> parsed = List.copyOf(actions.subList(start, actions.size()));
            actions.subList(start, actions.size()).clear();
            // A column definition is followed by the constraints that were its attributes.
            for (int index = 0, end; index < parsed.size(); index = end) {
                end = index + 1;
                while (end < parsed.size() && parsed.get(end) instanceof AddConstraint) {
                    end++;
                }
                actions.add(makeConditional(parsed.subList(index, end)));
            }
        }
    }

    /** Returns {@code group} under the condition of IF EXISTS or IF NOT EXISTS for the object of its first action. */
    static Conditional makeConditional(List<AlterAction> group) {
        return switch (group.getFirst()) {
            case AddColumn add ->
                new Conditional(ObjectKind.COLUMN, add.column().name(), false, group);
            case ChangeColumn change -> new Conditional(ObjectKind.COLUMN, change.oldName(), true, group);
            case DropColumn(String name) -> new Conditional(ObjectKind.COLUMN, name, true, group);
            case DropIndex(String name) -> new Conditional(ObjectKind.INDEX, name, true, group);
            case DropForeignKey(String name) -> new Conditional(ObjectKind.FOREIGN_KEY, name, true, group);
            case DropConstraint(String name) -> new Conditional(ObjectKind.CONSTRAINT, name, true, group);
            case AddConstraint(TableElement.IndexDefinition index) ->
                new Conditional(
                        ObjectKind.INDEX,
                        index.kind() == TableElement.IndexKind.PRIMARY
                                ? "PRIMARY"
                                : requireNonNullElse(
                                        index.name(), index.columns().getFirst().name()),
                        false,
                        group);
            case AddConstraint(TableElement.ForeignKeyDefinition key)
            when key.name() != null -> new Conditional(ObjectKind.FOREIGN_KEY, key.name(), false, group);
            case AddConstraint(TableElement.CheckDefinition check)
            when check.name() != null -> new Conditional(ObjectKind.CONSTRAINT, check.name(), false, group);
            default -> throw SqlException.unsupported("IF NOT EXISTS without CONSTRAINT and a name");
        };
    }

    private void acceptIfNotExists() {
        isConditional |= SchemaParser.acceptIfNotExists(tokens);
    }

    private void acceptIfExists() {
        isConditional |= tokens.acceptSequence("IF", "EXISTS");
    }

    private void parseAction() {
        TableOptionParser.rejectSystemVersioning(tokens);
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
            acceptIfExists();
            parseColumn(column -> new ChangeColumn(column.name(), column, parsePosition()));
        } else if (tokens.accept("CHANGE")) {
            tokens.accept("COLUMN");
            String oldName = parseExistingName();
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
        } else if (tokens.accept("FORCE")) {
            actions.add(new AlterAction.Force());
        } else if (!acceptMethodClause(tokens, actions)) {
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
            actions.add(new AddConstraint(ConstraintParser.parseConstraint(tokens, this::acceptIfNotExists)));
            return;
        }
        tokens.accept("COLUMN");
        acceptIfNotExists();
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
            return new DropIndex(parseExistingName());
        } else if (tokens.acceptSequence("FOREIGN", "KEY")) {
            return new DropForeignKey(parseExistingName());
        } else if (tokens.accept("CHECK")) {
            return new DropCheck(parseName());
        } else if (tokens.accept("CONSTRAINT")) {
            return new DropConstraint(parseExistingName());
        }
        tokens.accept("COLUMN");
        DropColumn action = new DropColumn(parseExistingName());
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
        boolean expressionDefault = ColumnParser.isAtExpressionDefault(tokens);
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

    private String parseExistingName() {
        acceptIfExists();
        return parseName();
    }

    private String parseName() {
        return NameParser.parseIdentifier(tokens);
    }
}
