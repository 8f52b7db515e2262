package io.blipdb.sql.changestream.format;

import io.blipdb.sql.type.Collation;

/** The kind of replica that a log is for. Other consumers read both. */
public enum Dialect {
    MYSQL,
    /** JSON is LONGTEXT, UUID and the address types are binary, and sessions have no {@code 0900} collation. */
    MARIADB;

    int getCollationId(Collation collation) {
        boolean isKnown = this == MYSQL
                ? !collation.getName().contains("_uca1400_")
                : !collation.getName().contains("_0900_");
        return (isKnown ? collation : Collation.UTF8MB4_GENERAL_CI).getId();
    }
}
