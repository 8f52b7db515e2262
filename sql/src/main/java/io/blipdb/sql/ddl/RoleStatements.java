package io.blipdb.sql.ddl;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.RoleSelection;
import io.blipdb.sql.parser.tree.UserName;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GRANT and REVOKE of roles, and SET DEFAULT ROLE. */
public final class RoleStatements {
    private RoleStatements() {}

    /** Returns the test for the roles of {@code account} that {@code selection} denotes, or throws error 3530. */
    public static List<AccountName> resolveSelection(RoleSelection selection, Account account) {
        List<AccountName> names = selection.names().stream()
                .map(name -> new AccountName(name.user(), name.host()))
                .toList();
        for (AccountName name : names) {
            if (!selection.complement() && account.findRole(name) == null) {
                throw new SqlException(
                        ErrorCode.ROLE_NOT_GRANTED,
                        SqlQuoting.quoteAccount(name),
                        SqlQuoting.quoteAccount(account.name()));
            }
        }
        return account.roles().stream()
                .map(RoleGrant::role)
                .filter(role -> names.contains(role) != selection.complement())
                .toList();
    }

    static void grantRoles(AccountStatement.GrantRoles statement, DefinitionContext context) {
        context.executeEdit(editor -> {
            for (UserName user : statement.users()) {
                for (UserName role : statement.roles()) {
                    addRole(
                            editor,
                            context,
                            user,
                            new RoleGrant(context.resolveAccount(role), statement.adminOption(), false));
                }
            }
        });
    }

    /** Grants a role. An account that already holds it keeps its options. */
    static void addRole(CatalogEditor editor, DefinitionContext context, @Nullable UserName user, RoleGrant grant) {
        Account role = authorizeRole(editor, context, grant.role());
        Account account = authorizeGrantee(editor, context, user);
        if (role.name().equals(account.name())
                || editor.getAccounts().findReachableRoles(role).containsKey(account.name())) {
            throw new SqlException(ErrorCode.ROLE_GRANTED_TO_ITSELF, account.name(), role.name());
        }
        RoleGrant held = Objects.requireNonNullElse(account.findRole(role.name()), grant);
        boolean restoresDefault = role.name().equals(account.revokedDefaultRole());
        editor.putAccount((restoresDefault ? account.withRevokedDefaultRole(null) : account)
                .withRole(new RoleGrant(
                        role.name(),
                        held.adminOption() || grant.adminOption(),
                        held.activeByDefault() || restoresDefault)));
    }

    static void revokeRoles(AccountStatement.RevokeRoles statement, DefinitionContext context) {
        if (statement.adminOptionOnly()) {
            UserStatements.requireMariaDbSource("REVOKE ADMIN OPTION", context);
        }
        context.executeEdit(editor -> {
            for (UserName role : statement.roles()) {
                AccountName roleName = authorizeRole(editor, context, context.resolveAccount(role))
                        .name();
                for (UserName user : statement.users()) {
                    Account account = authorizeGrantee(editor, context, user);
                    RoleGrant held = account.findRole(roleName);
                    if (held != null && statement.adminOptionOnly()) {
                        editor.putAccount(account.withRole(new RoleGrant(roleName, false, held.activeByDefault())));
                    } else {
                        editor.putAccount(
                                (context.session().isFromMariaDb() ? account.retainDefaultRole(roleName) : account)
                                        .withoutRole(roleName));
                    }
                }
            }
        });
    }

    static void setDefaultRoles(AccountStatement.SetDefaultRoles statement, DefinitionContext context) {
        context.executeEdit(editor -> {
            for (UserName user : statement.users()) {
                AccountName name = context.resolveAccount(user);
                if (!name.equals(context.getAccount().name())) {
                    AccessControl.checkPrivilege(
                            context.getAccount(), RequiredPrivilege.ofGlobal(Privilege.CREATE_USER));
                    context.checkManageable(editor, getAccount(editor, name));
                }
                Account account = getAccount(editor, name).withRevokedDefaultRole(null);
                List<AccountName> selectedRoles = resolveSelection(statement.roles(), account);
                editor.putAccount(account.withGrants(
                        account.grants(),
                        account.roles().stream()
                                .map(grant -> new RoleGrant(
                                        grant.role(), grant.adminOption(), selectedRoles.contains(grant.role())))
                                .toList()));
            }
        });
    }

    /** Granting or revoking a role needs its ADMIN OPTION, directly or through an active role, or SUPER. */
    private static Account authorizeRole(CatalogEditor editor, DefinitionContext context, AccountName role) {
        boolean hasAdminOption = Stream.concat(
                        Stream.of(getAccount(editor, context.getAccount().name())),
                        editor.getAccounts().findReachableRoles(context.getAccount()).values().stream())
                .flatMap(holder -> holder.roles().stream())
                .anyMatch(held -> held.role().equals(role) && held.adminOption());
        if (!hasAdminOption) {
            AccessControl.checkPrivilege(context.getAccount(), RequiredPrivilege.ofGlobal(Privilege.SUPER));
        }
        return getAccount(editor, role);
    }

    private static Account authorizeGrantee(CatalogEditor editor, DefinitionContext context, @Nullable UserName user) {
        Account account = getAccount(editor, context.resolveAccount(user));
        context.checkManageable(editor, account);
        return account;
    }

    private static Account getAccount(CatalogEditor editor, AccountName name) {
        Account account = editor.findAccount(name);
        if (account == null) {
            throw new SqlException(ErrorCode.UNKNOWN_AUTHID, SqlQuoting.quoteAccount(name));
        }
        return account;
    }
}
