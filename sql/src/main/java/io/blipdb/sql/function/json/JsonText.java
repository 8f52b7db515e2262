package io.blipdb.sql.function.json;

import com.google.common.base.Ascii;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.type.SqlType;
import java.util.Set;
import java.util.function.Supplier;

/** The coercibility of the text that JSON functions return, which yields to the collation of a column. */
public final class JsonText {
    private static final Set<String> FUNCTION_NAMES = Set.of("json_unquote", "json_quote", "json_pretty", "json_type");
    private static final ScopedValue<Boolean> INHERITS_COERCIBILITY = ScopedValue.newInstance();

    private JsonText() {}

    /** Runs {@code binding} such that the text has the coercibility of its document, as in release 0.2.0. */
    public static <T> T bindWithInheritedCoercibility(Supplier<T> binding) {
        return ScopedValue.where(INHERITS_COERCIBILITY, true).call(binding::get);
    }

    public static boolean isResultOf(String functionName) {
        return FUNCTION_NAMES.contains(Ascii.toLowerCase(functionName));
    }

    static Derivation deriveResult(SqlType type) {
        Derivation derivation = Derivation.of(type);
        return INHERITS_COERCIBILITY.isBound() ? derivation : derivation.withCoercibility(Coercibility.LITERAL);
    }
}
