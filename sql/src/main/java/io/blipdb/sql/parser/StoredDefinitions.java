package io.blipdb.sql.parser;

import java.util.function.Supplier;

/** Exempts the parsing of stored text and the binding of views, which an earlier release may have accepted, from newer checks. */
public final class StoredDefinitions {
    private static final ScopedValue<Boolean> IS_READING = ScopedValue.newInstance();

    private StoredDefinitions() {}

    /** Runs {@code reader}, which parses or binds a stored definition. */
    public static <T> T readDefinition(Supplier<T> reader) {
        return ScopedValue.where(IS_READING, true).call(reader::get);
    }

    public static boolean isReading() {
        return IS_READING.isBound();
    }
}
