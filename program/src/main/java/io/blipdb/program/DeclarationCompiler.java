package io.blipdb.program;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compiles the DECLARE statements at the start of one block. */
final class DeclarationCompiler<S> {
    private final SourceTokens tokens;
    private final SqlGrammar<S> grammar;
    private final CodeBuffer<S> code;
    private final Block<S> block;
    private final ConditionCompiler<S> conditions;
    private final Program.Span span;
    private final List<Integer> initializerIndexes = new ArrayList<>();
    private final List<Handler> handlers = new ArrayList<>();
    private final Set<ConditionFilter> handledFilters = new HashSet<>();
    private boolean hasCursor;

    DeclarationCompiler(
            SourceTokens tokens, SqlGrammar<S> grammar, CodeBuffer<S> code, Block<S> block, Label blockEnd) {
        this.tokens = tokens;
        this.grammar = grammar;
        this.code = code;
        this.block = block;
        this.conditions = new ConditionCompiler<>(tokens, grammar, code, block);
        this.span = new Program.Span(code.createBoundLabel(), blockEnd);
    }

    /** Returns the block's handlers, whose bodies {@code statementCompiler} compiles. */
    List<Handler> compileAll(Runnable statementCompiler) {
        while (tokens.accept("DECLARE")) {
            switch (tokens.peekKeyword(1)) {
                case "HANDLER" -> compileHandler(statementCompiler);
                case "CURSOR" -> compileCursor();
                case "CONDITION" -> compileCondition();
                default -> compileVariables();
            }
            tokens.expect(";");
        }
        var pendingScope = new HandlerScope(List.copyOf(handlers), false, code.getHandlerScope());
        initializerIndexes.forEach(index -> code.replaceHandlerScope(index, pendingScope));
        return pendingScope.handlers();
    }

    private void compileVariables() {
        List<String> names = new ArrayList<>();
        do {
            names.add(tokens.parseIdentifier());
        } while (tokens.accept(","));
        List<SqlGrammar.Variable<S>> variables = grammar.parseVariables(names, block);
        for (int index = 0; index < names.size(); index++) {
            if (!block.tryAddVariable(names.get(index), variables.get(index).slot())) {
                throw tokens.createError(ProgramError.DUPLICATE_VARIABLE, names.get(index));
            }
            initializerIndexes.add(code.getLength());
            code.addInstruction(new Instruction.Execute<>(variables.get(index).initializer()));
        }
        requireNoCursorOrHandler();
    }

    private void compileCondition() {
        String name = tokens.parseIdentifier();
        tokens.expect("CONDITION", "FOR");
        if (!block.tryAddCondition(name, conditions.parseNumberOrSqlState())) {
            throw tokens.createError(ProgramError.DUPLICATE_CONDITION, name);
        }
        requireNoCursorOrHandler();
    }

    private void requireNoCursorOrHandler() {
        if (hasCursor || !handlers.isEmpty()) {
            throw tokens.createError(ProgramError.LATE_VARIABLE);
        }
    }

    private void compileCursor() {
        String name = tokens.parseIdentifier();
        tokens.expect("CURSOR", "FOR");
        var cursor = new Block.Cursor<>(code.allocateCursor(span), grammar.parseCursorQuery(block));
        if (!block.tryAddCursor(name, cursor)) {
            throw tokens.createError(ProgramError.DUPLICATE_CURSOR, name);
        }
        if (!handlers.isEmpty()) {
            throw tokens.createError(ProgramError.LATE_CURSOR);
        }
        hasCursor = true;
        code.addInstruction(new Instruction.ResetCursor<>(cursor.index()));
    }

    private void compileHandler(Runnable statementCompiler) {
        boolean exitsBlock = tokens.accept("EXIT");
        if (!exitsBlock) {
            tokens.expect("CONTINUE");
        }
        tokens.expect("HANDLER", "FOR");
        List<ConditionFilter> filters = new ArrayList<>();
        do {
            filters.add(conditions.parseHandlerFilter());
            if (!handledFilters.add(filters.getLast())) {
                throw tokens.createError(ProgramError.DUPLICATE_HANDLER);
            }
        } while (tokens.accept(","));
        Label afterBody = new Label();
        code.addInstruction(new Instruction.Jump<>(afterBody));
        handlers.add(new Handler(filters, exitsBlock, code.createBoundLabel(), span));
        statementCompiler.run();
        code.addInstruction(new Instruction.EndHandler<>());
        code.bindLabel(afterBody);
    }
}
