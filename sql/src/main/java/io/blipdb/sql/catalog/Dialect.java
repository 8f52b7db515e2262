package io.blipdb.sql.catalog;

import io.blipdb.sql.type.Collation;
import java.util.Map;

/** The kind of replica that a binary log is for. Other consumers read both. */
public enum Dialect {
    MYSQL,
    /** JSON is LONGTEXT, UUID and the address types are binary, and sessions have no {@code 0900} collation. */
    MARIADB;

    /** MariaDB's closest collation to {@code utf8mb4_0900_ai_ci}, which like that one does not ignore trailing spaces. */
    public static final String MARIADB_NO_PAD_COLLATION = "utf8mb4_uca1400_nopad_ai_ci";

    public static Dialect fromVariables(Map<String, String> globalVariables) {
        return valueOf(globalVariables.getOrDefault("binlog_dialect", MYSQL.name()));
    }

    public int getCollationId(Collation collation) {
        boolean isKnown = this == MYSQL
                ? !collation.getName().contains("_uca1400_")
                : !collation.getName().contains("_0900_");
        return (isKnown ? collation : Collation.UTF8MB4_GENERAL_CI).getId();
    }
}
