package io.blipdb.sql.catalog;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A privilege on an object of the query of {@code view}. Its definer needs it, or with invoker security its user. */
public record ViewPrivilege(View view, RequiredPrivilege required) {
    /** Returns what the last definer view of {@code views}, or else the first view, requires. The outermost is first. */
    public static ViewPrivilege of(List<View> views, RequiredPrivilege required) {
        return new ViewPrivilege(
                views.reversed().stream()
                        .filter(view -> !view.invokerSecurity())
                        .findFirst()
                        .orElse(views.getFirst()),
                required);
    }

    /** Throws error 1356 if the privilege is missing. With a null {@code invoker}, only a definer is checked. */
    public void check(Accounts accounts, @Nullable Account invoker) {
        if (invoker != null && !view.invokerSecurity() && accounts.findAccount(view.definer()) == null) {
            // As in MySQL, only an administrator learns the definer's name.
            throw invoker.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)
                    ? new SqlException(
                            ErrorCode.NO_SUCH_USER,
                            view.definer().user(),
                            view.definer().host())
                    : new SqlException(
                            ErrorCode.ACCESS_DENIED_ERROR,
                            invoker.name().user(),
                            invoker.name().host(),
                            "YES");
        }
        boolean isHeld =
                view.invokerSecurity() ? invoker == null || invoker.hasPrivilege(required) : isHeldByDefiner(accounts);
        if (!isHeld) {
            throw new SqlException(
                    ErrorCode.VIEW_INVALID, view.name().database(), view.name().name());
        }
    }

    private boolean isHeldByDefiner(Accounts accounts) {
        Account definer = accounts.findAccount(view.definer());
        return definer != null
                && accounts.activateRoles(definer, RoleGrant::activeByDefault).hasPrivilege(required);
    }
}
