package io.blipdb.sql.error;

/**
 * The combinations of operands for which MySQL's result depends on its plan or on an accident of its conversions. Each is
 * error 1235, with a form that works. Most are refused only for the affected values, so stored definitions still bind.
 */
public enum RefusedOperands {
    CONDITIONAL_WITH_INVALID_PARAMETER(
            "a parameter of a conditional that is no value of the type of the other results",
            "CAST(? AS CHAR), or CAST it to that type"),
    CONDITIONAL_WITH_JSON_PARAMETER(
            "selecting a conditional whose parameter is JSON text that is not normalized",
            "CAST(? AS JSON) or CAST(? AS CHAR)"),
    CONVERTED_TEMPORAL_PARAMETER(
            "a date or time conditional as a number if its parameter has other fields, or a time conditional as a date",
            "CAST(? AS DATETIME), CAST(? AS DATE) or CAST(? AS TIME)"),
    COALESCED_PARAMETER_AS_TEXT(
            "COALESCE or IFNULL of a parameter and a BIT or DOUBLE(M, D) as text",
            "CAST(? AS UNSIGNED) or CAST(? AS DOUBLE)"),
    MALFORMED_PARAMETER_AS_TEXT("text that is computed from a parameter with invalid bytes", "CAST(? AS BINARY)"),
    TIME_ADDED_TO_DATE_PARAMETER(
            "ADDTIME or SUBTIME of a parameter with a date", "CAST(? AS DATETIME) or CAST(? AS TIME)"),
    DATE_AS_TIME_AMOUNT(
            "this value with a date as the second argument of ADDTIME, SUBTIME or TIMESTAMP", "CAST(value AS TIME)"),
    NON_ASCII_BYTE(
            "a byte above 127 as ascii text", "CAST(value AS BINARY) or CAST(value AS CHAR CHARACTER SET latin1)"),
    GROUPED_DISPLAY_FORMAT(
            "a grouped MIN or MAX of a BIT or ZEROFILL value in a TEXT or BLOB",
            "CAST(MAX(value) AS UNSIGNED) or MAX(CAST(value AS CHAR))"),
    FLOAT_IN_TEXT_UNION(
            "a computed FLOAT or DOUBLE(M, D) whose digits exceed the text column of its UNION", "CAST(value AS CHAR)"),
    QUOTIENT_IN_TEXT_UNION(
            "a quotient in a UNION with text that is grouped under DISTINCT, or whose digits exceed the text column",
            "CAST(value AS CHAR)"),
    MEMBERSHIP_IN_MIXED_UNION(
            "IN over a UNION of text and another type that depends on the order of rows",
            "CAST(value AS CHAR) in each operand"),
    UNSET_VARIABLE_AS_TEXT(
            "reading a new user variable as text before the statement's assignment of invalid bytes to it",
            "SET @name = NULL first"),
    ARGUMENT_BEYOND_32_BITS(
            "a base of CONV or a digit count of FORMAT beyond 32 bits", "a value from -2147483648 to 2147483647"),
    CALENDAR_OF_YEAR_ZERO("calendar arithmetic in the year 0", "a date from 0001-01-01"),
    OVERLONG_DECIMAL_LITERAL("a DECIMAL literal with over 81 integer digits", "an exponent, as in 1e84");

    private final String construct;
    private final String alternative;

    RefusedOperands(String construct, String alternative) {
        this.construct = construct;
        this.alternative = alternative;
    }

    public SqlException createError() {
        return SqlException.unsupported(construct + "; use " + alternative);
    }
}
