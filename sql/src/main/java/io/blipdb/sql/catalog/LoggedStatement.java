package io.blipdb.sql.catalog;

import io.blipdb.sql.type.Collation;

/**
 * A schema statement for the binary log, with the session settings that a replica needs to repeat it.
 *
 * @param text in UTF-8, except within binary literals
 * @param database the default database, or empty
 */
public record LoggedStatement(
        byte[] text,
        String database,
        String sqlMode,
        boolean checksForeignKeys,
        String timeZoneId,
        long epochMicros,
        Collation connectionCollation,
        Collation serverCollation) {}
