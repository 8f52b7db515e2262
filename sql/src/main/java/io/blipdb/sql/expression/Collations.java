package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.StoredDefinitions;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.CommonTypes;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The checks of text that is combined with text of another collation or character set. Stored views are exempt. */
public final class Collations {
    private Collations() {}

    /** Returns the coercibility of a result that has the text of {@code operands}: NONE if their collations conflict. */
    static Coercibility findResultCoercibility(List<Expression> operands) {
        Coercibility strongest = Coercions.findStrongestCoercibility(operands);
        return strongest == Coercibility.IMPLICIT && hasConflict(operands) ? Coercibility.NONE : strongest;
    }

    /** Returns whether two of {@code operands} that have the coercibility of a column have no common collation. */
    public static boolean hasConflict(List<? extends Expression> operands) {
        Collation common = null;
        for (Expression operand : operands) {
            Collation collation =
                    operand.coercibility() == Coercibility.IMPLICIT ? CommonTypes.findCollation(operand.type()) : null;
            if (collation != null) {
                common = common == null ? collation : CommonTypes.findCommonCollation(common, collation);
                if (common == null) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Throws error 1235 if {@code operand} contains a parameter that stands for text, but whose bytes are invalid. */
    public static void refuseMalformedText(Expression operand) {
        if (operand.coercibility() == Coercibility.NONE && operand.type().family() == TypeFamily.BINARY) {
            throw RefusedOperands.MALFORMED_PARAMETER_AS_TEXT.createError();
        }
    }

    /** Throws error 1267 if the collations of two COLLATE clauses differ. */
    static void requireEqual(Collation left, Collation right) {
        if (left.getId() != right.getId() && !StoredDefinitions.isReading()) {
            throw new SqlException(
                    ErrorCode.CANT_AGGREGATE_2COLLATIONS,
                    left.getName(),
                    Coercibility.EXPLICIT,
                    right.getName(),
                    Coercibility.EXPLICIT,
                    "collate");
        }
    }

    static SqlException createMixError(Expression left, Expression right, String operationName) {
        return new SqlException(
                ErrorCode.CANT_AGGREGATE_2COLLATIONS,
                left.type().collation().getName(),
                left.coercibility(),
                right.type().collation().getName(),
                right.coercibility(),
                operationName);
    }

    /** Returns {@code text} such that a character outside the character set of {@code target} is error 1267. */
    static Expression requireConvertible(Expression text, SqlType target) {
        if (!mayLoseCharacter(text, target)) {
            return text;
        }
        if (text instanceof Constant(String value, SqlType _)) {
            checkCharacters(value, text, target);
            return text;
        }
        return CachedValue.cacheIfFixed(Derivation.of(text.type())
                .withInheritedNullability()
                .withCoercibility(text.coercibility())
                .apply(Operand.asValue(text), (value, _) -> {
                    checkCharacters((String) value, text, target);
                    return value;
                }));
    }

    /** Returns the checks of the literals among the {@code results} of a conditional, which fail even if another is selected. */
    public static List<Expression> checkLiterals(List<Expression> results, SqlType target) {
        return results.stream()
                .filter(result -> result instanceof ParameterValue && mayLoseCharacter(result, target))
                .map(result -> requireConvertible(result, target))
                .toList();
    }

    public static void evaluateChecks(List<Expression> checks, @Nullable Object[] row, EvaluationContext context) {
        for (int index = 0; index < checks.size(); index++) {
            var _ = checks.get(index).evaluate(row, context);
        }
    }

    /** Between Unicode character sets, MySQL refuses only constants. */
    private static boolean mayLoseCharacter(Expression text, SqlType target) {
        CharacterSet characterSet = target.collation().getCharacterSet();
        // Character sets are declared from the largest repertoire to the smallest.
        return text.type().family() == TypeFamily.STRING
                && target.family() == TypeFamily.STRING
                && characterSet.compareTo(text.type().collation().getCharacterSet()) > 0
                && target.collation().findBinaryFormat() == null
                && (!characterSet.isUnicode() || text.variability().isFixedInStatement())
                && !StoredDefinitions.isReading();
    }

    private static void checkCharacters(String value, Expression text, SqlType target) {
        if (!target.collation().getCharacterSet().replaceUnsupported(value).equals(value)) {
            throw createMixError(new RowValue(0, target, true), text, "convert");
        }
    }
}
