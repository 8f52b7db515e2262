package io.blipdb.sql.binder;

import com.google.common.collect.Comparators;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;

/**
 * How a function such as JSON_OBJECT nests a value. MariaDB's JSON type is text with a {@code json_valid} check, which it
 * nests as a document and MySQL as a string. Among alternative values, the last of these constants decides.
 */
public enum JsonText {
    /** NULL, or a value of type JSON. */
    NEUTRAL,
    /** The text of a JSON column from MariaDB. */
    DOCUMENT,
    /** Validated text whose definition can come from either server. Nesting it is refused. */
    AMBIGUOUS,
    /** Any other value. */
    PLAIN;

    /** Classifies a value that passes on no column. */
    public static JsonText ofType(SqlType type) {
        return type.kind() == TypeKind.JSON || type.kind() == TypeKind.NULL ? NEUTRAL : PLAIN;
    }

    /** Classifies a value that is either this or {@code other}. */
    public JsonText combineWith(JsonText other) {
        return Comparators.max(this, other);
    }

    public boolean isValidatedText() {
        return this == DOCUMENT || this == AMBIGUOUS;
    }
}
