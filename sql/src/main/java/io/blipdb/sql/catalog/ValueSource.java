package io.blipdb.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import org.jspecify.annotations.Nullable;

/**
 * Where a column's value comes from when a statement supplies none.
 *
 * @param expression SQL text, for EXPRESSION and the generated kinds
 * @param encodedConstant for CONSTANT; see {@link Column#decodeConstantDefault()}
 * @param hasCurrentRules true if release 0.3.0 has computed all values of a generated column. Only that release writes
 *     it, and {@link TableDefinition#rulesVersion()} supersedes it.
 * @param isDropped whether DROP DEFAULT has left a nullable column without NULL as its default
 */
public record ValueSource(
        Kind kind,
        @Nullable String expression,
        byte @Nullable [] encodedConstant,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasCurrentRules,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isDropped) {
    public static final ValueSource NONE = new ValueSource(Kind.NONE, null, null);
    public static final ValueSource DROPPED = new ValueSource(Kind.NONE, null, null, null, true);
    public static final ValueSource AUTO_INCREMENT = new ValueSource(Kind.AUTO_INCREMENT, null, null);

    public ValueSource(Kind kind, @Nullable String expression, byte @Nullable [] encodedConstant) {
        this(kind, expression, encodedConstant, null, false);
    }

    /** The mutually exclusive sources. */
    public enum Kind {
        /** NULL for a nullable column, unless {@link #isDropped}; otherwise there is no default. */
        NONE,
        /** A literal other than NULL. */
        CONSTANT,
        /** CURRENT_TIMESTAMP, or a parenthesized expression that may refer to other columns. */
        EXPRESSION,
        AUTO_INCREMENT,
        /** Stored exactly like GENERATED_STORED; only the metadata differs. */
        GENERATED_VIRTUAL,
        GENERATED_STORED,
        /** {@link HiddenRowId#generate()}. */
        ROW_ID
    }

    /** Returns the canonical text of a CURRENT_TIMESTAMP default or ON UPDATE clause of a column of {@code type}. */
    public static String formatCurrentTimestamp(SqlType type) {
        return "CURRENT_TIMESTAMP" + (type.scale() == 0 ? "" : "(" + type.scale() + ")");
    }

    public boolean isCurrentTimestamp(SqlType type) {
        return type.hasDate()
                && type.kind() != TypeKind.DATE
                && formatCurrentTimestamp(type).equals(expression);
    }

    public static ValueSource ofConstant(SqlType type, Object storedValue) {
        return new ValueSource(Kind.CONSTANT, null, StoredValues.encodeValue(type, storedValue));
    }

    public static ValueSource ofExpression(Kind kind, String expression) {
        return new ValueSource(kind, expression, null);
    }
}
