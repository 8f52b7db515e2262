package io.blipdb.sql.account;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The object of a privilege: {@code *.*}, {@code database.*}, {@code database.table} or one of its columns. Null denotes {@code *}. With {@code routineKind}, which is PROCEDURE or FUNCTION, {@code table} is the lower-case name of a routine. */
public record PrivilegeScope(
        @Nullable String database,
        @Nullable String table,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String column,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String routineKind) {
    public static final PrivilegeScope GLOBAL = new PrivilegeScope(null, null);

    public PrivilegeScope(@Nullable String database, @Nullable String table) {
        this(database, table, null, null);
    }

    public static PrivilegeScope ofRoutine(String kind, String database, String name) {
        return new PrivilegeScope(database, name.toLowerCase(Locale.ROOT), null, kind);
    }

    public PrivilegeScope withColumn(@Nullable String newColumn) {
        return new PrivilegeScope(database, table, newColumn, routineKind);
    }

    public Privilege.Level getLevel() {
        if (database == null) {
            return Privilege.Level.GLOBAL;
        }
        return table == null
                ? Privilege.Level.DATABASE
                : routineKind == null ? Privilege.Level.TABLE : Privilege.Level.ROUTINE;
    }

    /** Returns whether a grant on this scope applies to all of {@code object}. */
    boolean containsScope(PrivilegeScope object) {
        return database == null
                || (object.database != null
                        && matchesDatabase(object.database)
                        && (table == null
                                || (table.equals(object.table) && Objects.equals(routineKind, object.routineKind)))
                        && (column == null || column.equalsIgnoreCase(object.column)));
    }

    /**
     * Like {@link #containsScope} for the scope of a new grant: {@code a_} matches the text {@code a%} but is narrower.
     */
    boolean containsPattern(PrivilegeScope granted) {
        boolean isPattern = granted.database != null
                && granted.table == null
                && CharMatcher.anyOf("%\\").matchesAnyOf(granted.database);
        boolean widensEscape = database != null && granted.table == null && database.contains("\\");
        return containsScope(granted)
                && (database == null || database.equals(granted.database) || !(isPattern || widensEscape));
    }

    /** Compares two database-level scopes. */
    boolean isMoreSpecificThan(PrivilegeScope other) {
        return WildcardPattern.SPECIFICITY.compare(requireNonNull(database), requireNonNull(other.database)) > 0;
    }

    /** As in MySQL, the database name is a pattern only in a database-level grant. */
    boolean matchesDatabase(String name) {
        return database == null
                || database.equals(name)
                || (table == null && WildcardPattern.matchesText(database, name));
    }
}
