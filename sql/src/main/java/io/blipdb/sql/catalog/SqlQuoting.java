package io.blipdb.sql.catalog;

import static java.util.stream.Collectors.joining;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.parser.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Quotes identifiers and strings for generated SQL text. */
public final class SqlQuoting {
    private SqlQuoting() {}

    public static String quoteIdentifier(String identifier) {
        return SqlText.quoteIdentifier(identifier);
    }

    /** Returns a parenthesized list. */
    public static String quoteIdentifiers(List<String> identifiers) {
        return identifiers.stream().map(SqlQuoting::quoteIdentifier).collect(joining(", ", "(", ")"));
    }

    /** Omits the database if it is {@code defaultDatabase}. */
    public static String quoteName(QualifiedName name, @Nullable String defaultDatabase) {
        String qualifier = name.database().equals(defaultDatabase) ? "" : quoteIdentifier(name.database()) + ".";
        return qualifier + quoteIdentifier(name.name());
    }

    public static String quoteAccount(AccountName name) {
        return quoteIdentifier(name.user()) + "@" + quoteIdentifier(name.host());
    }

    public static String quoteRoles(List<RoleGrant> roles) {
        return roles.stream().map(grant -> quoteAccount(grant.role())).collect(joining(","));
    }

    public static String quoteString(String text) {
        return escapeControlCharacters("'" + text.replace("\\", "\\\\").replace("'", "''") + "'");
    }

    /**
     * Escapes NUL, LF and CR in the string literals of {@code sql}, because the mysql client rejects or changes them.
     *
     * @param sql generated text, which escapes a quote by doubling it
     */
    public static String escapeControlCharacters(String sql) {
        var result = new StringBuilder(sql.length());
        boolean isInString = false;
        boolean isInIdentifier = false;
        for (int index = 0; index < sql.length(); index++) {
            char character = sql.charAt(index);
            isInString ^= character == '\'' && !isInIdentifier;
            isInIdentifier ^= character == '`' && !isInString;
            int escapeIndex = isInString ? "\0\n\r".indexOf(character) : -1;
            if (escapeIndex < 0) {
                result.append(character);
            } else {
                result.append('\\').append("0nr".charAt(escapeIndex));
            }
        }
        return result.toString();
    }
}
