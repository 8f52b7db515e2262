package io.blipdb.sql.session.variable;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** The values that a system variable accepts, and its default. Values are stored parsed, so that reading is free. */
sealed interface VariableType {
    Object defaultValue();

    /** Converts a {@code Long}, {@code BigDecimal}, {@code Double} or {@code String} to the stored form. */
    Object parseValue(String variableName, Object value);

    static VariableType ofFlag(boolean defaultValue) {
        return new Flag(defaultValue);
    }

    static VariableType ofInteger(long defaultValue) {
        return ofInteger(defaultValue, 0, Long.MAX_VALUE);
    }

    static VariableType ofInteger(long defaultValue, long minimum, long maximum) {
        return new IntegerRange(defaultValue, minimum, maximum);
    }

    static VariableType ofTimeoutSeconds(long defaultValue) {
        return ofInteger(defaultValue, 1, Duration.ofDays(365).toSeconds());
    }

    static VariableType ofChoice(String defaultValue, String... names) {
        return new Choice(defaultValue, List.of(names));
    }

    static VariableType ofText(String defaultValue) {
        return ofText(defaultValue, text -> text);
    }

    static VariableType ofText(String defaultValue, Function<String, Object> parser) {
        return new Text(parser.apply(defaultValue), parser);
    }

    static VariableType ofCharacterSet() {
        return new Text(CharacterSet.UTF8MB4, CharacterSet::forName);
    }

    static VariableType ofCollation() {
        return new Text(Collation.DEFAULT, Collation::forName);
    }

    record Flag(Boolean defaultValue) implements VariableType {
        @Override
        public Object parseValue(String variableName, Object value) {
            return switch (Ascii.toUpperCase(value.toString())) {
                case "1", "ON", "TRUE" -> true;
                case "0", "OFF", "FALSE" -> false;
                default -> throw new SqlException(ErrorCode.WRONG_VALUE_FOR_VAR, variableName, value);
            };
        }
    }

    /** As in MySQL, a value outside the range is replaced by the nearest bound. */
    record IntegerRange(Long defaultValue, long minimum, long maximum) implements VariableType {
        @Override
        public Object parseValue(String variableName, Object value) {
            if (value instanceof BigDecimal number && number.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
                return maximum;
            }
            return Math.clamp(requireType(Long.class, variableName, value), minimum, maximum);
        }
    }

    record FractionalSeconds(Double defaultValue) implements VariableType {
        @Override
        public Object parseValue(String variableName, Object value) {
            return Math.max(0, requireType(Number.class, variableName, value).doubleValue());
        }
    }

    /** One of {@code names}, selected by name or by index. */
    record Choice(String defaultValue, List<String> names) implements VariableType {
        @Override
        public Object parseValue(String variableName, Object value) {
            long index = value instanceof Long number ? number : names.indexOf(Ascii.toUpperCase(value.toString()));
            if (index < 0 || index >= names.size()) {
                throw new SqlException(ErrorCode.WRONG_VALUE_FOR_VAR, variableName, value);
            }
            return names.get((int) index);
        }
    }

    record Text(Object defaultValue, Function<String, Object> parser) implements VariableType {
        @Override
        public Object parseValue(String variableName, Object value) {
            return parser.apply(requireType(String.class, variableName, value));
        }
    }

    private static <T> T requireType(Class<T> type, String variableName, Object value) {
        if (!type.isInstance(value)) {
            throw new SqlException(ErrorCode.WRONG_TYPE_FOR_VAR, variableName);
        }
        return type.cast(value);
    }
}
