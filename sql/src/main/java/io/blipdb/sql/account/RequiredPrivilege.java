package io.blipdb.sql.account;

/** A privilege that a planned statement needs. The session checks it on each execution with {@link AccessControl}. */
public record RequiredPrivilege(Privilege privilege, PrivilegeScope scope) {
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
