package io.blipdb.program;

import java.util.ArrayList;
import java.util.List;

/** Collects the instructions of a program, each with the handlers that apply to it. */
final class CodeBuffer<S> {
    private final List<Instruction<S>> instructions = new ArrayList<>();
    private final List<HandlerScope> handlerScopes = new ArrayList<>();
    private HandlerScope handlerScope = HandlerScope.EMPTY;
    private int cursorCount;

    void addInstruction(Instruction<S> instruction) {
        instructions.add(instruction);
        handlerScopes.add(handlerScope);
    }

    /** Adds a placeholder for an instruction that depends on later text, and returns its index. */
    int reserveInstruction() {
        addInstruction(new Instruction.Jump<>(new Label()));
        return instructions.size() - 1;
    }

    void setInstruction(int index, Instruction<S> instruction) {
        instructions.set(index, instruction);
    }

    /** Makes {@code label} refer to the next instruction. */
    void bindLabel(Label label) {
        label.setIndex(instructions.size());
    }

    /** Returns a label of the next instruction. */
    Label createBoundLabel() {
        Label label = new Label();
        bindLabel(label);
        return label;
    }

    int allocateCursor() {
        return cursorCount++;
    }

    HandlerScope getHandlerScope() {
        return handlerScope;
    }

    void setHandlerScope(HandlerScope scope) {
        handlerScope = scope;
    }

    Program<S> buildProgram() {
        return new Program<>(instructions, handlerScopes, cursorCount);
    }
}
