package io.blipdb.sql.expression;

import io.blipdb.sql.type.ConversionContext;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a statement. Expressions are shared between sessions and hold none themselves. */
public interface EvaluationContext extends ConversionContext {
    /** A search reports its comparisons in steps of about this count. */
    int COMPARISONS_PER_REPORT = 4096;

    /** Returns the value of a placeholder or lifted literal, in the representation of the type it was bound with. */
    @Nullable
    Object getParameter(int index);

    SessionAccess getSession();

    /** Returns the source of clock readings, random values and generated ids, which a replay has to repeat. */
    default StatementInputs getInputs() {
        return StatementInputs.UNRECORDED;
    }

    /** Returns an identity map, empty at the start of each execution, for values that are computed once. */
    Map<Object, Object> getExecutionCache();
}
