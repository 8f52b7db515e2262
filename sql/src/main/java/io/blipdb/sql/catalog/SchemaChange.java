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
 * @param migrationId identifies the changes of one collation migration, which end together; null for ALTER TABLE
 * @param loggedStatement what the binary log gets when the change is published; null while that is off
 * @param clusterId the cluster in which a client asked for the change; null for a migration, and in the records of
 *     earlier releases
 * @param connectionId the connection of that client, whose named locks last until the change ends; null likewise
 * @param recomputesStoredColumns whether the copy computes unchanged stored columns again; null likewise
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
        @Nullable Boolean recomputesStoredColumns) {
    public boolean isMigration() {
        return migrationId != null;
    }

    /** Returns the id that this change shares with those that are published or cancelled together with it. */
    public int getGroupId() {
        return migrationId == null ? id : migrationId;
    }
}
