package io.blipdb.sql.metadata;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.PasswordPolicy;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.account.StatementLimits;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.executor.SessionMetadata;
import java.math.BigDecimal;
import java.util.List;

/** The text of SHOW CREATE USER, with MySQL's clauses in MySQL's order. */
final class CreateUserText {
    private CreateUserText() {}

    static String formatStatement(Account account, SessionMetadata session) {
        PasswordPolicy policy = account.getPasswordPolicy();
        List<RoleGrant> defaultRoles =
                account.roles().stream().filter(RoleGrant::activeByDefault).toList();
        return "CREATE USER " + SqlQuoting.quoteAccount(account.name())
                + " IDENTIFIED WITH '" + account.credential().plugin().getPluginName() + "'"
                + formatHash(account, session)
                + (defaultRoles.isEmpty() ? "" : " DEFAULT ROLE " + SqlQuoting.quoteRoles(defaultRoles))
                + (account.tlsRequired() ? " REQUIRE SSL" : " REQUIRE NONE")
                + formatLimits(account)
                + " PASSWORD EXPIRE" + formatLifetime(policy)
                + (account.locked() ? " ACCOUNT LOCK" : " ACCOUNT UNLOCK")
                + " PASSWORD HISTORY DEFAULT PASSWORD REUSE INTERVAL DEFAULT PASSWORD REQUIRE CURRENT DEFAULT"
                + formatOption("FAILED_LOGIN_ATTEMPTS", policy.maxFailureCount())
                + (policy.lockDays() == PasswordPolicy.UNBOUNDED
                        ? " PASSWORD_LOCK_TIME UNBOUNDED"
                        : formatOption("PASSWORD_LOCK_TIME", policy.lockDays()));
    }

    private static String formatHash(Account account, SessionMetadata session) {
        if (!account.credential().hasPassword()) {
            return "";
        }
        return session.getAccount().hasPrivilege(AccountRows.READ_ACCOUNTS)
                ? " AS '" + session.formatPasswordHash(account.credential()) + "'"
                : " AS <secret>";
    }

    private static String formatLimits(Account account) {
        StatementLimits limits = requireNonNullElse(account.statementLimits(), StatementLimits.NONE);
        String text = formatOption("MAX_USER_CONNECTIONS", account.maxConnectionCount())
                + (limits.timeoutMillis() == 0
                        ? ""
                        : " MAX_STATEMENT_TIME "
                                + BigDecimal.valueOf(limits.timeoutMillis(), 3).toPlainString())
                + formatOption("MAX_CONCURRENT_STATEMENTS", limits.maxConcurrentCount());
        return text.isEmpty() ? "" : " WITH" + text;
    }

    private static String formatLifetime(PasswordPolicy policy) {
        Integer days = policy.lifetimeDays();
        if (policy.expired()) {
            return "";
        }
        return days == null ? " DEFAULT" : days == 0 ? " NEVER" : " INTERVAL " + days + " DAY";
    }

    private static String formatOption(String name, int value) {
        return value == 0 ? "" : " " + name + " " + value;
    }
}
