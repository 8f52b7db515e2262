package io.blipdb.sql.session;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.audit.AuditCategory;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.ProgramDefinition;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.session.plan.Plan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the audit category of a change by the level at which {@code account} holds its main privilege. The record precedes
 * the execution, which has the complete access check. A statement that passes this check and fails that one displaces only
 * records that {@code account} could also displace with permitted statements.
 */
record ChangeCategories(
        Account account, Accounts accounts, @Nullable String defaultDatabase) {
    AuditCategory chooseCategory(Plan plan) {
        return switch (plan.syntax()) {
            case SchemaStatement statement -> chooseForSchema(statement);
            case AccountStatement statement -> chooseForAccounts(statement);
            case SessionStatement.Flush _ ->
                chooseCategory(account.hasPrivilege(Privilege.RELOAD, PrivilegeScope.GLOBAL), false);
            default -> chooseCategory(account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL), false);
        };
    }

    private AuditCategory chooseForSchema(SchemaStatement statement) {
        return switch (statement) {
            case SchemaStatement.CreateDatabase create -> chooseInDatabase(Privilege.CREATE, create.name());
            case SchemaStatement.AlterDatabase alter -> chooseInDatabase(Privilege.ALTER, alter.name());
            case SchemaStatement.DropDatabase drop -> chooseInDatabase(Privilege.DROP, drop.name());
            case SchemaStatement.CreateTable create -> chooseForObject(Privilege.CREATE, create.name());
            case SchemaStatement.CreateTableLike create -> chooseForObject(Privilege.CREATE, create.name());
            case SchemaStatement.CreateSequence create -> chooseForObject(Privilege.CREATE, create.name());
            case SchemaStatement.CreateView create -> chooseForObject(Privilege.CREATE_VIEW, create.name());
            case SchemaStatement.AlterTable alter ->
                chooseForObject(alter.isIndexStatement() ? Privilege.INDEX : Privilege.ALTER, alter.name());
            case SchemaStatement.RenameTable rename ->
                chooseForObject(Privilege.ALTER, rename.renames().getFirst().oldName());
            case SchemaStatement.TruncateTable truncate -> chooseForObject(Privilege.DROP, truncate.name());
            case SchemaStatement.DropTable drop -> chooseForObjects(Privilege.DROP, drop.names());
            case SchemaStatement.DropSequence drop -> chooseForObjects(Privilege.DROP, drop.names());
            case SchemaStatement.DropView drop -> chooseForObjects(Privilege.DROP, drop.names());
            case SchemaStatement.MaintainTable maintain -> chooseForObjects(Privilege.INSERT, maintain.names());
            case SchemaStatement.DefineProgram(ProgramDefinition definition) -> chooseForProgram(definition);
        };
    }

    private AuditCategory chooseForProgram(ProgramDefinition definition) {
        return switch (definition) {
            case ProgramDefinition.CreateRoutine create -> chooseForObject(Privilege.CREATE_ROUTINE, create.name());
            case ProgramDefinition.AlterRoutine alter -> chooseForObject(Privilege.ALTER_ROUTINE, alter.name());
            case ProgramDefinition.CreateTrigger create -> chooseForObject(Privilege.TRIGGER, create.name());
            case ProgramDefinition.DropProgram drop ->
                chooseForObject(
                        drop.kind() == ProgramKind.TRIGGER ? Privilege.TRIGGER : Privilege.ALTER_ROUTINE, drop.name());
        };
    }

    private AuditCategory chooseForAccounts(AccountStatement statement) {
        boolean managesAccounts = account.hasPrivilege(Privilege.CREATE_USER, PrivilegeScope.GLOBAL);
        return switch (statement) {
            case AccountStatement.Grant _, AccountStatement.Revoke _ ->
                chooseCategory(
                        managesAccounts || account.hasPrivilege(Privilege.GRANT_OPTION, PrivilegeScope.GLOBAL),
                        account.grants().stream()
                                .anyMatch(grant -> grant.privileges().contains(Privilege.GRANT_OPTION)));
            case AccountStatement.GrantRoles _, AccountStatement.RevokeRoles _ ->
                chooseCategory(
                        account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL),
                        Stream.concat(
                                        Stream.ofNullable(accounts.findAccount(account.name())),
                                        accounts.findReachableRoles(account).values().stream())
                                .flatMap(holder -> holder.roles().stream())
                                .anyMatch(RoleGrant::adminOption));
            default -> chooseCategory(managesAccounts, false);
        };
    }

    private AuditCategory chooseInDatabase(Privilege privilege, @Nullable String database) {
        return chooseCategory(
                account.hasPrivilege(privilege, PrivilegeScope.GLOBAL), hasPrivilegeIn(privilege, database));
    }

    private AuditCategory chooseForObject(Privilege privilege, TableName name) {
        return chooseInDatabase(privilege, name.database());
    }

    /** One of {@code names} suffices, since another may be a temporary table. */
    private AuditCategory chooseForObjects(Privilege privilege, List<TableName> names) {
        return chooseCategory(
                account.hasPrivilege(privilege, PrivilegeScope.GLOBAL),
                names.stream().anyMatch(name -> hasPrivilegeIn(privilege, name.database())));
    }

    private boolean hasPrivilegeIn(Privilege privilege, @Nullable String database) {
        String name = requireNonNullElse(database, requireNonNullElse(defaultDatabase, ""));
        return account.hasPrivilegeWithin(privilege, Database.normalizeName(name));
    }

    private static AuditCategory chooseCategory(boolean hasGlobalPrivilege, boolean hasScopedPrivilege) {
        if (hasGlobalPrivilege) {
            return AuditCategory.CHANGES;
        }
        return hasScopedPrivilege ? AuditCategory.CHANGES_SCOPED : AuditCategory.CHANGES_UNPRIVILEGED;
    }
}
