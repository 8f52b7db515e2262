package io.blipdb.sql.account;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks privileges, and reports a missing one with the error that MySQL uses for its scope. */
public final class AccessControl {
    private AccessControl() {}

    public static void checkPrivileges(Account account, List<RequiredPrivilege> requiredPrivileges) {
        for (RequiredPrivilege required : requiredPrivileges) {
            checkPrivilege(account, required);
        }
    }

    public static void checkPrivilege(Account account, RequiredPrivilege required) {
        PrivilegeScope scope = required.scope();
        if (account.hasPrivilege(required.privilege(), scope)) {
            return;
        }
        AccountName name = account.name();
        String privilegeName = required.privilege().getSqlName();
        throw switch (scope.getLevel()) {
            case GLOBAL -> new SqlException(ErrorCode.SPECIFIC_ACCESS_DENIED_ERROR, privilegeName);
            case DATABASE -> createDatabaseAccessError(account, scope.database());
            case TABLE ->
                new SqlException(
                        ErrorCode.TABLEACCESS_DENIED_ERROR, privilegeName, name.user(), name.host(), scope.table());
        };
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
