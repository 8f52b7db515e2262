package io.blipdb.sql.type;

import io.blipdb.sql.error.SqlException;

/** The type that holds the values of several types, as for UNION, CASE and COALESCE. */
@SuppressWarnings("DoNotCallSuggester")
public final class CommonTypes {
    private CommonTypes() {}

    public static SqlType unify(SqlType left, SqlType right) {
        throw SqlException.unsupported("type unification");
    }
}
