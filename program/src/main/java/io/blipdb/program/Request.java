package io.blipdb.program;

import java.util.List;

/**
 * A SQL statement that an {@link Interpreter} waits for.
 *
 * @param operands the values that it assigns: a cursor's row, or diagnostics items as Long and String
 */
public record Request<S>(S statement, List<?> operands) {}
