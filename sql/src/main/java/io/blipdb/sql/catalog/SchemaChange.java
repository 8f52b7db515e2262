package io.blipdb.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ALTER TABLE in progress. Queries do not see it; writes maintain {@code target} as well as the table.
 *
 * @param target the definition that replaces the table's once every row is copied, indexed and validated
 * @param newName the name that the table takes at the same time; {@code target} still has the old one
 * @param timeZoneId the time zone of the session that started the change, so that all nodes convert values alike
 * @param validatedForeignKeys the names of the foreign keys of {@code target} that existing rows must be checked
 *     against
 * @param keepsZeroIds whether that session had NO_AUTO_VALUE_ON_ZERO; null in the records of earlier releases
 * @param migrationId null for ALTER TABLE. Releases up to 0.3.0 gave it to several migrations, which end together.
 * @param loggedStatement what the binary log gets when the change is published; null while that is off
 * @param clusterId the cluster in which a client asked for the change; null for a migration, and in the records of
 *     earlier releases
 * @param connectionId the connection of that client, whose named locks last until the change ends; null likewise
 * @param recomputesStoredColumns whether the copy computes unchanged stored columns again; null likewise
 * @param generatedValues null if they are kept unchecked
 * @param tableLock the lock that the change holds on its table while it is pending, or null
 */
public record SchemaChange(
        int id,
        TableDefinition target,
        QualifiedName newName,
        String timeZoneId,
        long startEpochMillis,
        List<String> validatedForeignKeys,
        @Nullable Boolean keepsZeroIds,
        @Nullable Integer migrationId,
        @Nullable LoggedStatement loggedStatement,
        @Nullable Long clusterId,
        @Nullable Long connectionId,
        @Nullable Boolean recomputesStoredColumns,
        @Nullable GeneratedValues generatedValues,
        @Nullable LockType tableLock) {
    /** SHARED excludes the table's writers, and EXCLUSIVE also its readers. */
    public enum LockType {
        SHARED,
        EXCLUSIVE
    }

    /** What happens to the stored generated values whose expressions and operands stay as they are. */
    public enum GeneratedValues {
        /** Those that depend on the session must equal their expression in the change's time zone. */
        COMPARE,
        /** Those that an earlier release may have computed differently are computed again. */
        REPAIR
    }

    /** Returns whether this is the step of a migration that takes the table to the current rules. */
    public boolean verifiesRules() {
        return isMigration() && target.rulesVersion() == RulesVersion.CURRENT;
    }

    public boolean isMigration() {
        return migrationId != null;
    }

    /** Returns the id that this change shares with those that are published or cancelled together with it. */
    public int getGroupId() {
        return migrationId == null ? id : migrationId;
    }

    /** Returns whether {@code table} has a pending change that replaces its AUTO_INCREMENT counter. */
    public static boolean replacesCounter(Table table) {
        SchemaChange change = table.getPendingChange();
        return change != null
                && change.target().autoIncrementId() != table.getDefinition().autoIncrementId();
    }
}
