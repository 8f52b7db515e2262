package io.blipdb.group;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/**
 * The cluster versions that a release can run, both inclusive. The log records the cluster's version, which fixes
 * everything that members must do alike: the formats that they exchange and store, the certification rules, and the
 * sort keys of collations. A release that changes any of these adds a version, and keeps the earlier behavior until the
 * log records the new one. See journal/cluster-version.md.
 *
 * <p>A log has version 1, 3, 4, 5 or 6. Release 0.1.0 advertises 1 to 2, and its log says 1.
 */
public record VersionRange(int oldest, int newest) {
    /** The version in the log of release 0.1.0. */
    public static final int VERSION_1 = 1;

    /** The version of release 0.2.0. */
    public static final int VERSION_3 = 3;

    /** The version of release 0.3.0. */
    public static final int VERSION_4 = 4;

    /** The version of release 0.4.0. */
    public static final int VERSION_5 = 5;

    public static final int VERSION_6 = 6;

    /** The only version at which a node of this release serves clients. */
    public static final int CURRENT_VERSION = VERSION_6;

    /** A peer must support this version or a later one. Data of earlier versions opens only after a stop of all members. */
    public static final int OLDEST_PEER_VERSION = VERSION_5;

    /** The versions of this release. */
    public static final VersionRange SUPPORTED = new VersionRange(VERSION_1, CURRENT_VERSION);

    /** The range of a member that was never heard. */
    public static final VersionRange UNKNOWN = new VersionRange(0, 0);

    public static final int SIZE_BYTES = 2;

    /** Reads the encoding that all releases share. */
    public static VersionRange readFrom(ByteBuffer source) {
        return new VersionRange(Byte.toUnsignedInt(source.get()), Byte.toUnsignedInt(source.get()));
    }

    public void writeTo(ByteBuffer target) {
        target.put((byte) oldest).put((byte) newest);
    }

    public boolean overlapsRange(VersionRange other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    /**
     * Throws {@link IllegalArgumentException}, naming the remedy, unless this release can run {@code clusterVersion}.
     */
    public static void checkSupported(int clusterVersion) {
        checkArgument(
                SUPPORTED.overlapsRange(new VersionRange(clusterVersion, clusterVersion)),
                "the data has cluster version %s, but this release supports cluster version %s; install %s release",
                clusterVersion,
                SUPPORTED,
                clusterVersion > SUPPORTED.newest ? "a later" : "an earlier");
    }

    @Override
    public String toString() {
        return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
    }
}
