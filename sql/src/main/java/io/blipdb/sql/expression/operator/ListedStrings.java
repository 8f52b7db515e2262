package io.blipdb.sql.expression.operator;

import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * BETWEEN, IN and CASE compare a string with each of their candidates in one type, which MySQL derives from all
 * operands. The methods return their argument unchanged if each pair of operands has that type already.
 */
public final class ListedStrings {
    private ListedStrings() {}

    /**
     * Returns whether {@code tested} is compared with each of the {@code candidates} as it would be with that one
     * alone.
     */
    public static boolean comparesPairwise(Expression tested, List<Expression> candidates) {
        return !mixesDatesAndText(tested, candidates) && findOverridingCollation(tested, candidates) == null;
    }

    /**
     * Converts the {@code tested} operand of BETWEEN or IN: one date among the {@code candidates} makes all of them
     * dates.
     */
    static Expression toCommonType(Expression tested, List<Expression> candidates) {
        return mixesDatesAndText(tested, candidates)
                ? ComparisonOperands.convertToLenientDateTime(tested, SqlType.DATETIME)
                : toCommonCollation(tested, candidates);
    }

    /** Makes the comparisons of {@code tested} use the strongest collation among it and the {@code candidates}. */
    public static Expression toCommonCollation(Expression tested, List<Expression> candidates) {
        Collation collation = findOverridingCollation(tested, candidates);
        return collation == null
                ? tested
                : Casts.createCollate(Coercions.coerceTo(tested, SqlType.LONGTEXT.withCollation(collation)), collation);
    }

    private static boolean mixesDatesAndText(Expression tested, List<Expression> candidates) {
        return tested.type().isString()
                && candidates.stream().anyMatch(candidate -> candidate.type().hasDate())
                && candidates.stream().anyMatch(candidate -> candidate.type().isString())
                && candidates.stream().noneMatch(candidate -> candidate.type().isNumeric());
    }

    /** Returns the collation of all operands, or null if each pair has it. */
    private static @Nullable Collation findOverridingCollation(Expression tested, List<Expression> candidates) {
        if (!tested.type().isString()) {
            return null;
        }
        List<Expression> strings = Stream.concat(Stream.of(tested), candidates.stream())
                .filter(operand -> operand.type().isString())
                .toList();
        Collation common = resolveCollation(strings);
        return strings.stream().skip(1).allMatch(candidate -> resolveCollation(List.of(tested, candidate)) == common)
                ? null
                : common;
    }

    private static Collation resolveCollation(List<Expression> operands) {
        return Coercions.resolveCollation(operands, "=", Collation.DEFAULT);
    }
}
