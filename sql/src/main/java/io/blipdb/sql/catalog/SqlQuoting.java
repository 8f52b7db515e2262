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
        String escaped = text.replace("\\", "\\\\")
                .replace("'", "''")
                .replace("\0", "\\0")
                .replace("\n", "\\n")
                .replace("\r", "\\r");
        return "'" + escaped + "'";
    }
}
