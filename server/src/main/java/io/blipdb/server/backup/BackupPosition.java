package io.blipdb.server.backup;

import org.jspecify.annotations.Nullable;

/**
 * The log entry after which a backup needs the archive of {@code clusterId}.
 *
 * @param entryDigest null if an earlier release made the backup, or a node whose log began after that entry
 */
public record BackupPosition(
        long clusterId, long seqno, long epoch, @Nullable String entryDigest) {}
