package io.blipdb.sql.catalog;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;

/**
 * The session that created a stored program. The program always runs with its SQL mode and collations.
 *
 * @param databaseCollation that of the variables that name none
 */
public record ProgramOrigin(
        AccountName definer,
        String sqlMode,
        CharacterSet clientCharacterSet,
        Collation connectionCollation,
        Collation databaseCollation,
        long creationEpochSecond) {}
