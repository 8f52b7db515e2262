package io.blipdb.sql.binder;

import com.google.common.base.Ascii;
import io.blipdb.sql.function.ControlFlowFunctions;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.function.SessionFunctions;
import io.blipdb.sql.function.json.JsonConstruction;
import io.blipdb.sql.function.json.JsonInspection;
import io.blipdb.sql.function.json.JsonModification;
import io.blipdb.sql.function.json.JsonSearch;
import io.blipdb.sql.function.numeric.MathFunctions;
import io.blipdb.sql.function.numeric.RoundingFunctions;
import io.blipdb.sql.function.string.AddressFunctions;
import io.blipdb.sql.function.string.CompressionFunctions;
import io.blipdb.sql.function.string.DigestFunctions;
import io.blipdb.sql.function.string.EncodingFunctions;
import io.blipdb.sql.function.string.EncryptionFunctions;
import io.blipdb.sql.function.string.GtidFunctions;
import io.blipdb.sql.function.string.RegularExpressionFunctions;
import io.blipdb.sql.function.string.SoundexFunction;
import io.blipdb.sql.function.string.StringAssembly;
import io.blipdb.sql.function.string.StringInspection;
import io.blipdb.sql.function.string.StringSlicing;
import io.blipdb.sql.function.string.UuidFunctions;
import io.blipdb.sql.function.temporal.CalendarFunctions;
import io.blipdb.sql.function.temporal.ClockFunctions;
import io.blipdb.sql.function.temporal.DateFormatting;
import io.blipdb.sql.function.temporal.FormattedDateParser;
import io.blipdb.sql.function.temporal.TemporalFields;
import io.blipdb.sql.function.temporal.TimeFunctions;

/** The registry of all scalar functions. */
public final class BuiltInFunctions {
    static final FunctionRegistry REGISTRY = createRegistry();

    private BuiltInFunctions() {}

    public static boolean containsName(String name) {
        return REGISTRY.getNames().contains(Ascii.toLowerCase(name));
    }

    private static FunctionRegistry createRegistry() {
        FunctionRegistry registry = new FunctionRegistry();
        ClockFunctions.registerAll(registry);
        TemporalFields.registerAll(registry);
        DateFormatting.registerAll(registry);
        FormattedDateParser.registerAll(registry);
        CalendarFunctions.registerAll(registry);
        TimeFunctions.registerAll(registry);
        ControlFlowFunctions.registerAll(registry);
        SessionFunctions.registerAll(registry);
        MathFunctions.registerAll(registry);
        RoundingFunctions.registerAll(registry);
        StringAssembly.registerAll(registry);
        StringSlicing.registerAll(registry);
        StringInspection.registerAll(registry);
        EncodingFunctions.registerAll(registry);
        RegularExpressionFunctions.registerAll(registry);
        SoundexFunction.registerAll(registry);
        GtidFunctions.registerAll(registry);
        CompressionFunctions.registerAll(registry);
        DigestFunctions.registerAll(registry);
        EncryptionFunctions.registerAll(registry);
        UuidFunctions.registerAll(registry);
        AddressFunctions.registerAll(registry);
        JsonConstruction.registerAll(registry);
        JsonInspection.registerAll(registry);
        JsonSearch.registerAll(registry);
        JsonModification.registerAll(registry);
        return registry;
    }
}
