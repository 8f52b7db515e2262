package io.blipdb.sql.account;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The consecutive failed logins of one account on all nodes, of which the latest was at {@code lastEpochSecond}. */
public record LoginFailures(int count, long lastEpochSecond) {
    public static final LoginFailures NONE = new LoginFailures(0, 0);

    private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();

    /** Returns the state after a login. One of a blocked account changes nothing, so it does not prolong the block. */
    public LoginFailures addLogin(boolean hasValidPassword, PasswordPolicy policy, Instant now) {
        if (isBlockedAt(policy, now)) {
            return this;
        }
        return hasValidPassword
                ? NONE
                : new LoginFailures(count >= policy.maxFailureCount() ? 1 : count + 1, now.getEpochSecond());
    }

    /** Returns error 3955 if the account is blocked. */
    public @Nullable SqlException findBlockError(PasswordPolicy policy, Instant now, String user, String clientHost) {
        if (!isBlockedAt(policy, now)) {
            return null;
        }
        boolean isUnbounded = policy.lockDays() == PasswordPolicy.UNBOUNDED;
        return new SqlException(
                ErrorCode.ACCOUNT_BLOCKED_BY_PASSWORD_LOCK,
                user,
                clientHost,
                isUnbounded ? "unlimited" : policy.lockDays(),
                isUnbounded ? "unlimited" : computeRemainingDays(policy, now),
                policy.maxFailureCount());
    }

    private boolean isBlockedAt(PasswordPolicy policy, Instant now) {
        return count >= policy.maxFailureCount()
                && (policy.lockDays() == PasswordPolicy.UNBOUNDED || computeRemainingDays(policy, now) > 0);
    }

    private long computeRemainingDays(PasswordPolicy policy, Instant now) {
        return policy.lockDays() - Math.max(0, now.getEpochSecond() - lastEpochSecond) / SECONDS_PER_DAY;
    }
}
