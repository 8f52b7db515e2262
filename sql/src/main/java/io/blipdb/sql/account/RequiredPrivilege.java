package io.blipdb.sql.account;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A privilege that a planned statement needs. The session checks it on each execution with {@link AccessControl}.
 *
 * @param alternatives privileges of which any one suffices instead of {@code privilege}
 * @param commandName what error 1142 says is denied
 * @param columns all that the statement reads of the table, if privileges on columns suffice
 */
public record RequiredPrivilege(
        Privilege privilege,
        PrivilegeScope scope,
        List<Privilege> alternatives,
        String commandName,
        @Nullable List<String> columns) {
    public RequiredPrivilege(Privilege privilege, PrivilegeScope scope) {
        this(privilege, scope, List.of(), privilege.getSqlName(), null);
    }

    /** Returns what FOR UPDATE needs besides SELECT, since it blocks the table's writers. */
    public static RequiredPrivilege ofExclusiveRead(String database, String table) {
        return new RequiredPrivilege(
                Privilege.UPDATE,
                new PrivilegeScope(database, table),
                List.of(Privilege.DELETE, Privilege.LOCK_TABLES),
                "SELECT with locking clause",
                null);
    }

    public static RequiredPrivilege ofColumnRead(String database, String table, List<String> columns) {
        return new RequiredPrivilege(
                Privilege.SELECT,
                new PrivilegeScope(database, table),
                List.of(),
                Privilege.SELECT.getSqlName(),
                columns);
    }

    public static RequiredPrivilege ofGlobal(Privilege privilege) {
        return new RequiredPrivilege(privilege, PrivilegeScope.GLOBAL);
    }

    public static RequiredPrivilege ofDatabase(Privilege privilege, String database) {
        return new RequiredPrivilege(privilege, new PrivilegeScope(database, null));
    }

    public static RequiredPrivilege ofTable(Privilege privilege, String database, String table) {
        return new RequiredPrivilege(privilege, new PrivilegeScope(database, table));
    }
}
