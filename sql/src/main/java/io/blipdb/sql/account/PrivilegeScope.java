package io.blipdb.sql.account;

import org.jspecify.annotations.Nullable;

/** The object of a privilege: {@code *.*}, {@code database.*} or {@code database.table}. Null denotes {@code *}. */
public record PrivilegeScope(
        @Nullable String database, @Nullable String table) {
    public static final PrivilegeScope GLOBAL = new PrivilegeScope(null, null);

    public Privilege.Level getLevel() {
        if (database == null) {
            return Privilege.Level.GLOBAL;
        }
        return table == null ? Privilege.Level.DATABASE : Privilege.Level.TABLE;
    }

    /** Returns whether a grant on this scope applies to all of {@code object}. */
    boolean containsScope(PrivilegeScope object) {
        return database == null
                || (object.database != null
                        && matchesDatabase(object.database)
                        && (table == null || table.equals(object.table)));
    }

    /** As in MySQL, the database name is a pattern only in a database-level grant. */
    boolean matchesDatabase(String name) {
        return database == null
                || database.equals(name)
                || (table == null && WildcardPattern.matchesText(database, name));
    }
}
