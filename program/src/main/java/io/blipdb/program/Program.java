package io.blipdb.program;

import java.util.List;

/** The compiled body of a stored program. Immutable. {@code S} is the type of its SQL statements. */
public final class Program<S> {
    /** The instructions of a block. */
    record Span(Label start, Label end) {
        boolean containsIndex(int index) {
            return index >= start.getIndex() && index < end.getIndex();
        }
    }

    private final List<Instruction<S>> instructions;
    private final List<HandlerScope> handlerScopes;
    private final List<Span> cursorBlocks;
    private final boolean hasHandler;

    /** {@code handlerScopes} has one element for each of {@code instructions}. */
    Program(List<Instruction<S>> instructions, List<HandlerScope> handlerScopes, List<Span> cursorBlocks) {
        this.instructions = List.copyOf(instructions);
        this.handlerScopes = List.copyOf(handlerScopes);
        this.cursorBlocks = List.copyOf(cursorBlocks);
        hasHandler = instructions.stream().anyMatch(Instruction.EndHandler.class::isInstance);
    }

    public boolean hasReturn() {
        return instructions.stream().anyMatch(Instruction.Return.class::isInstance);
    }

    public boolean hasHandler() {
        return hasHandler;
    }

    /** Returns whether a handler would take {@code condition} from at least one statement. */
    public boolean hasHandlerFor(Condition condition) {
        return hasHandler && handlerScopes.stream().anyMatch(scope -> scope.findHandler(condition) != null);
    }

    int getLength() {
        return instructions.size();
    }

    Instruction<S> getInstruction(int index) {
        return instructions.get(index);
    }

    HandlerScope getHandlerScope(int index) {
        return handlerScopes.get(index);
    }

    int getCursorCount() {
        return cursorBlocks.size();
    }

    Span getCursorBlock(int cursorIndex) {
        return cursorBlocks.get(cursorIndex);
    }
}
