package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.operator.Conditionals;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.SqlLocale;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.Conversions;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions that write numbers and bytes as text, and read them back. */
public final class EncodingFunctions {
    private static final HexFormat HEXADECIMAL = HexFormat.of().withUpperCase();
    private static final Base64.Encoder BASE64_ENCODER = Base64.getMimeEncoder(76, new byte[] {'\n'});
    private static final int MAX_RADIX_DIGITS = Long.SIZE + 1;

    private static final CharMatcher ESCAPED_BY_QUOTE = CharMatcher.anyOf("\\'\0\032");

    private EncodingFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("hex", 1, EncodingFunctions::bindHexadecimal);
        registry.define(
                "unhex",
                1,
                call -> deriveBytes(call.getDisplayLength(0))
                        .apply(call.asText(0), (text, _) -> parseHexadecimal(text)));
        registry.define(
                "to_base64",
                1,
                call -> call.deriveText(getMaxBytes(call) * 2 + 4)
                        .apply(
                                call.asBytes(0),
                                (bytes, context) -> call.checkPacketLimit(countBase64Bytes(bytes.length), context)
                                        ? BASE64_ENCODER.encodeToString(bytes)
                                        : null));
        registry.define(
                "from_base64",
                1,
                call -> deriveBytes(call.getDisplayLength(0)).apply(call.asText(0), (text, _) -> parseBase64(text)));
        registry.define("conv", 3, EncodingFunctions::bindRadixConversion);
        registry.define(
                "bin", 1, call -> bindRadixConversion(call.withDefault(1, 10L).withDefault(2, 2L)));
        registry.define(
                "oct", 1, call -> bindRadixConversion(call.withDefault(1, 10L).withDefault(2, 8L)));
        registry.define(
                "char",
                1,
                FunctionRegistry.UNLIMITED,
                call -> deriveBytes((long) call.size() * Integer.BYTES)
                        .apply(
                                Operand.ofNonNull(call.convertFrom(0, index -> Operand.asBits(call.get(index)))),
                                (codes, _) -> concatenateCodes(codes)));
        registry.define(
                "char using ucs2, char using utf16",
                1,
                call -> bindDecoding(call, StandardCharsets.UTF_16BE, Character.BYTES));
        registry.define("char using utf32", 1, call -> bindDecoding(call, StandardCharsets.UTF_32BE, Integer.BYTES));
        registry.define("quote", 1, EncodingFunctions::bindQuote);
        registry.define("format", 2, 3, EncodingFunctions::bindFormat);
    }

    /** A line break follows every 76 characters. */
    private static long countBase64Bytes(long byteCount) {
        long characterCount = Math.ceilDiv(byteCount, 3) * 4;
        return characterCount + (characterCount - 1) / 76;
    }

    private static byte @Nullable [] parseHexadecimal(String text) {
        return text.chars().allMatch(HexFormat::isHexDigit)
                ? HEXADECIMAL.parseHex(text.length() % 2 == 0 ? text : "0" + text)
                : null;
    }

    private static Expression bindHexadecimal(Call call) {
        if (call.getType(0).isNumeric()) {
            return call.deriveText(Long.BYTES * 2)
                    .apply(Operand.asBits(call.get(0)), (bits, _) -> Ascii.toUpperCase(Long.toHexString(bits)));
        }
        return call.deriveText(getMaxBytes(call) * 2)
                .apply(
                        call.asBytes(0),
                        (bytes, context) -> call.checkResultLength(bytes.length * 2L, context)
                                ? HEXADECIMAL.formatHex(bytes)
                                : null);
    }

    private static byte @Nullable [] parseBase64(String text) {
        String digits = CharMatcher.whitespace().removeFrom(text);
        try {
            return digits.length() % 4 == 0 ? Base64.getDecoder().decode(digits) : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** A negative radix denotes a signed number. */
    private static Expression bindRadixConversion(Call call) {
        boolean isBits =
                call.getType(0).kind() == TypeKind.BIT || call.getType(0).isBinaryLiteral();
        Expression digits = isBits ? Coercions.coerceTo(call.get(0), SqlType.BIGINT_UNSIGNED) : call.get(0);
        return call.deriveText(MAX_RADIX_DIGITS)
                .apply(
                        Operand.asString(digits, Collation.DEFAULT),
                        asInt(call, 1),
                        asInt(call, 2),
                        (text, sourceRadix, targetRadix, _) -> {
                            if (text.isEmpty() || !isValidRadix(sourceRadix) || !isValidRadix(targetRadix)) {
                                return null;
                            }
                            long bits = parseDigits(
                                    text.stripLeading(),
                                    isBits ? 10 : Math.abs(sourceRadix.intValue()),
                                    sourceRadix < 0);
                            return Ascii.toUpperCase(
                                    targetRadix < 0
                                            ? Long.toString(bits, -targetRadix.intValue())
                                            : Long.toUnsignedString(bits, targetRadix.intValue()));
                        });
    }

    /** MySQL reads only the low 32 bits of such an argument. */
    private static Operand<Long> asInt(Call call, int index) {
        return call.asLong(index).map((value, _) -> {
            if (value != value.intValue()) {
                throw RefusedOperands.ARGUMENT_BEYOND_32_BITS.createError();
            }
            return value;
        });
    }

    private static boolean isValidRadix(long radix) {
        return Math.abs(radix) >= Character.MIN_RADIX && Math.abs(radix) <= Character.MAX_RADIX;
    }

    private static long parseDigits(String text, int radix, boolean isSigned) {
        boolean isNegative = text.startsWith("-");
        BigDecimal magnitude = BigDecimal.ZERO;
        int index = isNegative || text.startsWith("+") ? 1 : 0;
        while (index < text.length()
                && Character.digit(text.charAt(index), radix) >= 0
                && NumericRange.BIGINT_UNSIGNED.contains(magnitude)) {
            magnitude = magnitude
                    .multiply(BigDecimal.valueOf(radix))
                    .add(BigDecimal.valueOf(Character.digit(text.charAt(index++), radix)));
        }
        if (isSigned) {
            return NumericRange.BIGINT
                    .clamp(isNegative ? magnitude.negate() : magnitude)
                    .longValue();
        }
        return NumericRange.BIGINT_UNSIGNED.contains(magnitude) ? magnitude.longValue() * (isNegative ? -1 : 1) : -1;
    }

    private static byte[] concatenateCodes(List<Long> codes) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (long code : codes) {
            int leadingZeroBytes = Integer.numberOfLeadingZeros((int) code | 1) / Byte.SIZE;
            bytes.write(Ints.toByteArray((int) code), leadingZeroBytes, Integer.BYTES - leadingZeroBytes);
        }
        return bytes.toByteArray();
    }

    private static Expression bindDecoding(Call call, Charset charset, int unitBytes) {
        Derivation derivation = Derivation.of(SqlType.ofString(call.getDisplayLength(0), Collation.WIDE_GENERAL_CI))
                .withCoercibility(Coercibility.LITERAL);
        return derivation.apply(call.asBytes(0), (bytes, _) -> {
            byte[] padded = Bytes.concat(new byte[Math.floorMod(-bytes.length, unitBytes)], bytes);
            String text = new String(padded, charset);
            return Arrays.equals(padded, text.getBytes(charset)) ? text : null;
        });
    }

    private static Expression bindQuote(Call call) {
        boolean isBinary = Conversions.isByteString(call.getType(0));
        Collation collation = isBinary ? call.connectionCollation() : call.resolveCollation(0);
        Expression quoted = Derivation.of(SqlType.ofString(call.getDisplayLength(0) * 2 + 2, collation))
                .apply(
                        isBinary && collation != Collation.BINARY
                                ? asValidText(call, collation.getCharacterSet())
                                : call.asString(0, collation),
                        (text, context) -> call.checkPacketLimit(
                                        collation.getCharacterSet().countBytes(text)
                                                + ESCAPED_BY_QUOTE.countIn(text)
                                                + 2,
                                        context)
                                ? "'"
                                        + text.replace("\\", "\\\\")
                                                .replace("'", "\\'")
                                                .replace("\0", "\\0")
                                                .replace("\032", "\\Z")
                                        + "'"
                                : null);
        return Conditionals.createCoalesce(
                List.of(quoted, call.withDefault(1, "NULL").get(1)));
    }

    private static Operand<String> asValidText(Call call, CharacterSet characterSet) {
        return call.asBytes(0).map((bytes, _) -> characterSet.decodeStrictly(bytes));
    }

    private static Expression bindFormat(Call call) {
        boolean isDouble = Coercions.getNumericType(call.getType(0)).kind() == TypeKind.DOUBLE;
        RoundingMode rounding = isDouble ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
        Operand<SqlLocale> locale = call.withDefault(2, "en_US")
                .asText(2)
                .mapCached((name, _) -> SqlLocale.forName(name))
                .orElse(SqlLocale.DEFAULT);
        return call.deriveText(call.getDisplayLength(0) * 2 + SqlType.MAX_DECIMAL_SCALE)
                .apply(call.asDecimal(0), asInt(call, 1), locale, (number, digits, separators, _) -> {
                    int scale = Math.clamp(digits, 0, SqlType.MAX_DECIMAL_SCALE);
                    BigDecimal rounded = number.setScale(scale, rounding);
                    boolean isNegativeZero = isDouble && number.signum() < 0 && rounded.signum() == 0;
                    return (isNegativeZero ? "-" : "") + separators.formatNumber(rounded);
                });
    }

    private static long getMaxBytes(Call call) {
        return call.getDisplayLength(0)
                * call.resolveCollationFrom(0).getCharacterSet().getMaxBytesPerCharacter();
    }

    static Derivation deriveBytes(long lengthBytes) {
        return Derivation.of(SqlType.ofString(lengthBytes, Collation.BINARY));
    }
}
