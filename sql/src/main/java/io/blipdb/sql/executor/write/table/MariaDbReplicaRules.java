package io.blipdb.sql.executor.write.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.catalog.SequenceState;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.BinaryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Refuses the rows that a MariaDB replica would store differently without an error, while the binary log is for one. */
final class MariaDbReplicaRules {
    private final Table table;
    private final int[] uuidPositions;
    private final boolean isSequence;

    private MariaDbReplicaRules(Table table) {
        this.table = table;
        uuidPositions = table.findUuidPositions();
        isSequence = SequenceState.isSequence(table);
    }

    /** Returns null if no rule concerns {@code table}. */
    static @Nullable MariaDbReplicaRules findRules(Table table) {
        var rules = new MariaDbReplicaRules(table);
        return !table.isTemporary() && (rules.isSequence || rules.uuidPositions.length > 0) ? rules : null;
    }

    /** {@code oldRow} is null for an insert. */
    void checkChange(@Nullable Object @Nullable [] oldRow, @Nullable Object[] newRow, Transaction transaction) {
        for (int position : uuidPositions) {
            if (newRow[position] instanceof String text
                    && BinaryFormat.isUuidInvalidInMariaDb(text)
                    && logsForMariaDb(transaction)) {
                throw SqlException.withMessage(
                        ErrorCode.TRUNCATED_WRONG_VALUE,
                        "Incorrect uuid value: '%s' for column %s.%s; MariaDB cannot store it, and binlog_dialect is MARIADB"
                                .formatted(
                                        text,
                                        table.getQualifiedName(),
                                        table.getColumns().get(position).name()));
            }
        }
        if (isSequence && oldRow != null) {
            SequenceState oldState = SequenceState.ofRow(oldRow);
            SequenceState newState = SequenceState.ofRow(newRow);
            // MariaDB applies a logged state like SETVAL.
            if ((!newState.hasOptionsOf(oldState) || oldState.isAfter(newState)) && logsForMariaDb(transaction)) {
                throw SqlException.unsupported(
                        "moving the sequence %s back or changing its options while binlog_dialect is MARIADB; drop and create it"
                                .formatted(table.getQualifiedName()));
            }
        }
    }

    private static boolean logsForMariaDb(Transaction transaction) {
        return readVariable(CatalogKeys.LOG_IDENTITY_VARIABLE, transaction) != null
                && Arrays.equals(
                        readVariable(Dialect.VARIABLE_NAME, transaction),
                        Dialect.MARIADB.name().getBytes(UTF_8));
    }

    /** Makes the commit fail if the global variable {@code name} changes first. */
    static byte @Nullable [] readVariable(String name, Transaction transaction) {
        byte[] key = CatalogKeys.encodeGlobalVariableKey(name);
        transaction.requireUnchanged(key);
        return transaction.getUncertified(key);
    }
}
