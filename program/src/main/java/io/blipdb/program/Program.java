package io.blipdb.program;

import java.util.List;

/** The compiled body of a stored program. Immutable. {@code S} is the type of its SQL statements. */
public final class Program<S> {
    private final List<Instruction<S>> instructions;
    private final List<HandlerScope> handlerScopes;
    private final int cursorCount;
    private final boolean hasHandler;

    /** {@code handlerScopes} has one element for each of {@code instructions}. */
    Program(List<Instruction<S>> instructions, List<HandlerScope> handlerScopes, int cursorCount) {
        this.instructions = List.copyOf(instructions);
        this.handlerScopes = List.copyOf(handlerScopes);
        this.cursorCount = cursorCount;
        hasHandler = instructions.stream().anyMatch(Instruction.EndHandler.class::isInstance);
    }

    public boolean hasReturn() {
        return instructions.stream().anyMatch(Instruction.Return.class::isInstance);
    }

    public boolean hasHandler() {
        return hasHandler;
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
        return cursorCount;
    }
}
