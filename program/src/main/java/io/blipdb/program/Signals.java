package io.blipdb.program;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds the conditions that SIGNAL and RESIGNAL raise. */
final class Signals {
    private static final int MAX_ERROR_NUMBER = 65_535;
    private static final int MAX_MESSAGE_LENGTH = 128;
    private static final int MAX_DETAIL_LENGTH = 64;

    private Signals() {}

    /**
     * Returns the signalled condition, or the error of an invalid operand.
     *
     * @param handled the condition of the active handler for RESIGNAL, and otherwise null
     * @param operands the text of each item of {@code signal}, which is empty for NULL
     */
    static Condition createCondition(
            Instruction.Signal<?> signal, @Nullable Condition handled, List<Optional<String>> operands) {
        Condition base = createBase(signal.sqlState(), handled);
        if (signal.items().isEmpty()) {
            return base;
        }
        int number = base.number();
        String message = base.message();
        Map<ConditionItem, String> details = new EnumMap<>(ConditionItem.class);
        details.putAll(base.details());
        for (int index = 0; index < operands.size(); index++) {
            ConditionItem item = signal.items().get(index);
            String text = operands.get(index).orElse(null);
            if (text == null) {
                return ProgramError.WRONG_ITEM_VALUE.createCondition(item, "NULL");
            }
            if (item == ConditionItem.MYSQL_ERRNO) {
                long value = parseNumber(text);
                if (value < 1 || value > MAX_ERROR_NUMBER) {
                    return ProgramError.WRONG_ITEM_VALUE.createCondition(item, text);
                }
                number = (int) value;
            } else if (text.codePointCount(0, text.length())
                    > (item == ConditionItem.MESSAGE_TEXT ? MAX_MESSAGE_LENGTH : MAX_DETAIL_LENGTH)) {
                return ProgramError.ITEM_TOO_LONG.createCondition(item);
            } else if (item == ConditionItem.MESSAGE_TEXT) {
                message = text;
            } else {
                details.put(item, text);
            }
        }
        return new Condition(base.level(), number, base.sqlState(), message, details, null);
    }

    /** Returns 0 for text that is no number. */
    static long parseNumber(String text) {
        Double number = Doubles.tryParse(text.strip());
        return number == null ? 0 : Math.round(number);
    }

    private static Condition createBase(@Nullable String sqlState, @Nullable Condition handled) {
        if (sqlState == null) {
            return requireNonNull(handled);
        }
        ConditionFilter.Category category = ConditionFilter.Category.ofSqlState(sqlState);
        Condition defaults = (switch (category) {
                    case WARNING -> ProgramError.USER_WARNING;
                    case NOT_FOUND -> ProgramError.USER_NOT_FOUND;
                    case EXCEPTION -> ProgramError.USER_EXCEPTION;
                })
                .createCondition();
        return new Condition(
                category == ConditionFilter.Category.WARNING ? Condition.Level.WARNING : Condition.Level.ERROR,
                defaults.number(),
                sqlState,
                (handled == null ? defaults : handled).message(),
                handled == null ? Map.of() : handled.details(),
                null);
    }
}
