package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** One slot of a stored program. {@code type} is null for those that have the type of a column, of the result or of their value. */
public record ProgramVariable(
        String name, Role role, @Nullable DataType type) {
    public enum Role {
        IN,
        OUT,
        INOUT,
        LOCAL,
        CASE_OPERAND,
        RESULT,
        OLD,
        NEW
    }

    public boolean isParameter() {
        return role == Role.IN || isOutput();
    }

    public boolean isOutput() {
        return role == Role.OUT || role == Role.INOUT;
    }
}
