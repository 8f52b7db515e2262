package io.blipdb.replication.verification;

import java.util.Map;

/**
 * The checksums of all data at one seqno.
 *
 * @param checksumsByMemberId has no entry for a member that did not answer
 */
public record ChecksumReport(long seqno, Map<Integer, String> checksumsByMemberId) {}
