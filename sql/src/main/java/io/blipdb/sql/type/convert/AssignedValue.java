package io.blipdb.sql.type.convert;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.SqlType;

/** A value on its way into a column, with what the messages about it need. */
record AssignedValue(
        Object value, SqlType source, SqlType target, String columnName, long rowNumber, ConversionContext context) {
    private static final int MAX_QUOTED_LENGTH = 128;

    String getText() {
        return Conversions.toUnquotedText(value, source, context);
    }

    /** Reports a condition whose message names only the column and the row. */
    void reportCondition(ErrorCode code) {
        context.reportInvalidData(code, columnName, rowNumber);
    }

    void reportIncorrectValue(ErrorCode code, String typeName) {
        context.reportInvalidData(
                code, typeName, Ascii.truncate(getText(), MAX_QUOTED_LENGTH, ""), columnName, rowNumber);
    }

    /** Records the loss of insignificant data, which even strict mode allows. */
    void addTruncationNote() {
        context.addNote(
                ErrorCode.WARN_DATA_TRUNCATED, ErrorCode.WARN_DATA_TRUNCATED.formatMessage(columnName, rowNumber));
    }
}
