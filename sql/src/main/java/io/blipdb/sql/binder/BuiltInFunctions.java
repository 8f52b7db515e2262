package io.blipdb.sql.binder;

import io.blipdb.sql.function.ControlFlowFunctions;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.function.SessionFunctions;
import io.blipdb.sql.function.temporal.ClockFunctions;
import io.blipdb.sql.function.temporal.DateFormatting;
import io.blipdb.sql.function.temporal.TemporalFields;

/** The registry of all scalar functions. */
final class BuiltInFunctions {
    static final FunctionRegistry REGISTRY = createRegistry();

    private BuiltInFunctions() {}

    private static FunctionRegistry createRegistry() {
        FunctionRegistry registry = new FunctionRegistry();
        ControlFlowFunctions.registerAll(registry);
        SessionFunctions.registerAll(registry);
        ClockFunctions.registerAll(registry);
        TemporalFields.registerAll(registry);
        DateFormatting.registerAll(registry);
        return registry;
    }
}
