package io.blipdb.sql.account;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * When an account's password expires, and when failed logins block the account.
 *
 * @param expired whether PASSWORD EXPIRE has expired the password regardless of its age
 * @param lifetimeDays 0 for no limit, or null for {@code default_password_lifetime}
 * @param changeEpochSecond when the password was set; null if that is unknown, in which case it does not age
 * @param maxFailureCount FAILED_LOGIN_ATTEMPTS
 * @param lockDays PASSWORD_LOCK_TIME, or {@link #UNBOUNDED}
 */
public record PasswordPolicy(
        boolean expired,
        @Nullable Integer lifetimeDays,
        @Nullable Long changeEpochSecond,
        int maxFailureCount,
        int lockDays) {
    public static final int UNBOUNDED = -1;

    static PasswordPolicy createDefault(boolean isExpired) {
        return new PasswordPolicy(isExpired, null, null, 0, 0);
    }

    public boolean isExpiredAt(Instant now, int defaultLifetimeDays) {
        int days = requireNonNullElse(lifetimeDays, defaultLifetimeDays);
        return expired
                || (days > 0
                        && changeEpochSecond != null
                        && now.isAfter(Instant.ofEpochSecond(changeEpochSecond).plus(Duration.ofDays(days))));
    }

    /** As in MySQL, a value of 0 for either option turns the count off. */
    public boolean countsFailures() {
        return maxFailureCount != 0 && lockDays != 0;
    }
}
