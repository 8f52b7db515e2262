package io.blipdb.group.log;

/**
 * What a log holds for the archives.
 *
 * @param firstSeqno the oldest entry that it can supply
 * @param isArchiveBacklogFull whether the unarchived entries exceed their space limit, so that writes must stop
 */
public record RetentionStatus(long firstSeqno, boolean isArchiveBacklogFull) {}
