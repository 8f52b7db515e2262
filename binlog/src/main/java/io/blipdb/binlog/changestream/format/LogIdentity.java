package io.blipdb.binlog.changestream.format;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Names one unbroken log. Its GTIDs and file names are those of no other, so a consumer of an earlier log gets an error.
 * Transaction 1 stands for the data that preceded the log, and is never served.
 */
public record LogIdentity(UUID uuid) {
    /** Operators choose small server ids, and a replica skips the events that have its own. */
    private static final long MIN_SERVER_ID = 1 << 30;

    public static LogIdentity generate(long clusterId) {
        return new LogIdentity(new UUID(clusterId, ThreadLocalRandom.current().nextLong()));
    }

    public long getClusterId() {
        return uuid.getMostSignificantBits();
    }

    public long getServerId() {
        return MIN_SERVER_ID + Math.floorMod(uuid.getLeastSignificantBits(), MIN_SERVER_ID);
    }

    public String formatFileName(int fileNumber) {
        return "binlog-%08x.%06d".formatted((int) uuid.getLeastSignificantBits(), fileNumber);
    }

    /** Returns the GTID set of the transactions from 1 to {@code lastNumber}. */
    public String formatGtidSet(long lastNumber) {
        return uuid + (lastNumber == 1 ? ":1" : ":1-" + lastNumber);
    }
}
