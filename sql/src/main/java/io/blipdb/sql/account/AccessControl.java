package io.blipdb.sql.account;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks privileges, and reports a missing one with the error that MySQL uses for its scope. */
public final class AccessControl {
    private AccessControl() {}

    public static void checkPrivileges(Account account, List<RequiredPrivilege> requiredPrivileges) {
        for (int index = 0; index < requiredPrivileges.size(); index++) {
            checkPrivilege(account, requiredPrivileges.get(index));
        }
    }

    public static void checkPrivilege(Account account, RequiredPrivilege required) {
        PrivilegeScope scope = required.scope();
        if (account.hasPrivilege(required)) {
            return;
        }
        AccountName name = account.name();
        String privilegeName = required.commandName();
        if (required.columns() != null && !account.listColumnScopes(scope).isEmpty()) {
            for (String column : required.columns()) {
                if (!account.hasPrivilege(required.privilege(), scope.withColumn(column))) {
                    throw new SqlException(
                            ErrorCode.COLUMNACCESS_DENIED_ERROR,
                            privilegeName,
                            name.user(),
                            name.host(),
                            column,
                            scope.table());
                }
            }
            return;
        }
        throw switch (scope.getLevel()) {
            case GLOBAL -> new SqlException(ErrorCode.SPECIFIC_ACCESS_DENIED_ERROR, privilegeName);
            case DATABASE -> createDatabaseAccessError(account, scope.database());
            case ROUTINE ->
                new SqlException(
                        ErrorCode.PROCACCESS_DENIED_ERROR,
                        Ascii.toLowerCase(privilegeName),
                        name.user(),
                        name.host(),
                        scope.database() + "." + scope.table());
            case TABLE ->
                new SqlException(
                        ErrorCode.TABLEACCESS_DENIED_ERROR, privilegeName, name.user(), name.host(), scope.table());
        };
    }

    /** Reports {@code privilege} as missing unless {@code account} has some privilege on the table or a column of it. */
    public static void checkAnyPrivilege(Account account, Privilege privilege, String database, String table) {
        if (!account.canAccessTable(database, table)
                && account.listColumnScopes(new PrivilegeScope(database, table)).isEmpty()) {
            checkPrivilege(account, RequiredPrivilege.ofTable(privilege, database, table));
        }
    }

    /** Checks that {@code grantor} may grant or revoke {@code privileges} on {@code scope}. */
    public static void checkGrantable(Account grantor, Set<Privilege> privileges, PrivilegeScope scope) {
        for (Privilege privilege : Sets.union(privileges, Set.of(Privilege.GRANT_OPTION))) {
            checkPrivilege(grantor, new RequiredPrivilege(privilege, scope));
            if (grantor.grants().stream()
                    .noneMatch(grant -> grant.privileges().contains(privilege)
                            && grant.scope().containsPattern(scope))) {
                throw createDatabaseAccessError(grantor, scope.database());
            }
        }
    }

    /** Only an account with SUPER may change one that has it; otherwise CREATE USER would imply every privilege. */
    public static void checkManageable(Account manager, Account account) {
        if (account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)) {
            checkPrivilege(manager, RequiredPrivilege.ofGlobal(Privilege.SUPER));
        }
    }

    /** Returns error 1044. */
    public static SqlException createDatabaseAccessError(Account account, @Nullable String database) {
        return new SqlException(
                ErrorCode.DBACCESS_DENIED_ERROR,
                account.name().user(),
                account.name().host(),
                database);
    }
}
