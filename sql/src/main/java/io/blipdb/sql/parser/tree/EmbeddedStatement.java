package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of SQL within a stored program.
 *
 * @param index its position in {@link ProgramBody#statements}
 * @param syntax null for STORE
 */
public record EmbeddedStatement(
        int index, Usage usage, @Nullable Statement syntax, List<AssignmentTarget> targets, String text) {
    /** What becomes of the statement's rows. */
    public enum Usage {
        /** They go to the client. */
        STATEMENT,
        /** The only row is assigned to the targets, as by SET, DECLARE and RETURN. */
        ASSIGNMENT,
        SELECT_INTO,
        /** The only value is the index of a branch. A target is the operand of CASE that the statement compares. */
        BRANCH,
        /** The only value is needed as text. */
        OPERAND,
        CURSOR,
        /** There are none. The operands of the request are assigned to the targets. */
        STORE
    }
}
