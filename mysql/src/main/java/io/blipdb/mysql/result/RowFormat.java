package io.blipdb.mysql.result;

/** The two encodings of a row. */
public enum RowFormat {
    /** Answers COM_QUERY. */
    TEXT,
    /** Answers COM_STMT_EXECUTE. */
    BINARY
}
