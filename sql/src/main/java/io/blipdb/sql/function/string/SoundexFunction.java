package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;

/** SOUNDEX. Unlike the standard code, MySQL's has no length limit and drops vowels before it drops repetitions. */
public final class SoundexFunction {
    /** The digit of each letter from A to Z; 0 marks a letter that is dropped. */
    private static final String LETTER_DIGITS = "01230120022455012623010202";

    private static final int MIN_LENGTH = 4;

    private SoundexFunction() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "soundex",
                1,
                call -> Derivation.of(SqlType.ofString(
                                Math.max(MIN_LENGTH, call.getDisplayLength(0)), call.resolveCollation(0)))
                        .apply(call.asText(0), (text, _) -> encodeText(text)));
    }

    private static String encodeText(String text) {
        StringBuilder code = new StringBuilder();
        char previousDigit = '0';
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            char letter = Ascii.toUpperCase(text.charAt(index));
            char digit = Ascii.isUpperCase(letter) ? LETTER_DIGITS.charAt(letter - 'A') : '0';
            if (code.isEmpty() && (Ascii.isUpperCase(letter) || letter >= 'À')) {
                code.appendCodePoint(letter >= 'À' ? text.codePointAt(index) : letter);
                previousDigit = digit;
            } else if (digit != '0' && digit != previousDigit) {
                code.append(digit);
                previousDigit = digit;
            }
        }
        return code.isEmpty() ? "" : Strings.padEnd(code.toString(), MIN_LENGTH, '0');
    }
}
