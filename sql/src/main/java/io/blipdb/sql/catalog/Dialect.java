package io.blipdb.sql.catalog;

import com.google.common.collect.ImmutableMap;
import io.blipdb.sql.type.Collation;
import java.util.Map;

/** The kind of replica that a binary log is for. Other consumers read both. */
public enum Dialect {
    MYSQL,
    /** JSON is LONGTEXT, UUID and the address types are binary, and the {@code 0900} collations have substitutes. */
    MARIADB;

    /** MariaDB's closest collation to {@code utf8mb4_0900_ai_ci}, which like that one does not ignore trailing spaces. */
    public static final String MARIADB_NO_PAD_COLLATION = "utf8mb4_uca1400_nopad_ai_ci";

    public static final String VARIABLE_NAME = "binlog_dialect";

    private record ReplicaCollation(int id, String name) {}

    private static final ImmutableMap<Collation, ReplicaCollation> MARIADB_COLLATIONS = ImmutableMap.of(
            Collation.UTF8MB4_0900_AI_CI, new ReplicaCollation(2308, MARIADB_NO_PAD_COLLATION),
            Collation.UTF8MB4_0900_AS_CI, new ReplicaCollation(2310, "utf8mb4_uca1400_nopad_as_ci"),
            Collation.UTF8MB4_0900_AS_CS, new ReplicaCollation(2311, "utf8mb4_uca1400_nopad_as_cs"),
            Collation.UTF8MB4_0900_BIN, new ReplicaCollation(1070, "utf8mb4_nopad_bin"));

    public static Dialect fromVariables(Map<String, String> globalVariables) {
        return valueOf(globalVariables.getOrDefault(VARIABLE_NAME, MYSQL.name()));
    }

    /** Returns the id of the replica's equivalent of {@code collation}. */
    public int getCollationId(Collation collation) {
        return getEquivalent(collation).id();
    }

    /** Returns the name of the replica's equivalent of {@code collation}. */
    public String getCollationName(Collation collation) {
        return getEquivalent(collation).name();
    }

    private ReplicaCollation getEquivalent(Collation collation) {
        ReplicaCollation equivalent = this == MARIADB ? MARIADB_COLLATIONS.get(collation) : null;
        return equivalent != null ? equivalent : new ReplicaCollation(collation.getId(), collation.getName());
    }

    /** Returns whether a cast in a view still has {@code collation} once the replica has stored it with its character set alone. */
    public boolean keepsCastCollation(Collation collation) {
        return collation == substituteCollation(collation.getCharacterSet().getDefaultCollation())
                || (this == MARIADB && collation == collation.getCharacterSet().getBinaryCollation());
    }

    /**
     * Returns the logged collation of coercible text of {@code collation}: a view's literals and a stored function's result. MariaDB
     * combines such values only if their collations are equal, so the default collation becomes that of its default session.
     */
    public Collation getCoercibleCollation(Collation collation) {
        return collation == Collation.DEFAULT ? substituteCollation(collation) : collation;
    }

    public boolean hasEquivalent(Collation collation) {
        return this == MARIADB || substituteCollation(collation) == collation;
    }

    /** Returns a collation that the replica has, for a statement that does not keep {@code collation}. */
    public Collation substituteCollation(Collation collation) {
        boolean isKnown = this == MYSQL
                ? !collation.getName().contains("_uca1400_")
                : !collation.getName().contains("_0900_");
        return isKnown ? collation : Collation.UTF8MB4_GENERAL_CI;
    }
}
