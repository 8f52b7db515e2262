package io.blipdb.program;

import java.util.ArrayList;
import java.util.List;

/** Compiles SIGNAL, RESIGNAL and GET DIAGNOSTICS, and parses the ways to name a condition. */
record ConditionCompiler<S>(SourceTokens tokens, SqlGrammar<S> grammar, CodeBuffer<S> code, Block<S> block) {
    ConditionFilter parseNumberOrSqlState() {
        if (tokens.isAtInteger()) {
            long number = tokens.parseInteger();
            if (number == 0) {
                throw tokens.createError(ProgramError.WRONG_CONDITION_NUMBER, number);
            }
            return new ConditionFilter.ErrorNumber(number);
        }
        tokens.expect("SQLSTATE");
        tokens.accept("VALUE");
        String sqlState = tokens.parseString();
        if (!sqlState.matches("(?!00)[0-9A-Z]{5}")) {
            throw tokens.createError(ProgramError.BAD_SQL_STATE, sqlState);
        }
        return new ConditionFilter.SqlState(sqlState);
    }

    ConditionFilter parseHandlerFilter() {
        if (tokens.accept("SQLWARNING")) {
            return ConditionFilter.Category.WARNING;
        }
        if (tokens.accept("SQLEXCEPTION")) {
            return ConditionFilter.Category.EXCEPTION;
        }
        if (tokens.accept("NOT")) {
            tokens.expect("FOUND");
            return ConditionFilter.Category.NOT_FOUND;
        }
        return tokens.isAtIdentifier() ? parseConditionName() : parseNumberOrSqlState();
    }

    void compileSignal() {
        boolean isResignal = tokens.isAt("RESIGNAL");
        tokens.skipToken();
        String sqlState = isResignal && !tokens.isAt("SQLSTATE") && !tokens.isAtIdentifier() ? null : parseSqlState();
        Label end = new Label();
        List<ConditionItem> items = new ArrayList<>();
        if (tokens.accept("SET")) {
            do {
                if (tokens.isAt(ConditionItem.RETURNED_SQLSTATE.name())) {
                    throw tokens.createSyntaxError("expected a condition item that SIGNAL can set");
                }
                ConditionItem item = parseItem();
                if (items.contains(item)) {
                    throw tokens.createError(ProgramError.DUPLICATE_SIGNAL_ITEM, item);
                }
                items.add(item);
                tokens.expect("=");
                code.addInstruction(new Instruction.PushOperand<>(grammar.parseOperand(block), end));
            } while (tokens.accept(","));
        }
        code.addInstruction(new Instruction.Signal<>(isResignal, sqlState, items));
        code.bindLabel(end);
    }

    void compileGetDiagnostics() {
        tokens.expect("GET");
        boolean isStacked = !tokens.accept("CURRENT") && tokens.accept("STACKED");
        tokens.expect("DIAGNOSTICS");
        SqlGrammar.Targets<S> targets = grammar.createTargets();
        if (tokens.accept("CONDITION")) {
            Label end = new Label();
            code.addInstruction(new Instruction.PushOperand<>(grammar.parseOperand(block), end));
            List<ConditionItem> items = new ArrayList<>();
            parseAssignments(targets, () -> items.add(parseItem()));
            code.addInstruction(new Instruction.ReadConditionItems<>(isStacked, items, targets.buildStatement()));
            code.bindLabel(end);
            return;
        }
        List<Boolean> countsConditions = new ArrayList<>();
        parseAssignments(targets, () -> {
            countsConditions.add(tokens.isAt("NUMBER"));
            tokens.expect(countsConditions.getLast() ? "NUMBER" : "ROW_COUNT");
        });
        code.addInstruction(
                new Instruction.ReadStatementItems<>(isStacked, countsConditions, targets.buildStatement()));
    }

    private void parseAssignments(SqlGrammar.Targets<S> targets, Runnable itemParser) {
        do {
            targets.parseTarget(block, true);
            tokens.expect("=");
            itemParser.run();
        } while (tokens.accept(","));
    }

    private String parseSqlState() {
        if (tokens.isAtInteger()) {
            throw tokens.createSyntaxError("expected SQLSTATE or the name of a condition");
        }
        if ((tokens.isAtIdentifier() ? parseConditionName() : parseNumberOrSqlState())
                instanceof ConditionFilter.SqlState(String sqlState)) {
            return sqlState;
        }
        throw tokens.createError(ProgramError.SIGNAL_WITHOUT_SQL_STATE);
    }

    private ConditionFilter parseConditionName() {
        String name = tokens.parseIdentifier();
        ConditionFilter filter = block.findCondition(name);
        if (filter == null) {
            throw tokens.createError(ProgramError.UNDEFINED_CONDITION, name);
        }
        return filter;
    }

    private ConditionItem parseItem() {
        for (ConditionItem item : ConditionItem.values()) {
            if (tokens.accept(item.name())) {
                return item;
            }
        }
        throw tokens.createSyntaxError("expected a condition item, such as MESSAGE_TEXT");
    }
}
