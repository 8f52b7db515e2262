package io.blipdb.sql.parser.tree;

import io.blipdb.program.Program;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A compiled stored program, whose types and tables are not yet resolved.
 *
 * @param event null for a routine
 * @param variables by slot. The parameters come first, and a function's result follows them.
 * @param readSlots those of the columns of OLD and NEW that an expression reads
 * @param assignedSlots those of the columns of NEW that SET changes
 */
public record ProgramBody(
        @Nullable TriggerEvent event,
        Program<EmbeddedStatement> program,
        List<EmbeddedStatement> statements,
        List<ProgramVariable> variables,
        Set<Integer> readSlots,
        Set<Integer> assignedSlots,
        ObjectReferences references,
        String text) {}
