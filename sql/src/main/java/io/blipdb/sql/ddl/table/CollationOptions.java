package io.blipdb.sql.ddl.table;

import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.type.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the CHARACTER SET, COLLATE and CONVERT TO clauses of one ALTER TABLE, as MySQL does. */
final class CollationOptions {
    private @Nullable Collation tableCollation;
    private @Nullable Collation conversionCollation;
    private boolean hasCollateClause;

    CollationOptions(List<AlterAction> actions) {
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.SetOptions(TableOptions options)) {
                addClause(options.characterSet(), options.collation());
            } else if (action instanceof AlterAction.ConvertCharacterSet convert) {
                hasCollateClause = false;
                addClause(convert.characterSet(), convert.collation());
                conversionCollation = tableCollation;
            }
        }
    }

    /** Returns the new default of the table, or null if the statement keeps it. */
    @Nullable
    Collation getTableCollation() {
        return tableCollation;
    }

    /** Returns the collation that CONVERT TO gives to all columns, or null. */
    @Nullable
    Collation getConversionCollation() {
        return conversionCollation;
    }

    private void addClause(@Nullable String characterSet, @Nullable String collationName) {
        if (characterSet == null && collationName == null) {
            return;
        }
        Collation collation = DataTypes.resolveCollation(characterSet, collationName, Collation.DEFAULT);
        if (tableCollation != null && tableCollation.getCharacterSet() != collation.getCharacterSet()) {
            String previousName = tableCollation.getCharacterSet().getName();
            throw characterSet == null
                    ? new SqlException(ErrorCode.COLLATION_CHARSET_MISMATCH, collation.getName(), previousName)
                    : new SqlException(
                            ErrorCode.CONFLICTING_DECLARATIONS,
                            previousName,
                            collation.getCharacterSet().getName());
        }
        if (collationName != null || !hasCollateClause) {
            tableCollation = collation;
        }
        hasCollateClause |= collationName != null;
    }
}
