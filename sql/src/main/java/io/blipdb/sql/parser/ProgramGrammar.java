package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.program.Program;
import io.blipdb.program.ProgramCompiler;
import io.blipdb.program.SqlGrammar;
import io.blipdb.program.VariableNames;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.ComparisonOperator;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.EmbeddedStatement;
import io.blipdb.sql.parser.tree.EmbeddedStatement.Usage;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.ProgramBody;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ProgramRestrictions;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableReference;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.parser.tree.WriteStatement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the SQL within one stored program, for the compiler of its compound statements. Expressions become one-row queries. */
final class ProgramGrammar implements SqlGrammar<EmbeddedStatement> {
    private final TokenCursor tokens;
    private final ProgramKind kind;
    private final ProgramVariables variables;
    private final ProgramCompiler<EmbeddedStatement> compiler;
    private final List<EmbeddedStatement> statements = new ArrayList<>();
    private int resultSlot;
    private int statementStart;

    /** Only a trigger has an {@code event}. */
    ProgramGrammar(TokenCursor tokens, ProgramKind kind, @Nullable TriggerEvent event) {
        this.tokens = tokens;
        this.kind = kind;
        variables = new ProgramVariables(event);
        compiler = new ProgramCompiler<>(new ProgramTokens(tokens), this, kind == ProgramKind.FUNCTION);
    }

    static DataType parseType(TokenCursor tokens) {
        if (tokens.isAt(1, "OF") || tokens.isAt("ROW")) {
            throw SqlException.unsupported("MariaDB's TYPE OF and ROW variables");
        }
        return DataTypeParser.parseDeclaredType(tokens);
    }

    /** Consumes the parameter list with its parentheses. */
    void parseParameters() {
        var _ = tokens.parsePossiblyEmptyList(_ -> {
            ProgramVariable.Role role =
                    kind == ProgramKind.PROCEDURE && (tokens.isAt("IN") || tokens.isAt("OUT") || tokens.isAt("INOUT"))
                            ? ProgramVariable.Role.valueOf(tokens.advance().keyword())
                            : ProgramVariable.Role.IN;
            String name = NameParser.parseIdentifier(tokens);
            compiler.declareParameter(name, variables.allocateSlot(new ProgramVariable(name, role, parseType(tokens))));
            return name;
        });
    }

    ProgramBody compileBody() {
        if (kind == ProgramKind.FUNCTION) {
            resultSlot = variables.allocateSlot(new ProgramVariable("", ProgramVariable.Role.RESULT, null));
        }
        int start = tokens.peek().start();
        ObjectReferences references = tokens.trackReferences();
        tokens.setProgramVariables(variables);
        Program<EmbeddedStatement> program = compiler.compileBody();
        tokens.setProgramVariables(null);
        if (tokens.getParameterCount() > 0) {
            throw tokens.createError("a stored program cannot contain a placeholder");
        }
        return new ProgramBody(
                variables.findEvent(),
                program,
                List.copyOf(statements),
                variables.getVariables(),
                variables.getReadSlots(),
                variables.getAssignedSlots(),
                references,
                ProgramText.extractText(tokens, start, tokens.getPreviousEnd()));
    }

    @Override
    public List<EmbeddedStatement> parseStatement(VariableNames names) {
        startStatement(names);
        tokens.rejectUnsupported("MariaDB's loop ", "FOR");
        if (tokens.isAt(TokenType.END)) {
            throw tokens.createError("expected a statement");
        }
        if (tokens.isAt("SET") && isAtAssignments()) {
            return parseAssignments();
        }
        Statement syntax = tokens.parseTracked(StatementParser::parseStatement);
        return List.of(
                tokens.getIntoVariables().isEmpty() || !(syntax instanceof Query query)
                        ? addStatement(syntax)
                        : addStatement(
                                Usage.SELECT_INTO,
                                new Statement.ProgramQuery(
                                        query,
                                        true,
                                        query.body() instanceof QueryBody.Select select
                                                && select.from().isEmpty()),
                                tokens.getIntoVariables()));
    }

    @Override
    public List<SqlGrammar.Variable<EmbeddedStatement>> parseVariables(
            List<String> variableNames, VariableNames names) {
        startStatement(names);
        DataType type = parseType(tokens);
        ExpressionNode value =
                requireNonNullElse(ExpressionParser.parseClause(tokens, "DEFAULT"), ExpressionNode.Literal.NULL);
        List<SqlGrammar.Variable<EmbeddedStatement>> declared = new ArrayList<>();
        for (String name : variableNames) {
            int slot = variables.allocateSlot(new ProgramVariable(name, ProgramVariable.Role.LOCAL, type));
            declared.add(new SqlGrammar.Variable<>(slot, addAssignment(slot, value)));
        }
        return declared;
    }

    @Override
    public EmbeddedStatement parseCondition(VariableNames names) {
        return addBranch(parseExpression(names), List.of());
    }

    @Override
    public SqlGrammar.CaseOperand<EmbeddedStatement> parseCaseOperand(VariableNames names) {
        ExpressionNode value = parseExpression(names);
        int slot = variables.allocateSlot(new ProgramVariable("", ProgramVariable.Role.CASE_OPERAND, null));
        List<AssignmentTarget> targets = List.of(new AssignmentTarget.Local(slot));
        // A literal keeps its coercibility.
        ExpressionNode operand =
                value instanceof ExpressionNode.Literal ? value : new ExpressionNode.LocalVariable(slot);
        return new SqlGrammar.CaseOperand<>(
                addStatement(Usage.ASSIGNMENT, createQuery(value), targets),
                candidateNames -> addBranch(
                        new ExpressionNode.Comparison(
                                ComparisonOperator.EQUAL, operand, parseExpression(candidateNames)),
                        targets));
    }

    @Override
    public EmbeddedStatement parseReturnValue(VariableNames names) {
        return addAssignment(resultSlot, parseExpression(names));
    }

    @Override
    public EmbeddedStatement parseOperand(VariableNames names) {
        startStatement(names);
        Token first = tokens.peek();
        ExpressionNode operand = OperandParser.parseOperand(tokens);
        return switch (operand) {
            case ExpressionNode.Literal _,
                    ExpressionNode.IntroducedLiteral _,
                    ExpressionNode.LocalVariable _,
                    ExpressionNode.UserVariable _,
                    ExpressionNode.SystemVariable _,
                    ExpressionNode.ColumnReference _ -> addStatement(Usage.OPERAND, createQuery(operand), List.of());
            default ->
                throw SyntaxErrors.createError(tokens.getSql(), first.start(), "expected a literal or a variable");
        };
    }

    @Override
    public EmbeddedStatement parseCursorQuery(VariableNames names) {
        startStatement(names);
        if (!QueryParser.isAtQuery(tokens) || !(StatementParser.parseStatement(tokens) instanceof Query query)) {
            throw tokens.createError("expected the query of the cursor");
        }
        if (!tokens.getIntoVariables().isEmpty()) {
            throw new SqlException(ErrorCode.SP_BAD_CURSOR_SELECT);
        }
        return addStatement(Usage.CURSOR, new Statement.ProgramQuery(query, true, false), List.of());
    }

    @Override
    public SqlGrammar.Targets<EmbeddedStatement> createTargets() {
        statementStart = tokens.peek().start();
        List<AssignmentTarget> targets = new ArrayList<>();
        return new SqlGrammar.Targets<>() {
            @Override
            public void parseTarget(VariableNames names, boolean allowsUserVariable) {
                variables.setVisibleNames(names);
                if (!allowsUserVariable && tokens.isAt(TokenType.AT_NAME)) {
                    throw tokens.createError("expected a declared variable");
                }
                targets.add(QueryClauseParser.parseTarget(tokens));
            }

            @Override
            public EmbeddedStatement buildStatement() {
                return addStatement(Usage.STORE, null, targets);
            }
        };
    }

    private void startStatement(VariableNames names) {
        variables.setVisibleNames(names);
        tokens.getIntoVariables().clear();
        statementStart = tokens.peek().start();
    }

    private ExpressionNode parseExpression(VariableNames names) {
        startStatement(names);
        return ExpressionParser.parseExpression(tokens);
    }

    private boolean isAtAssignments() {
        return variables.findSlot(tokens.peek(1).name()) != null
                || !(List.of("ROLE", "DEFAULT", "RESOURCE", "PASSWORD", "TRANSACTION")
                                .contains(tokens.peek(1).keyword())
                        || tokens.isAt(2, "TRANSACTION"));
    }

    /** Within a program, each assignment of SET is a statement of its own, which sees those before it. */
    private List<EmbeddedStatement> parseAssignments() {
        tokens.expect("SET");
        List<EmbeddedStatement> assignments = new ArrayList<>();
        VariableScope scope = VariableScope.SESSION;
        do {
            Integer slot = variables.acceptSetTarget(tokens);
            if (slot == null) {
                List<SetItem> items = new ArrayList<>();
                scope = SetParser.parseScopedItem(tokens, scope, items);
                assignments.add(addStatement(new SessionStatement.SetVariables(items)));
            } else {
                tokens.expectAny("=", ":=");
                assignments.add(addAssignment(slot, ExpressionParser.parseExpression(tokens)));
            }
        } while (tokens.accept(","));
        return assignments;
    }

    private EmbeddedStatement addBranch(ExpressionNode condition, List<AssignmentTarget> operands) {
        var branch = new ExpressionNode.When(condition, ExpressionNode.Literal.ofInteger(0));
        return addStatement(
                Usage.BRANCH,
                createQuery(new ExpressionNode.Case(null, List.of(branch), ExpressionNode.Literal.ofInteger(1))),
                operands);
    }

    private EmbeddedStatement addAssignment(int slot, ExpressionNode value) {
        return addStatement(
                Usage.ASSIGNMENT,
                new Statement.ProgramQuery(Query.ofValues(List.of(value)), false, true),
                List.of(new AssignmentTarget.Local(slot)));
    }

    private EmbeddedStatement addStatement(Statement syntax) {
        ProgramRestrictions.checkInProgram(syntax);
        SqlException nestingError =
                kind == ProgramKind.PROCEDURE ? null : ProgramRestrictions.findNestingError(syntax, kind);
        if (nestingError != null) {
            throw nestingError;
        }
        recordWrites(syntax, requireNonNull(tokens.findReferences()));
        return addStatement(Usage.STATEMENT, syntax, List.of());
    }

    private EmbeddedStatement addStatement(Usage usage, @Nullable Statement syntax, List<AssignmentTarget> targets) {
        statements.add(new EmbeddedStatement(
                statements.size(),
                usage,
                syntax,
                List.copyOf(targets),
                tokens.getSql().substring(statementStart, tokens.getPreviousEnd())));
        return statements.getLast();
    }

    private static void recordWrites(Statement syntax, ObjectReferences references) {
        if (syntax instanceof WriteStatement.Insert insert) {
            references.getWrittenTables().add(insert.table());
            references.getInsertedTables().add(insert.table());
        }
        List<TableReference> tables = syntax instanceof WriteStatement.Update update
                ? update.tables()
                : syntax instanceof WriteStatement.Delete delete ? delete.tables() : List.of();
        references.recordWrite(tables);
    }

    private static Statement createQuery(ExpressionNode value) {
        return new Statement.ProgramQuery(Query.ofValues(List.of(value)), false, false);
    }
}
