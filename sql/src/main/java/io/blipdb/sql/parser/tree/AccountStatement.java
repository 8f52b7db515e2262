package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that manages accounts and privileges. */
public sealed interface AccountStatement extends Statement {
    /** {@code user [IDENTIFIED [WITH plugin] [BY 'password' | AS 'passwordHash']]}. */
    record UserSpecification(
            @Nullable UserName user,
            @Nullable String plugin,
            @Nullable String password,
            @Nullable String passwordHash,
            OldPassword oldPassword) {
        public UserSpecification(@Nullable UserName user) {
            this(user, null, null, null, OldPassword.UNCHANGED);
        }

        public boolean isIdentified() {
            return plugin != null || password != null;
        }
    }

    /** RETAIN CURRENT PASSWORD, DISCARD OLD PASSWORD or neither. */
    enum OldPassword {
        UNCHANGED,
        RETAIN,
        DISCARD
    }

    /** REQUIRE SSL or NONE, the limits, the password options, and ACCOUNT LOCK or UNLOCK; null means not written. */
    record AccountOptions(
            @Nullable Boolean requireTls,
            ResourceLimits limits,
            PasswordOptions password,
            @Nullable Boolean locked) {
        public static final AccountOptions NONE =
                new AccountOptions(null, ResourceLimits.NONE, PasswordOptions.NONE, null);
    }

    /** PASSWORD EXPIRE, FAILED_LOGIN_ATTEMPTS and PASSWORD_LOCK_TIME, with -1 for UNBOUNDED; null means not written. */
    record PasswordOptions(
            @Nullable Expiry expiry,
            @Nullable Integer maxFailureCount,
            @Nullable Integer lockDays) {
        public static final PasswordOptions NONE = new PasswordOptions(null, null, null);
    }

    /** A plain PASSWORD EXPIRE {@code isImmediate}. Otherwise {@code lifetimeDays} is null for DEFAULT and 0 for NEVER. */
    record Expiry(boolean isImmediate, @Nullable Integer lifetimeDays) {}

    /** MAX_USER_CONNECTIONS, MAX_STATEMENT_TIME and MAX_CONCURRENT_STATEMENTS; null means not written. */
    record ResourceLimits(
            @Nullable Integer maxConnectionCount,
            @Nullable Long statementTimeoutMillis,
            @Nullable Integer maxStatementCount) {
        public static final ResourceLimits NONE = new ResourceLimits(null, null, null);
    }

    /** CREATE USER or, if {@code isRole}, CREATE ROLE. MariaDB has OR REPLACE, and WITH ADMIN {@code roleAdmin}. */
    record CreateUser(
            List<UserSpecification> users,
            List<UserName> defaultRoles,
            boolean ifNotExists,
            AccountOptions options,
            boolean orReplace,
            boolean isRole,
            @Nullable UserName roleAdmin)
            implements AccountStatement {}

    /**
     * ALTER USER or SET PASSWORD. It grants {@code defaultRoles} like CREATE USER, from which pt-show-grants derives it.
     *
     * @param isSetPassword whether CURRENT_USER is the account that has logged in, even within a definer's program
     */
    record AlterUser(
            List<UserSpecification> users,
            List<UserName> defaultRoles,
            boolean ifExists,
            AccountOptions options,
            boolean isSetPassword)
            implements AccountStatement {}

    record DropUser(List<UserName> users, boolean ifExists, boolean isRole) implements AccountStatement {}

    record UserRename(UserName oldName, UserName newName) {}

    record RenameUser(List<UserRename> renames) implements AccountStatement {}

    /** {@code *.*} if {@code global}. Otherwise a null database is the default one, and a null table is {@code *}. With {@code routineKind}, {@code table} names a routine. */
    record PrivilegeLevel(
            boolean global,
            @Nullable String database,
            @Nullable String table,
            @Nullable ProgramKind routineKind) {
        public PrivilegeLevel(boolean global, @Nullable String database, @Nullable String table) {
            this(global, database, table, null);
        }
    }

    /** Each privilege is unvalidated upper-case words such as CREATE VIEW or GRANT OPTION; ALL PRIVILEGES is ALL, and SELECT on columns is USAGE. As in MariaDB, it may also set the passwords and options of its accounts. */
    record Grant(
            List<String> privileges,
            List<String> selectColumns,
            PrivilegeLevel level,
            List<UserSpecification> users,
            AccountOptions options,
            boolean withGrantOption)
            implements AccountStatement {}

    /** A null {@code level} is {@code REVOKE ALL, GRANT OPTION}, which applies to every level. */
    record Revoke(
            List<String> privileges,
            List<String> selectColumns,
            @Nullable PrivilegeLevel level,
            List<UserName> users) implements AccountStatement {}

    record GrantRoles(List<UserName> roles, List<UserName> users, boolean adminOption) implements AccountStatement {}

    /** {@code adminOptionOnly} is MariaDB's REVOKE ADMIN OPTION FOR. */
    record RevokeRoles(List<UserName> roles, List<UserName> users, boolean adminOptionOnly)
            implements AccountStatement {}

    record SetDefaultRoles(RoleSelection roles, List<UserName> users) implements AccountStatement {}
}
