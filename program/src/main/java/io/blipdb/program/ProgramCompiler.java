package io.blipdb.program;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles the body of a stored program in one pass over its tokens. */
public final class ProgramCompiler<S> {
    private static final int MAX_NESTING_DEPTH = 200;
    private static final Set<String> LIST_TERMINATORS = Set.of("END", "ELSE", "ELSEIF", "WHEN", "UNTIL");

    /** A labelled statement. Only a loop has a {@code start}. */
    private record NamedStatement(String name, @Nullable Label start, Label end) {}

    private final SourceTokens tokens;
    private final SqlGrammar<S> grammar;
    private final boolean isFunction;
    private final CodeBuffer<S> code = new CodeBuffer<>();
    private Block<S> block = new Block<>(null);
    private List<NamedStatement> enclosingStatements = new ArrayList<>();
    private int nestingDepth;

    public ProgramCompiler(SourceTokens tokens, SqlGrammar<S> grammar, boolean isFunction) {
        this.tokens = tokens;
        this.grammar = grammar;
        this.isFunction = isFunction;
    }

    public void declareParameter(String name, int slot) {
        if (!block.tryAddVariable(name, slot)) {
            throw tokens.createError(ProgramError.DUPLICATE_PARAMETER, name);
        }
    }

    /** Consumes one simple or compound statement, without the semicolon that may follow it. */
    public Program<S> compileBody() {
        compileStatement();
        return code.buildProgram();
    }

    private void compileStatement() {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw tokens.createSyntaxError("nesting exceeds the limit of " + MAX_NESTING_DEPTH + " levels");
        }
        if (tokens.isAtIdentifier() && tokens.peekKeyword(1).equals(":")) {
            compileNamedStatement();
        } else {
            compileByKeyword();
        }
        nestingDepth--;
    }

    private void compileByKeyword() {
        switch (tokens.peekKeyword(0)) {
            case "BEGIN" -> compileBlock(new Label());
            case "LOOP", "WHILE", "REPEAT" -> compileLoop(new Label());
            case "IF" -> compileIf();
            case "CASE" -> compileCase();
            case "LEAVE", "ITERATE" -> compileJump();
            case "RETURN" -> compileReturn();
            case "OPEN", "FETCH", "CLOSE" -> compileCursorStatement();
            case "SIGNAL", "RESIGNAL" -> new ConditionCompiler<>(tokens, grammar, code, block).compileSignal();
            case "GET" -> new ConditionCompiler<>(tokens, grammar, code, block).compileGetDiagnostics();
            default ->
                grammar.parseStatement(block).forEach(sql -> code.addInstruction(new Instruction.Execute<>(sql)));
        }
    }

    private void compileList() {
        do {
            compileStatement();
            tokens.expect(";");
        } while (!LIST_TERMINATORS.contains(tokens.peekKeyword(0)));
    }

    private void compileNamedStatement() {
        String name = tokens.parseIdentifier();
        tokens.expect(":");
        if (findEnclosingStatement(name) != null) {
            throw tokens.createError(ProgramError.DUPLICATE_LABEL, name);
        }
        boolean isBlock = tokens.isAt("BEGIN");
        Label end = new Label();
        enclosingStatements.add(new NamedStatement(name, isBlock ? null : code.createBoundLabel(), end));
        if (isBlock) {
            compileBlock(end);
        } else {
            compileLoop(end);
        }
        enclosingStatements.removeLast();
        if (tokens.isAtIdentifier()) {
            String endName = tokens.parseIdentifier();
            if (!endName.equalsIgnoreCase(name)) {
                throw tokens.createError(ProgramError.UNMATCHED_END_LABEL, endName);
            }
        }
    }

    private void compileBlock(Label end) {
        tokens.expect("BEGIN");
        Block<S> outerBlock = block;
        HandlerScope outerHandlers = code.getHandlerScope();
        block = new Block<>(outerBlock);
        List<Handler> handlers =
                new DeclarationCompiler<>(tokens, grammar, code, block, end).compileAll(this::compileHandlerBody);
        if (!handlers.isEmpty()) {
            code.setHandlerScope(new HandlerScope(handlers, true, outerHandlers));
        }
        if (!tokens.isAt("END")) {
            compileList();
        }
        tokens.expect("END");
        code.bindLabel(end);
        code.setHandlerScope(outerHandlers);
        block = outerBlock;
    }

    /** A handler cannot jump to the labels around its declaration. */
    private void compileHandlerBody() {
        List<NamedStatement> outerStatements = enclosingStatements;
        enclosingStatements = new ArrayList<>();
        compileStatement();
        enclosingStatements = outerStatements;
    }

    private void compileLoop(Label end) {
        String keyword = tokens.peekKeyword(0);
        Label start = code.createBoundLabel();
        if (tokens.accept("WHILE")) {
            compileTest(grammar::parseCondition, end, end);
            tokens.expect("DO");
        } else if (!tokens.accept("LOOP") && !tokens.accept("REPEAT")) {
            throw tokens.createSyntaxError("expected BEGIN, LOOP, WHILE or REPEAT after a label");
        }
        compileList();
        if (keyword.equals("REPEAT")) {
            tokens.expect("UNTIL");
            compileTest(grammar::parseCondition, start, end);
        } else {
            code.addInstruction(new Instruction.Jump<>(start));
        }
        tokens.expect("END", keyword);
        code.bindLabel(end);
    }

    /** Compiles a condition that continues with the next instruction if it is true, and else at {@code otherwise}. */
    private void compileTest(Function<VariableNames, S> parser, Label otherwise, Label end) {
        Label next = new Label();
        code.addInstruction(new Instruction.Branch<>(parser.apply(block), List.of(next, otherwise), end));
        code.bindLabel(next);
    }

    private void compileIf() {
        tokens.expect("IF");
        Label end = new Label();
        compileGuardedBranches(grammar::parseCondition, "ELSEIF", end);
        if (tokens.accept("ELSE")) {
            compileList();
        }
        tokens.expect("END", "IF");
        code.bindLabel(end);
    }

    private void compileGuardedBranches(Function<VariableNames, S> parser, String separator, Label end) {
        do {
            Label otherwise = new Label();
            compileTest(parser, otherwise, end);
            compileBranchBody(end);
            code.bindLabel(otherwise);
        } while (tokens.accept(separator));
    }

    private void compileBranchBody(Label end) {
        tokens.expect("THEN");
        compileList();
        code.addInstruction(new Instruction.Jump<>(end));
    }

    private void compileCase() {
        tokens.expect("CASE");
        Label end = new Label();
        if (tokens.accept("WHEN")) {
            compileGuardedBranches(grammar::parseCondition, "WHEN", end);
        } else {
            SqlGrammar.CaseOperand<S> operand = grammar.parseCaseOperand(block);
            code.addInstruction(new Instruction.EvaluateOperand<>(operand.evaluation(), end));
            tokens.expect("WHEN");
            compileGuardedBranches(operand.comparisonParser(), "WHEN", end);
        }
        if (tokens.accept("ELSE")) {
            compileList();
        } else {
            code.addInstruction(new Instruction.Fail<>(ProgramError.CASE_NOT_FOUND));
        }
        tokens.expect("END", "CASE");
        code.bindLabel(end);
    }

    private void compileJump() {
        String keyword = tokens.peekKeyword(0);
        tokens.skipToken();
        String name = tokens.parseIdentifier();
        NamedStatement statement = findEnclosingStatement(name);
        Label target = statement == null ? null : keyword.equals("LEAVE") ? statement.end() : statement.start();
        if (target == null) {
            throw tokens.createError(ProgramError.UNDEFINED_LABEL, keyword, name);
        }
        code.addInstruction(new Instruction.Jump<>(target));
    }

    private void compileReturn() {
        tokens.expect("RETURN");
        S statement = grammar.parseReturnValue(block);
        if (!isFunction) {
            throw tokens.createError(ProgramError.MISPLACED_RETURN);
        }
        code.addInstruction(new Instruction.Return<>(statement));
    }

    private void compileCursorStatement() {
        String keyword = tokens.peekKeyword(0);
        tokens.skipToken();
        if (keyword.equals("FETCH")) {
            if (tokens.peekKeyword(1).equals("FROM")) {
                tokens.expect("NEXT");
            }
            tokens.accept("FROM");
        }
        String name = tokens.parseIdentifier();
        Block.Cursor<S> cursor = block.findCursor(name);
        if (cursor == null) {
            throw tokens.createError(ProgramError.UNDEFINED_CURSOR, name);
        }
        code.addInstruction(
                switch (keyword) {
                    case "OPEN" -> new Instruction.OpenCursor<>(cursor.index(), cursor.query());
                    case "CLOSE" -> new Instruction.CloseCursor<>(cursor.index());
                    default -> parseFetch(cursor.index());
                });
    }

    private Instruction<S> parseFetch(int cursorIndex) {
        int targetCount = 0;
        tokens.expect("INTO");
        SqlGrammar.Targets<S> targets = grammar.createTargets();
        do {
            targets.parseTarget(block, false);
            targetCount++;
        } while (tokens.accept(","));
        return new Instruction.FetchRow<>(cursorIndex, targetCount, targets.buildStatement());
    }

    private @Nullable NamedStatement findEnclosingStatement(String name) {
        return enclosingStatements.stream()
                .filter(statement -> statement.name().equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }
}
