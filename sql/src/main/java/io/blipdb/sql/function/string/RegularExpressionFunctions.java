package io.blipdb.sql.function.string;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.ParameterValue;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import java.util.List;
import java.util.regex.Pattern;

/** The REGEXP functions. */
public final class RegularExpressionFunctions {
    private RegularExpressionFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "regexp_like", 2, 3, call -> bindLike(call.withDefault(2, "").withDefault(3, 1L)));
        registry.define(
                "regexp_substr",
                2,
                5,
                call -> bindSubstring(call.withDefault(2, 1L).withDefault(3, 1L).withDefault(4, "")));
        registry.define(
                "regexp_instr",
                2,
                6,
                call -> bindPosition(call.withDefault(2, 1L)
                        .withDefault(3, 1L)
                        .withDefault(4, 0L)
                        .withDefault(5, "")));
        registry.define(
                "regexp_replace",
                3,
                6,
                call -> bindReplace(call.withDefault(3, 1L).withDefault(4, 0L).withDefault(5, "")));
    }

    private static Expression bindLike(Call call) {
        return Derivation.of(SqlType.PREDICATE)
                .apply(asSearch(call, 3, 2), (search, _) -> Logic.toValue(search.findOccurrence(1)));
    }

    private static Expression bindSubstring(Call call) {
        return Derivation.of(SqlType.ofString(call.getDisplayLength(0), call.resolveCollation(0, 1)))
                .apply(
                        asSearch(call, 2, 4),
                        call.asLong(3),
                        (search, occurrence, _) -> search.findOccurrence(occurrence) ? search.getMatch() : null);
    }

    private static Expression bindPosition(Call call) {
        return Derivation.of(SqlType.BIGINT)
                .apply(asSearch(call, 2, 5), call.asLong(3), call.asLong(4), (search, occurrence, returnOption, _) -> {
                    if (returnOption != 0 && returnOption != 1) {
                        throw new SqlException(
                                ErrorCode.WRONG_ARGUMENTS, "regexp_instr: return_option must be 1 or 0.");
                    }
                    return search.findOccurrence(occurrence) ? search.getPosition(returnOption == 1) : 0L;
                });
    }

    private static Expression bindReplace(Call call) {
        Collation collation = call.resolveCollation(0, 1);
        return Derivation.of(SqlType.LONGTEXT.withCollation(collation))
                .apply(
                        asSearch(call, 3, 5),
                        call.asString(2, collation),
                        call.asLong(4),
                        (search, replacement, occurrence, _) -> search.replaceMatches(replacement, occurrence, call));
    }

    private static Operand<PatternSearch> asSearch(Call call, int positionIndex, int optionsIndex) {
        Collation collation = call.resolveCollation(0, 1);
        Operand<Pattern> pattern = Operand.ofAll(
                        List.of(asSearchText(call.get(1), collation), call.asText(optionsIndex)))
                .mapCached((texts, context) -> PatternSearch.compilePattern(
                        texts.getFirst(),
                        (collation.isCaseInsensitive() ? "i" : "c") + texts.getLast(),
                        call,
                        context));
        return pattern.combineWith(asSearchText(call.get(0), collation), PatternSearch::new)
                .combineWith(call.asLong(positionIndex), PatternSearch::startAt);
    }

    /** MySQL searches in Unicode, so a placeholder can have characters that the character set of {@code collation} lacks. */
    private static Operand<String> asSearchText(Expression argument, Collation collation) {
        boolean keepsCharacters = ParameterValue.isPlaceholder(argument)
                && argument.type().family() == TypeFamily.STRING
                && collation != Collation.BINARY;
        return Operand.asString(argument, keepsCharacters ? Collation.DEFAULT : collation);
    }
}
