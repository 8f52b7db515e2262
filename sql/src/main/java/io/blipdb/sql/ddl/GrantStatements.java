package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.UserName;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** GRANT and REVOKE. An account can pass on or take away only privileges that it holds, and only with GRANT OPTION. */
final class GrantStatements {
    /** MariaDB has split REPLICATION CLIENT into these. */
    private static final ImmutableSet<String> MONITOR_PRIVILEGE_NAMES =
            ImmutableSet.of("BINLOG MONITOR", "SLAVE MONITOR", "REPLICA MONITOR");

    /** MariaDB's DELETE HISTORY applies only to system-versioned tables, which cannot exist here. */
    private static final ImmutableSet<String> EMPTY_PRIVILEGE_NAMES = ImmutableSet.of("USAGE", "DELETE HISTORY");

    private GrantStatements() {}

    static void grantPrivileges(AccountStatement.Grant statement, DefinitionContext context) {
        PrivilegeScope scope = resolveScope(statement.level(), context);
        Set<Privilege> privileges = parsePrivileges(statement.privileges(), scope.getLevel());
        if (statement.withGrantOption()) {
            privileges.add(Privilege.GRANT_OPTION);
        }
        checkGrantable(context, privileges, statement.selectColumns(), scope);
        context.executeEdit(editor -> {
            ProgramKind routineKind = statement.level().routineKind();
            if (routineKind != null) {
                var name = new QualifiedName(
                        requireNonNull(scope.database()),
                        requireNonNull(statement.level().table()));
                if (editor.getOriginalCatalog().findRoutine(routineKind, name) == null) {
                    throw new SqlException(ErrorCode.SP_DOES_NOT_EXIST, routineKind, name.name());
                }
            } else if (scope.database() != null
                    && scope.table() != null
                    && !privileges.contains(Privilege.CREATE)
                    && !editor.containsName(new QualifiedName(scope.database(), scope.table()))) {
                throw new SqlException(ErrorCode.NO_SUCH_TABLE, scope.database(), scope.table());
            }
            for (AccountStatement.UserSpecification user : statement.users()) {
                Account account = prepareGrantee(editor, context, user, statement.options());
                for (String column : statement.selectColumns()) {
                    account = account.withPrivileges(resolveColumn(editor, scope, column), Set.of(Privilege.SELECT));
                }
                editor.putAccount(
                        account.withPrivileges(scope, Sets.union(account.getGrantedPrivileges(scope), privileges)));
            }
        });
    }

    static void revokePrivileges(AccountStatement.Revoke statement, DefinitionContext context) {
        if (statement.level() == null) {
            revokeAllPrivileges(statement.users(), context);
            return;
        }
        PrivilegeScope scope = resolveScope(statement.level(), context);
        Set<Privilege> privileges = parsePrivileges(statement.privileges(), scope.getLevel());
        boolean revokesAll = statement.privileges().contains("ALL");
        // MariaDB ignores privileges that a grant lacks, and its REVOKE ALL ON *.* affects only the global level.
        boolean isFromMariaDb = context.session().isFromMariaDb();
        checkGrantable(context, privileges, statement.selectColumns(), scope);
        context.executeEdit(editor -> {
            for (UserName user : statement.users()) {
                Account account = getGrantee(editor, context, user, ErrorCode.NONEXISTING_GRANT);
                Set<Privilege> granted = account.getGrantedPrivileges(scope);
                List<PrivilegeScope> columnScopes = account.listColumnScopes(scope);
                Set<Privilege> held = columnScopes.isEmpty() ? granted : Sets.union(granted, Set.of(Privilege.SELECT));
                // As in MySQL, revoking SELECT on a table also revokes it on the columns.
                for (PrivilegeScope columnScope : columnScopes) {
                    if (privileges.contains(Privilege.SELECT)
                            || statement.selectColumns().stream()
                                    .anyMatch(column -> column.equalsIgnoreCase(columnScope.column()))) {
                        account = account.withPrivileges(columnScope, Set.of());
                    }
                }
                boolean hasColumns = statement.selectColumns().stream()
                        .allMatch(column -> columnScopes.stream()
                                .map(PrivilegeScope::column)
                                .anyMatch(column::equalsIgnoreCase));
                if (scope.database() != null
                        && (held.isEmpty()
                                || !hasColumns
                                || !(revokesAll || isFromMariaDb || held.containsAll(privileges)))) {
                    throw scope.table() == null
                            ? new SqlException(ErrorCode.NONEXISTING_GRANT, user.user(), user.host())
                            : new SqlException(
                                    scope.routineKind() == null
                                            ? ErrorCode.NONEXISTING_TABLE_GRANT
                                            : ErrorCode.NONEXISTING_PROC_GRANT,
                                    user.user(),
                                    user.host(),
                                    scope.table());
                }
                editor.putAccount(
                        revokesAll && scope.database() == null && !isFromMariaDb
                                ? account.withGrants(List.of(), account.roles())
                                : account.withPrivileges(scope, Sets.difference(granted, privileges)));
            }
        });
    }

    private static void checkGrantable(
            DefinitionContext context, Set<Privilege> privileges, List<String> selectColumns, PrivilegeScope scope) {
        if (!selectColumns.isEmpty() && scope.getLevel() != Privilege.Level.TABLE) {
            throw new SqlException(ErrorCode.ILLEGAL_GRANT_FOR_TABLE);
        }
        AccessControl.checkGrantable(context.getAccount(), privileges, scope);
        if (!selectColumns.isEmpty()) {
            AccessControl.checkPrivilege(
                    context.getAccount(),
                    RequiredPrivilege.ofColumnRead(
                            requireNonNull(scope.database()), requireNonNull(scope.table()), selectColumns));
        }
    }

    private static PrivilegeScope resolveColumn(CatalogEditor editor, PrivilegeScope table, String name) {
        var tableName = new QualifiedName(requireNonNull(table.database()), requireNonNull(table.table()));
        Table definition = editor.findTable(tableName);
        if (definition == null) {
            throw SqlException.unsupported("privileges on the columns of a view or of a missing table");
        }
        return definition.getDeclaredColumns().stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .map(column -> table.withColumn(column.name()))
                .findFirst()
                .orElseThrow(() -> new SqlException(ErrorCode.BAD_FIELD_ERROR, name, table.table()));
    }

    private static void revokeAllPrivileges(List<UserName> users, DefinitionContext context) {
        AccessControl.checkPrivilege(context.getAccount(), RequiredPrivilege.ofGlobal(Privilege.CREATE_USER));
        context.executeEdit(editor -> {
            for (UserName user : users) {
                Account account = getGrantee(editor, context, user, ErrorCode.NONEXISTING_GRANT);
                // Only MariaDB also revokes the roles.
                if (context.session().isFromMariaDb()) {
                    for (RoleGrant grant : account.roles()) {
                        account = account.retainDefaultRole(grant.role()).withoutRole(grant.role());
                    }
                }
                editor.putAccount(account.withGrants(List.of(), account.roles()));
            }
        });
    }

    /** MariaDB's SHOW GRANTS prints an account as a GRANT with its password, which creates the account if necessary. */
    private static Account prepareGrantee(
            CatalogEditor editor,
            DefinitionContext context,
            AccountStatement.UserSpecification user,
            AccountStatement.AccountOptions options) {
        if (user.isIdentified() || !options.equals(AccountStatement.AccountOptions.NONE)) {
            UserStatements.checkAdministrator(context);
        }
        AccountName name = context.resolveAccount(user.user());
        if (user.isIdentified()) {
            UserStatements.checkAccountKind(editor, context, name, false);
        }
        Account account = user.isIdentified() && editor.findAccount(name) == null
                ? UserStatements.createAccount(editor, context, name)
                : getGrantee(editor, context, user.user(), ErrorCode.CANT_CREATE_USER_WITH_GRANT);
        return LoginSettings.applySettings(account, user, options, editor, context);
    }

    private static Account getGrantee(
            CatalogEditor editor, DefinitionContext context, @Nullable UserName user, ErrorCode notFoundError) {
        AccountName name = context.resolveAccount(user);
        Account account = editor.findAccount(name);
        if (account == null) {
            throw notFoundError == ErrorCode.NONEXISTING_GRANT
                    ? new SqlException(notFoundError, name.user(), name.host())
                    : new SqlException(notFoundError);
        }
        context.checkManageable(editor, account);
        return account;
    }

    private static PrivilegeScope resolveScope(AccountStatement.PrivilegeLevel level, DefinitionContext context) {
        if (level.routineKind() != null) {
            return PrivilegeScope.ofRoutine(
                    level.routineKind().name(),
                    context.names().resolveDatabase(level.database()),
                    requireNonNull(level.table()));
        }
        return level.global()
                ? PrivilegeScope.GLOBAL
                : new PrivilegeScope(context.names().resolveDatabase(level.database()), level.table());
    }

    private static Set<Privilege> parsePrivileges(List<String> names, Privilege.Level level) {
        Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
        for (String name : names) {
            if (name.equals("ALL")) {
                privileges.addAll(Privilege.getAll(level));
            } else if (!EMPTY_PRIVILEGE_NAMES.contains(name)) {
                privileges.add(parsePrivilege(
                        MONITOR_PRIVILEGE_NAMES.contains(name) ? Privilege.REPLICATION_CLIENT.getSqlName() : name,
                        level));
            }
        }
        return privileges;
    }

    private static Privilege parsePrivilege(String name, Privilege.Level level) {
        Privilege privilege = Arrays.stream(Privilege.values())
                .filter(candidate -> candidate.getSqlName().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("the privilege " + name));
        if (!privilege.isGrantableAt(level)) {
            throw level != Privilege.Level.DATABASE
                    ? new SqlException(ErrorCode.ILLEGAL_GRANT_FOR_TABLE)
                    : new SqlException(ErrorCode.WRONG_USAGE, "DB GRANT", "GLOBAL PRIVILEGES");
        }
        return privilege;
    }
}
