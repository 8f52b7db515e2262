package io.blipdb.sql.expression;

import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import org.jspecify.annotations.Nullable;

/**
 * The type that a placeholder takes from its context in the statement, and how that context uses its value.
 *
 * @param needsUnsignedRange whether the placeholder stands for a whole value that can exceed 2^63 - 1
 * @param characterSet that of the text beside the placeholder, or null if there is none
 * @param textConversion null unless a string function or its reader combines the placeholder with a text column
 * @param role how a conditional returns the placeholder
 */
public record DerivedType(
        SqlType type,
        Usage usage,
        boolean needsUnsignedRange,
        @Nullable CharacterSet characterSet,
        @Nullable TextConversion textConversion,
        Role role) {
    /** The type of a placeholder whose context implies none. */
    public static final DerivedType NONE = new DerivedType(SqlType.NULL, Usage.OPERAND, false, null);

    public DerivedType(SqlType type, Usage usage, boolean needsUnsignedRange, @Nullable CharacterSet characterSet) {
        this(type, usage, needsUnsignedRange, characterSet, null, Role.OTHER);
    }

    /** Returns the type that PREPARE reports. Connector/J sends a negative number for an unsigned one as a large number. */
    public SqlType getReportedType() {
        if (needsUnsignedRange && type.family() != TypeFamily.INTEGER) {
            return SqlType.BIGINT_UNSIGNED;
        }
        return type.unsigned() && !needsUnsignedRange ? type.withUnsigned(false) : type;
    }

    /** Whether a placeholder is a result of a conditional that MySQL converts only for the conditional's reader. */
    public enum Role {
        RESULT,
        /** A result of a conditional that the client receives. */
        SELECTED_RESULT,
        OTHER
    }

    /** Determines which values are converted to the derived type before the statement sees them. */
    public enum Usage {
        /** The whole value of an assignment, which the column converts. */
        ASSIGNED,
        /** A whole select item of INSERT ... SELECT, which the column converts but expressions can also read. */
        SELECTED,
        /** A whole operand of a comparison. */
        COMPARED,
        /** A whole operand of {@code <=>}, for which NULL is a value. */
        NULL_SAFE_COMPARED,
        /** An operand that contributes to the type of its expression. */
        OPERAND,
        /** An operand within a dividend, whose scale limits the digits of the quotient. */
        DIVIDEND,
        /** A result of a conditional that is read as text. */
        TEXT_RESULT,
        /** A number of rows, as in LIMIT. */
        ROW_COUNT
    }
}
