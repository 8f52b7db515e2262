package io.blipdb.sql.catalog;

import com.google.common.collect.ImmutableList;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.type.Collation;

/** A namespace of tables and views, with the default collation of new tables. */
public record Database(String name, Collation collation) {
    public static final String INFORMATION_SCHEMA = "information_schema";
    public static final String PERFORMANCE_SCHEMA = "performance_schema";
    public static final String MYSQL = "mysql";

    /** The databases that always exist and hold only virtual tables. */
    static final ImmutableList<String> SYSTEM_NAMES = ImmutableList.of(INFORMATION_SCHEMA, MYSQL, PERFORMANCE_SCHEMA);

    public static boolean isSystemName(String name) {
        return SYSTEM_NAMES.contains(normalizeName(name));
    }

    /** Only information_schema has a case-insensitive name. */
    public static String normalizeName(String name) {
        return name.equalsIgnoreCase(INFORMATION_SCHEMA) ? INFORMATION_SCHEMA : name;
    }

    /** Returns whether {@code account} may see and USE the database {@code name}, whether or not it exists. */
    public static boolean isAccessible(String name, Account account) {
        return isPublicName(name) || account.canAccessDatabase(name);
    }

    /** Returns whether the database {@code name} always exists and every account may use it. */
    public static boolean isPublicName(String name) {
        return isSystemName(name) && !name.equals(MYSQL);
    }
}
