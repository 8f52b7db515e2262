package io.blipdb.group.testing;

/**
 * The limits of each machine and link.
 *
 * @param machineBytesPerSecond what one machine sends over all its links
 * @param meanStallMillis the mean of the exponential delays of the group thread, of which there are four a second
 */
public record Hardware(long linkBytesPerSecond, long machineBytesPerSecond, double meanStallMillis) {
    /** Cloud machines whose cores are nearly full. One stall in twenty exceeds 30 ms. */
    public static final Hardware LOADED = new Hardware(50_000_000, 100_000_000, 10);
}
