package io.blipdb.group.transport;

/**
 * The incoming links of one member, as bit sets of sender ids. Only that member creates its reports, and a higher
 * {@code version} replaces a lower one.
 */
record LinkReport(long version, long heardMask, long stableMask) {
    static final LinkReport NONE = new LinkReport(0, 0, 0);

    LinkState getState(int senderId) {
        if ((heardMask & (1L << senderId)) == 0) {
            return LinkState.SILENT;
        }
        return (stableMask & (1L << senderId)) == 0 ? LinkState.UNSTABLE : LinkState.UP;
    }
}
