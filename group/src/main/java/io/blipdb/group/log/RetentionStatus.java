package io.blipdb.group.log;

/**
 * What a log holds for the archives.
 *
 * @param firstSeqno the oldest entry that it can supply
 * @param writeLimitSeqno writes must stop while an earlier entry is unarchived, since the backlog then exceeds its space
 * @param lockLimitSeqno likewise for locks, which also add entries, at twice that space
 */
public record RetentionStatus(long firstSeqno, long writeLimitSeqno, long lockLimitSeqno) {}
