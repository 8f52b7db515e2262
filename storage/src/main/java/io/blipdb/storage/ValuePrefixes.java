package io.blipdb.storage;

/** How much of a value {@link StoreCursor#getValuePrefix()} returns. */
public final class ValuePrefixes {
    public static final int PREFIX_BYTES = 512;

    /** Up to this length, omitting the rest of a value saves less than a second read costs when it is needed. */
    private static final int MAX_COMPLETE_BYTES = 2048;

    private ValuePrefixes() {}

    public static int computePrefixLength(int valueLength) {
        return valueLength > MAX_COMPLETE_BYTES ? PREFIX_BYTES : valueLength;
    }
}
