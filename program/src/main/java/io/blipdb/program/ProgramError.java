package io.blipdb.program;

import com.google.common.base.Strings;

/** The errors of the language. Numbers, SQL states and message layouts follow MySQL, because clients match on them. */
public enum ProgramError {
    WRONG_ITEM_VALUE(1231, "42000", "Variable '%s' can't be set to the value of '%s'"),
    UNDEFINED_LABEL(1308, "42000", "%s with no matching label: %s"),
    DUPLICATE_LABEL(1309, "42000", "Redefining label %s"),
    UNMATCHED_END_LABEL(1310, "42000", "End-label %s without match"),
    MISPLACED_RETURN(1313, "42000", "RETURN is only allowed in a FUNCTION"),
    UNDEFINED_CONDITION(1319, "42000", "Undefined CONDITION: %s"),
    UNDEFINED_CURSOR(1324, "42000", "Undefined CURSOR: %s"),
    CURSOR_ALREADY_OPEN(1325, "24000", "Cursor is already open"),
    CURSOR_NOT_OPEN(1326, "24000", "Cursor is not open"),
    WRONG_FETCH_COUNT(1328, "HY000", "Incorrect number of FETCH variables"),
    NO_DATA(1329, "02000", "No data - zero rows fetched, selected, or processed"),
    DUPLICATE_PARAMETER(1330, "42000", "Duplicate parameter: %s"),
    DUPLICATE_VARIABLE(1331, "42000", "Duplicate variable: %s"),
    DUPLICATE_CONDITION(1332, "42000", "Duplicate condition: %s"),
    DUPLICATE_CURSOR(1333, "42000", "Duplicate cursor: %s"),
    LATE_VARIABLE(1337, "42000", "Variable or condition declaration after cursor or handler declaration"),
    LATE_CURSOR(1338, "42000", "Cursor declaration after handler declaration"),
    CASE_NOT_FOUND(1339, "20000", "Case not found for CASE statement"),
    BAD_SQL_STATE(1407, "42000", "Bad SQLSTATE: '%s'"),
    DUPLICATE_HANDLER(1413, "42000", "Duplicate handler declared in the same block"),
    WRONG_CONDITION_NUMBER(1525, "HY000", "Incorrect CONDITION value: '%s'"),
    DUPLICATE_SIGNAL_ITEM(1641, "42000", "Duplicate condition information item '%s'"),
    USER_WARNING(1642, "01000", "Unhandled user-defined warning condition"),
    USER_NOT_FOUND(1643, "02000", "Unhandled user-defined not found condition"),
    USER_EXCEPTION(1644, "HY000", "Unhandled user-defined exception condition"),
    RESIGNAL_WITHOUT_HANDLER(1645, "0K000", "RESIGNAL when handler not active"),
    SIGNAL_WITHOUT_SQL_STATE(1646, "HY000", "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE"),
    ITEM_TOO_LONG(1648, "HY000", "Data too long for condition item '%s'"),
    INVALID_CONDITION_INDEX(1758, "35000", "Invalid condition number"),
    STACKED_WITHOUT_HANDLER(3004, "0Z002", "GET STACKED DIAGNOSTICS when handler not active");

    private final int number;
    private final String sqlState;
    private final String messageTemplate;

    ProgramError(int number, String sqlState, String messageTemplate) {
        this.number = number;
        this.sqlState = sqlState;
        this.messageTemplate = messageTemplate;
    }

    public Condition createCondition(Object... arguments) {
        return new Condition(
                Condition.Level.ERROR, number, sqlState, Strings.lenientFormat(messageTemplate, arguments), null);
    }
}
