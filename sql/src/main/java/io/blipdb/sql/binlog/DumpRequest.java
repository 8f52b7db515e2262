package io.blipdb.sql.binlog;

import com.google.common.collect.RangeSet;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/**
 * What a consumer asks for.
 *
 * @param follows whether the stream waits at the end of the log
 * @param heartbeatInterval zero for no heartbeats
 * @param expectsChecksum whether the first event, which precedes the format description, has a checksum
 */
public record DumpRequest(Start start, boolean follows, Duration heartbeatInterval, boolean expectsChecksum) {
    /** Where the stream begins. */
    public sealed interface Start {}

    /** An empty {@code fileName} selects the first file of the log. */
    public record AtPosition(String fileName, long offset) implements Start {}

    /** The stream has every transaction that the consumer lacks. The ranges are closed-open. */
    public record AfterGtids(Map<UUID, RangeSet<Long>> numbersByUuid) implements Start {}
}
