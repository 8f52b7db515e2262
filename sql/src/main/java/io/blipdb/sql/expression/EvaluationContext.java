package io.blipdb.sql.expression;

import io.blipdb.sql.type.ConversionContext;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a statement. Expressions are shared between sessions and hold none themselves. */
public interface EvaluationContext extends ConversionContext {
    /** Returns the value of a placeholder or lifted literal, in the representation of the type it was bound with. */
    @Nullable
    Object getParameter(int index);

    SessionAccess getSession();
}
