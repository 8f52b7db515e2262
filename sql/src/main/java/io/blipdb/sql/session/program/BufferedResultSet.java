package io.blipdb.sql.session.program;

import io.blipdb.sql.session.plan.ResultDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result set of a procedure, which is sent once the statement that produced it can no longer be repeated.
 *
 * @param hasOutParameters whether its only row has the OUT and INOUT parameters of a prepared CALL
 */
public record BufferedResultSet(
        ResultDescription description, List<@Nullable Object[]> rows, boolean hasOutParameters) {}
