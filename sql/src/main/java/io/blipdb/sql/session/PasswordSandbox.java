package io.blipdb.sql.session;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement.AlterUser;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import io.blipdb.sql.parser.tree.UserName;
import io.blipdb.sql.session.plan.Plan;

/** MySQL's sandbox mode. A session that logged in with an expired password can only alter accounts, until it has set its own. */
final class PasswordSandbox {
    private PasswordSandbox() {}

    static void checkPlan(Session session, Plan plan) {
        if (session.isPasswordExpired() && !(plan.syntax() instanceof AlterUser)) {
            throw new SqlException(ErrorCode.MUST_CHANGE_PASSWORD);
        }
    }

    /** Returns what the client is told of a planning {@code error}, which could reveal tables. */
    static SqlException hidePlanningError(Session session, SqlException error) {
        return session.isPasswordExpired() && error.getCode() != ErrorCode.PARSE_ERROR
                ? new SqlException(ErrorCode.MUST_CHANGE_PASSWORD)
                : error;
    }

    /** Follows the successful execution of {@code plan}. */
    static void finishStatement(Session session, Plan plan) {
        AccountName name = session.getAccountIdentity().name();
        if (session.isPasswordExpired()
                && plan.syntax() instanceof AlterUser statement
                && statement.users().stream().anyMatch(user -> setsPasswordOf(name, user))) {
            session.setPasswordExpired(false);
        }
    }

    private static boolean setsPasswordOf(AccountName name, UserSpecification specification) {
        UserName user = specification.user();
        return specification.isIdentified() && (user == null || name.equals(new AccountName(user.user(), user.host())));
    }
}
