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

    /** The ids of {@code utf8mb4_uca1400_nopad_*} and {@code utf8mb4_nopad_bin}. */
    private static final ImmutableMap<Collation, Integer> MARIADB_IDS = ImmutableMap.of(
            Collation.UTF8MB4_0900_AI_CI, 2308,
            Collation.UTF8MB4_0900_AS_CI, 2310,
            Collation.UTF8MB4_0900_AS_CS, 2311,
            Collation.UTF8MB4_0900_BIN, 1070);

    public static Dialect fromVariables(Map<String, String> globalVariables) {
        return valueOf(globalVariables.getOrDefault("binlog_dialect", MYSQL.name()));
    }

    /** Returns the id of the replica's equivalent of {@code collation}. */
    public int getCollationId(Collation collation) {
        return this == MARIADB ? MARIADB_IDS.getOrDefault(collation, collation.getId()) : collation.getId();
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
