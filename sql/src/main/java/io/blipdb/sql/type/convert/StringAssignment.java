package io.blipdb.sql.type.convert;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.DoubleFormat;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.Members;
import io.blipdb.sql.type.NumericRange;
import io.blipdb.sql.type.Points;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.json.JsonReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** Assignment to string, ENUM, SET and JSON columns. */
final class StringAssignment {
    private static final int MAX_ENUM_NUMBER_LENGTH = 5;
    private static final int MAX_SET_NUMBER_LENGTH = 21;
    static final Pattern INTEGER_TEXT = Pattern.compile("\\s*[+-]?\\d+");

    private StringAssignment() {}

    static String toCharacters(AssignedValue assigned) {
        SqlType target = assigned.target();
        String original = isFractional(assigned)
                ? formatNumber(assigned)
                : (String) requireNonNull(
                        Conversions.convert(assigned.value(), assigned.source(), target, assigned.context()));
        String text = target.collation().getCharacterSet().replaceUnsupported(original);
        boolean isMalformed = !text.equals(original)
                || (assigned.value() instanceof byte[] bytes
                        && !Arrays.equals(
                                bytes, target.collation().getCharacterSet().encode(text)));
        if (isMalformed) {
            refuseSurrogates(assigned);
            assigned.reportIncorrectValue(ErrorCode.TRUNCATED_WRONG_VALUE_FOR_FIELD, "string");
            CharacterSet characterSet = target.collation().getCharacterSet();
            if (assigned.value() instanceof byte[] bytes && characterSet.isUnicode()) {
                text = text.substring(
                        0, characterSet.findPrefixEnd(text, Arrays.mismatch(bytes, characterSet.encode(text))));
            }
        }
        int end = target.kind() == TypeKind.TEXT
                ? target.collation().getCharacterSet().findPrefixEnd(text, target.length())
                : findCharacterLimit(text, target);
        if (end < text.length()) {
            if (Values.trimTrailingSpaces(text).length() > end && !isMalformed) {
                reportTooLong(assigned);
            } else if (target.kind() != TypeKind.CHAR) {
                assigned.addTruncationNote();
            }
            text = text.substring(0, end);
        }
        return target.kind() == TypeKind.CHAR ? Values.trimTrailingSpaces(text) : text;
    }

    /** An invalid value is an error in every SQL mode. */
    static String toCanonicalText(AssignedValue assigned, BinaryFormat format) {
        String text = format.findCanonicalText(assigned.value(), assigned.getText());
        if (text == null) {
            throw new SqlException(
                    ErrorCode.TRUNCATED_WRONG_VALUE, assigned.target().getName(), assigned.getText());
        }
        return text;
    }

    /** An invalid value is an error in every SQL mode. */
    static byte[] toPoint(AssignedValue assigned) {
        byte[] bytes = Conversions.toBytes(assigned.value(), assigned.source(), assigned.context());
        if (!Points.isPoint(bytes)) {
            throw new SqlException(ErrorCode.CANT_CREATE_GEOMETRY_OBJECT);
        }
        return bytes;
    }

    static byte[] toBytes(AssignedValue assigned) {
        byte[] bytes = isFractional(assigned)
                ? CharacterSet.ASCII.encode(formatNumber(assigned))
                : Conversions.toBytes(assigned.value(), assigned.source(), assigned.context());
        long length = assigned.target().length();
        if (bytes.length > length) {
            reportTooLong(assigned);
        }
        boolean needsPadding = assigned.target().kind() == TypeKind.BINARY && bytes.length < length;
        return bytes.length > length || needsPadding ? Arrays.copyOf(bytes, (int) length) : bytes;
    }

    static String toEnumMember(AssignedValue assigned) {
        SqlType target = assigned.target();
        String text = trimMemberText(assigned);
        int index = assigned.source().isNumeric() ? -1 : findMemberIndex(target, text);
        long number = index >= 0 ? index + 1 : readMemberNumber(assigned, text, MAX_ENUM_NUMBER_LENGTH);
        if (number < (assigned.source().isString() ? 0 : 1)
                || number > target.members().size()) {
            assigned.reportCondition(ErrorCode.WARN_DATA_TRUNCATED);
            number = 0;
        }
        if (number == 0 && target.members().contains("")) {
            // Values are held as text, so MySQL's error value 0 would become that member.
            throw SqlException.unsupported("an invalid value in an ENUM that has the empty string as a member");
        }
        return Members.fromNumber(target, number);
    }

    static String toSetMembers(AssignedValue assigned) {
        SqlType target = assigned.target();
        long bits = 0;
        boolean isValid = true;
        for (String member : Members.splitSet(trimMemberText(assigned))) {
            int index = findMemberIndex(target, member);
            isValid &= index >= 0;
            bits |= index >= 0 ? 1L << index : 0;
        }
        String text = assigned.getText();
        long number = readMemberNumber(assigned, text, MAX_SET_NUMBER_LENGTH);
        if (bits == 0 && !text.isEmpty() && text.length() <= MAX_SET_NUMBER_LENGTH) {
            // MySQL reads text that sets no bit as a number, even if it has only spaces.
            isValid = false;
        }
        if (assigned.source().isNumeric() || (bits == 0 && number >= 0)) {
            bits = number;
            isValid = Long.SIZE - Long.numberOfLeadingZeros(bits)
                    <= target.members().size();
            bits = isValid || assigned.source().isNumeric() ? bits : 0;
        }
        if (!isValid) {
            assigned.reportCondition(ErrorCode.WARN_DATA_TRUNCATED);
        }
        if (bits != 0 && Long.numberOfTrailingZeros(bits) == target.members().indexOf("")) {
            // Values are held as text, and MySQL's text of this one is that of the value without the empty member.
            throw SqlException.unsupported("a SET value whose first member is the empty string");
        }
        return Members.fromNumber(target, bits);
    }

    static JsonValue toDocument(AssignedValue assigned) {
        JsonValue document = parseDocument(assigned);
        checkKeyLengths(document);
        return document;
    }

    private static void checkKeyLengths(JsonValue value) {
        if (value instanceof JsonValue.Mapping object) {
            for (String key : object.members().keySet()) {
                if (key.getBytes(StandardCharsets.UTF_8).length > JsonValue.MAX_KEY_BYTES) {
                    throw new SqlException(ErrorCode.JSON_KEY_TOO_BIG);
                }
            }
        }
        value.getChildren().forEach(StringAssignment::checkKeyLengths);
    }

    private static JsonValue parseDocument(AssignedValue assigned) {
        BiFunction<String, Long, SqlException> errorFactory = (reason, position) ->
                new SqlException(ErrorCode.INVALID_JSON_TEXT, reason, position, assigned.columnName());
        return switch (assigned.value()) {
            case JsonValue document -> document;
            case String text -> {
                assigned.context().reserveValueMemory(assigned.columnName(), JsonReader.estimateDocumentBytes(text));
                yield JsonReader.parseDocument(text, errorFactory);
            }
            case byte[] _ -> throw new SqlException(ErrorCode.INVALID_JSON_CHARSET, "binary");
            default -> throw errorFactory.apply("not a JSON text, may need CAST", 0L);
        };
    }

    private static String trimMemberText(AssignedValue assigned) {
        return assigned.target().collation() == Collation.BINARY_MEMBERS
                ? assigned.getText()
                : Values.trimTrailingSpaces(assigned.getText());
    }

    /** A space before the comma of a SET is significant even in a PAD SPACE collation. */
    private static int findMemberIndex(SqlType target, String text) {
        return text.endsWith(" ") ? -1 : Members.findIndex(target, text);
    }

    /** Returns -1 if the value is no number, and its {@code text} no integer of up to {@code maxLength} characters. */
    private static long readMemberNumber(AssignedValue assigned, String text, int maxLength) {
        if (assigned.value() instanceof BigDecimal exact) {
            return NumericRange.BIGINT.clamp(exact).longValue();
        }
        if (assigned.value() instanceof Number number) {
            return number.longValue();
        }
        boolean isInteger =
                text.length() <= maxLength && INTEGER_TEXT.matcher(text).matches();
        return isInteger
                ? Objects.requireNonNullElse(
                        Longs.tryParse(CharMatcher.anyOf(" +").trimLeadingFrom(text.strip())), -1L)
                : -1;
    }

    private static boolean isFractional(AssignedValue assigned) {
        return assigned.value() instanceof BigDecimal || assigned.value() instanceof Double;
    }

    /** A quotient is stored with all its digits, and a floating-point number with as many as fit. */
    private static String formatNumber(AssignedValue assigned) {
        String text = assigned.getText();
        if (assigned.value() instanceof BigDecimal exact) {
            return assigned.source().zerofillWidth() == null ? exact.toPlainString() : text;
        }
        if (!assigned.target().isLargeObject() && assigned.source().zerofillWidth() == null) {
            text = DoubleFormat.formatDouble((Double) assigned.value());
        }
        long maxLength = assigned.target().length();
        return text.length() <= maxLength
                ? text
                : DoubleFormat.formatRounded((Double) assigned.value(), (int) maxLength);
    }

    private static int findCharacterLimit(String text, SqlType target) {
        boolean fits = text.length() <= target.length() || Values.countCharacters(text) <= target.length();
        return fits ? text.length() : text.offsetByCodePoints(0, (int) target.length());
    }

    private static void reportTooLong(AssignedValue assigned) {
        assigned.reportCondition(
                assigned.context().isStrict() ? ErrorCode.DATA_TOO_LONG : ErrorCode.WARN_DATA_TRUNCATED);
    }

    /** MariaDB stores encoded surrogates. Its dumps load without strict mode, which would drop the rest of the text. */
    private static void refuseSurrogates(AssignedValue assigned) {
        CharacterSet characterSet = assigned.target().collation().getCharacterSet();
        if (assigned.value() instanceof byte[] bytes && characterSet.isUnicode()) {
            int offset = Arrays.mismatch(bytes, characterSet.encode(characterSet.decode(bytes)));
            if (offset >= 0
                    && offset + 2 < bytes.length
                    && bytes[offset] == (byte) 0xED
                    && (bytes[offset + 1] & 0xE0) == 0xA0
                    && (bytes[offset + 2] & 0xC0) == 0x80) {
                throw characterSet.createMalformedTextError(Arrays.copyOfRange(bytes, offset, bytes.length));
            }
        }
    }
}
