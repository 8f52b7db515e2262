package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import io.blipdb.sql.parser.tree.UserName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER, DROP and RENAME USER. A statement changes all of its accounts or none. */
final class UserStatements {
    private static final int MAX_USER_LENGTH = 32;
    private static final int MAX_HOST_LENGTH = 255;

    private UserStatements() {}

    static void createUsers(AccountStatement.CreateUser statement, DefinitionContext context) {
        if (statement.orReplace()) {
            requireMariaDbSource("CREATE OR REPLACE " + (statement.isRole() ? "ROLE" : "USER"), context);
        }
        if (statement.roleAdmin() != null) {
            requireMariaDbSource("CREATE ROLE ... WITH ADMIN", context);
        }
        checkAdministrator(context);
        editAccounts(
                "CREATE USER",
                statement.ifNotExists() ? ErrorCode.USER_ALREADY_EXISTS : null,
                context,
                (editor, skippedNames) -> {
                    for (UserSpecification user : statement.users()) {
                        AccountName name = context.resolveAccount(user.user());
                        checkAccountKind(editor, context, name, statement.isRole());
                        Account existing = editor.findAccount(name);
                        if (existing != null && !statement.orReplace()) {
                            skippedNames.add(name);
                            continue;
                        }
                        if (existing != null) {
                            context.checkManageable(editor, existing);
                            dropAccount(editor, context, name);
                        }
                        storeNewAccount(editor, context, statement, user);
                    }
                });
    }

    private static void storeNewAccount(
            CatalogEditor editor,
            DefinitionContext context,
            AccountStatement.CreateUser statement,
            UserSpecification user) {
        AccountName name = context.resolveAccount(user.user());
        Account account = LoginSettings.applySettings(
                createAccount(editor, context, name), user, statement.options(), editor, context);
        editor.putAccount(statement.isRole() ? account.toRole() : account);
        addDefaultRoles(editor, context, user, statement.defaultRoles());
        // MariaDB also accepts an administrator that does not exist.
        UserName admin = statement.roleAdmin();
        if (admin != null && editor.findAccount(context.resolveAccount(admin)) != null) {
            RoleStatements.addRole(editor, context, admin, new RoleGrant(name, true, false));
        }
    }

    private static void addDefaultRoles(
            CatalogEditor editor, DefinitionContext context, UserSpecification user, List<UserName> roles) {
        for (UserName role : roles) {
            AccountName roleName = context.resolveAccount(role);
            RoleStatements.addRole(editor, context, user.user(), new RoleGrant(roleName, false, true));
            // A role that the account held already has kept its options.
            Account account = requireNonNull(editor.findAccount(context.resolveAccount(user.user())));
            boolean adminOption = requireNonNull(account.findRole(roleName)).adminOption();
            editor.putAccount(account.withRole(new RoleGrant(roleName, adminOption, true)));
        }
    }

    static void alterUsers(AccountStatement.AlterUser statement, DefinitionContext context) {
        List<UserSpecification> users = statement.isSetPassword()
                ? List.of(bindLoginAccount(statement.users().getFirst(), context))
                : statement.users();
        boolean changesOwnPassword = statement.options().equals(AccountOptions.NONE)
                && statement.defaultRoles().isEmpty()
                && users.stream()
                        .allMatch(user -> user.plugin() == null
                                && user.oldPassword() == AccountStatement.OldPassword.UNCHANGED
                                && context.resolveAccount(user.user())
                                        .equals(context.getAccount().name()));
        if (!changesOwnPassword) {
            checkAdministrator(context);
        }
        editAccounts(
                "ALTER USER",
                statement.ifExists() ? ErrorCode.USER_DOES_NOT_EXIST : null,
                context,
                (editor, skippedNames) -> {
                    for (UserSpecification user : users) {
                        findManagedAccount(editor, context, user.user(), skippedNames)
                                .filter(account -> !(statement.ifExists() && hasOtherKind(account, false, context)))
                                .ifPresent(account -> {
                                    editor.putAccount(LoginSettings.applySettings(
                                            account, user, statement.options(), editor, context));
                                    addDefaultRoles(editor, context, user, statement.defaultRoles());
                                });
                    }
                });
    }

    private static UserSpecification bindLoginAccount(UserSpecification user, DefinitionContext context) {
        AccountName name = context.session().getSessionMetadata().getLoginAccountName();
        return user.user() != null
                ? user
                : new UserSpecification(
                        new UserName(name.user(), name.host()),
                        user.plugin(),
                        user.password(),
                        user.passwordHash(),
                        user.oldPassword());
    }

    static void dropUsers(AccountStatement.DropUser statement, DefinitionContext context) {
        checkAdministrator(context);
        editAccounts(
                "DROP USER",
                statement.ifExists() ? ErrorCode.USER_DOES_NOT_EXIST : null,
                context,
                (editor, skippedNames) -> {
                    for (UserName user : statement.users()) {
                        findManagedAccount(editor, context, user, skippedNames)
                                .filter(account ->
                                        !(statement.ifExists() && hasOtherKind(account, statement.isRole(), context)))
                                .ifPresent(account -> dropAccount(editor, context, account.name()));
                    }
                });
    }

    static void renameUsers(AccountStatement.RenameUser statement, DefinitionContext context) {
        checkAdministrator(context);
        editAccounts("RENAME USER", null, context, (editor, skippedNames) -> {
            for (AccountStatement.UserRename rename : statement.renames()) {
                AccountName newName = checkName(context.resolveAccount(rename.newName()));
                if (editor.findAccount(newName) != null) {
                    skippedNames.add(context.resolveAccount(rename.oldName()));
                    continue;
                }
                findManagedAccount(editor, context, rename.oldName(), skippedNames)
                        .ifPresent(account -> {
                            checkNotDefiner("RENAME USER", account.name(), editor, context);
                            checkNotDefiner("RENAME USER", newName, editor, context);
                            editor.putAccount(account.withIdentity(editor.allocateIdentity(newName)));
                            editor.removeAccount(account.name());
                        });
            }
        });
    }

    private static void dropAccount(CatalogEditor editor, DefinitionContext context, AccountName name) {
        checkNotDefiner("DROP USER", name, editor, context);
        if (context.session().isFromMariaDb()) {
            editor.getAccounts().getAll().stream()
                    .filter(holder -> holder.findRole(name) != null)
                    .forEach(holder -> editor.putAccount(holder.retainDefaultRole(name)));
        }
        editor.removeAccount(name);
    }

    /** MariaDB has separate names for users and roles, so a statement about one kind does not denote the other. */
    private static boolean hasOtherKind(Account account, boolean isRole, DefinitionContext context) {
        return context.session().isFromMariaDb() && account.isRole() != isRole;
    }

    static void checkAccountKind(CatalogEditor editor, DefinitionContext context, AccountName name, boolean isRole) {
        Account account = editor.findAccount(name);
        if (account != null && hasOtherKind(account, isRole, context)) {
            throw SqlException.unsupported("a user and a role with the same name " + name.user());
        }
    }

    static void requireMariaDbSource(String construct, DefinitionContext context) {
        if (!context.session().isFromMariaDb()) {
            throw SqlException.unsupported(construct);
        }
    }

    /** The accounts that {@code body} skips each get {@code noteCode}, or fail the statement if that is null. */
    private static void editAccounts(
            String operation,
            @Nullable ErrorCode noteCode,
            DefinitionContext context,
            BiConsumer<CatalogEditor, List<AccountName>> body) {
        List<AccountName> skippedNames = context.computeEdit(editor -> {
            List<AccountName> names = new ArrayList<>();
            body.accept(editor, names);
            if (!names.isEmpty() && noteCode == null) {
                throw new SqlException(
                        ErrorCode.CANNOT_USER,
                        operation,
                        names.stream().map(AccountName::toString).collect(joining(",")));
            }
            return names;
        });
        skippedNames.forEach(name -> context.addNote(requireNonNull(noteCode), name));
    }

    private static Optional<Account> findManagedAccount(
            CatalogEditor editor, DefinitionContext context, @Nullable UserName user, List<AccountName> skippedNames) {
        AccountName name = context.resolveAccount(user);
        Optional<Account> account = Optional.ofNullable(editor.findAccount(name));
        account.ifPresentOrElse(target -> context.checkManageable(editor, target), () -> skippedNames.add(name));
        return account;
    }

    /** Returns an account without a password or privileges, which the caller stores. */
    static Account createAccount(CatalogEditor editor, DefinitionContext context, AccountName name) {
        checkNotDefiner("CREATE USER", name, editor, context);
        return new Account(editor.allocateIdentity(checkName(name)), Credential.NO_PASSWORD, false);
    }

    static void checkAdministrator(DefinitionContext context) {
        AccessControl.checkPrivilege(context.getAccount(), RequiredPrivilege.ofGlobal(Privilege.CREATE_USER));
    }

    /** Only an account with SUPER may remove the definer of a view or stored program, or give its name to another account. */
    private static void checkNotDefiner(
            String operation, AccountName name, CatalogEditor editor, DefinitionContext context) {
        if (context.getAccount().hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)) {
            return;
        }
        Catalog catalog = editor.getOriginalCatalog();
        String objectKind = catalog.getViews().stream()
                        .anyMatch(view -> view.definer().equals(name))
                ? "view"
                : catalog.getRoutines().stream()
                                .anyMatch(routine -> routine.origin().definer().equals(name))
                        ? "stored routine"
                        : catalog.getTables().stream()
                                        .flatMap(table -> table.getDefinition().triggers().stream())
                                        .anyMatch(trigger ->
                                                trigger.origin().definer().equals(name))
                                ? "trigger"
                                : null;
        if (objectKind != null) {
            throw new SqlException(ErrorCode.CANNOT_USER_REFERENCED_AS_DEFINER, operation, name, objectKind);
        }
    }

    private static AccountName checkName(AccountName name) {
        if (name.user().length() > MAX_USER_LENGTH) {
            throw new SqlException(ErrorCode.WRONG_STRING_LENGTH, name.user(), "user name", MAX_USER_LENGTH);
        }
        if (name.host().length() > MAX_HOST_LENGTH) {
            throw new SqlException(ErrorCode.WRONG_STRING_LENGTH, name.host(), "host name", MAX_HOST_LENGTH);
        }
        if (name.user().isEmpty() || name.toString().contains("\0")) {
            throw SqlException.unsupported("user names that are empty or contain NUL");
        }
        return name;
    }
}
