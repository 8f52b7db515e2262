package io.blipdb.program;

import java.util.ArrayList;
import java.util.List;

/** Collects the instructions of a program, each with the handlers that apply to it. */
final class CodeBuffer<S> {
    private final List<Instruction<S>> instructions = new ArrayList<>();
    private final List<HandlerScope> handlerScopes = new ArrayList<>();
    private HandlerScope handlerScope = HandlerScope.EMPTY;
    private final List<Program.Span> cursorBlocks = new ArrayList<>();

    void addInstruction(Instruction<S> instruction) {
        instructions.add(instruction);
        handlerScopes.add(handlerScope);
    }

    /** Gives the instruction at {@code index} another scope than the one in which it was added. */
    void replaceHandlerScope(int index, HandlerScope scope) {
        handlerScopes.set(index, scope);
    }

    int getLength() {
        return instructions.size();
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

    int allocateCursor(Program.Span block) {
        cursorBlocks.add(block);
        return cursorBlocks.size() - 1;
    }

    HandlerScope getHandlerScope() {
        return handlerScope;
    }

    void setHandlerScope(HandlerScope scope) {
        handlerScope = scope;
    }

    Program<S> buildProgram() {
        return new Program<>(instructions, handlerScopes, cursorBlocks);
    }
}
