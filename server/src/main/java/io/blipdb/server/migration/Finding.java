package io.blipdb.server.migration;

import java.sql.SQLException;

/** One result of the check, about the object or setting {@code subject}. */
public record Finding(Severity severity, String subject, String message) {
    /** What a finding means for the migration. */
    public enum Severity {
        /** BlipDB refuses it. */
        FAILS,
        /** The source did not show it. */
        UNCHECKED,
        /** It loads, but has another value or behaviour. */
        DIFFERS
    }

    static Finding ofError(Severity severity, String subject, SQLException error) {
        return new Finding(severity, subject, formatError(error));
    }

    /** Omits the connection id that the driver adds, and any password hash that a syntax error quotes. */
    static String formatError(SQLException error) {
        return "error " + error.getErrorCode() + ": "
                + String.valueOf(error.getMessage())
                        .replaceFirst("^\\(conn=\\d+\\) ", "")
                        .replaceFirst("(?s)(\\*\\p{XDigit}{8}|\\$A\\$|\\b(?:AS|USING) ').*", "...");
    }
}
