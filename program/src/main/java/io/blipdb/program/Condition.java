package io.blipdb.program;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An error, warning or note in a diagnostics area.
 *
 * @param details the items other than the number, the SQL state and the message
 * @param cause the failure of the SQL statement that has raised the condition, if one has. It does not move with a session.
 */
public record Condition(
        Level level,
        int number,
        String sqlState,
        String message,
        Map<ConditionItem, String> details,
        @JsonIgnore @Nullable RuntimeException cause) {
    public enum Level {
        NOTE,
        WARNING,
        ERROR
    }

    public Condition(Level level, int number, String sqlState, String message, @Nullable RuntimeException cause) {
        this(level, number, sqlState, message, describeOrigin(sqlState), cause);
    }

    Condition copy() {
        return new Condition(level, number, sqlState, message, details, cause);
    }

    /** Returns a {@link Long} for the number, and text for any other item. */
    Object getItem(ConditionItem item) {
        return switch (item) {
            case MYSQL_ERRNO -> (long) number;
            case RETURNED_SQLSTATE -> sqlState;
            case MESSAGE_TEXT -> message;
            default -> details.getOrDefault(item, "");
        };
    }

    /** The SQL standard owns the classes that start with 0 to 4 or A to H, and the subclass 000. */
    private static Map<ConditionItem, String> describeOrigin(String sqlState) {
        char first = sqlState.charAt(0);
        boolean isStandardClass = first <= '4' || (first >= 'A' && first <= 'H');
        return Map.of(
                ConditionItem.CLASS_ORIGIN,
                isStandardClass ? "ISO 9075" : "MySQL",
                ConditionItem.SUBCLASS_ORIGIN,
                isStandardClass || sqlState.endsWith("000") ? "ISO 9075" : "MySQL");
    }
}
