package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The payloads of log entries: a membership, the start of an epoch, or a fragment of a broadcast. The origin encodes a
 * fragment once, and every later stage reads its header in place.
 */
public final class Payloads {
    /** Longer messages are split, so that no entry delays the other origins' entries. */
    public static final int MAX_FRAGMENT_DATA_BYTES = 128 << 10;

    /** From this size on, a fragment's time on a link matters. */
    public static final int LARGE_FRAGMENT_DATA_BYTES = 16 << 10;

    static final byte MEMBERSHIP = 1;
    private static final byte EPOCH_START = 2;
    private static final byte FRAGMENT = 3;

    private static final int FIRST_FLAG = 1;
    private static final int LAST_FLAG = 2;
    private static final int REFERENCE_FLAG = 4;

    /** Ends the payload of a message whose last fragment is a trailer. It needs cluster version 3. */
    private static final int PREVIEW_FLAG = 8;

    private static final int ORIGIN_OFFSET = 1;
    private static final int FLAGS_OFFSET = 2;
    private static final int JOIN_VIEW_OFFSET = 3;
    private static final int COUNTER_OFFSET = JOIN_VIEW_OFFSET + Long.BYTES;
    private static final int DATA_OFFSET = COUNTER_OFFSET + Long.BYTES;

    private Payloads() {}

    public static byte[] createEpochStart() {
        return new byte[] {EPOCH_START};
    }

    /** Returns the fragment of {@code message} that starts at {@code offset}. */
    public static byte[] createFragment(int originId, long joinViewId, long counter, byte[] message, int offset) {
        return createFragment(originId, joinViewId, counter, message, offset, FIRST_FLAG, LAST_FLAG);
    }

    /** Like {@link #createFragment}, for a message that a trailer will complete. */
    public static byte[] createPreviewFragment(
            int originId, long joinViewId, long counter, byte[] message, int offset) {
        return createFragment(originId, joinViewId, counter, message, offset, FIRST_FLAG, PREVIEW_FLAG);
    }

    public static byte[] createTrailerFragment(int originId, long joinViewId, long counter, byte[] trailer) {
        checkArgument(trailer.length < LARGE_FRAGMENT_DATA_BYTES, "A trailer of %s bytes is too long", trailer.length);
        return createFragment(originId, joinViewId, counter, trailer, 0, 0, LAST_FLAG);
    }

    private static byte[] createFragment(
            int originId, long joinViewId, long counter, byte[] message, int offset, int startFlag, int endFlag) {
        int length = Math.min(message.length - offset, MAX_FRAGMENT_DATA_BYTES);
        int flags = (offset == 0 ? startFlag : 0) | (offset + length == message.length ? endFlag : 0);
        byte[] fragment = new byte[DATA_OFFSET + length];
        ByteBuffer.wrap(fragment)
                .put(FRAGMENT)
                .put((byte) originId)
                .put((byte) flags)
                .putLong(joinViewId)
                .putLong(counter)
                .put(message, offset, length);
        return fragment;
    }

    /** Concatenates the data of {@code fragments}. */
    public static byte[] assembleMessage(List<byte[]> fragments) {
        if (fragments.size() == 1) {
            return Arrays.copyOfRange(fragments.getFirst(), DATA_OFFSET, fragments.getFirst().length);
        }
        ByteBuffer message = ByteBuffer.allocate(
                fragments.stream().mapToInt(Payloads::getDataSizeBytes).sum());
        fragments.forEach(fragment -> message.put(fragment, DATA_OFFSET, getDataSizeBytes(fragment)));
        return message.array();
    }

    /**
     * Returns the header of {@code fragment}, for a member that gets the data from the origin. One more byte marks a
     * large fragment.
     */
    public static byte[] createReference(byte[] fragment) {
        byte[] reference = Arrays.copyOf(fragment, isLarge(fragment) ? DATA_OFFSET + 1 : DATA_OFFSET);
        reference[FLAGS_OFFSET] = REFERENCE_FLAG;
        return reference;
    }

    public static boolean isReference(byte[] payload) {
        return isFragment(payload) && payload[FLAGS_OFFSET] == REFERENCE_FLAG;
    }

    /** Returns whether {@code fragment} is large, or is a reference to a large one. */
    public static boolean isLarge(byte[] fragment) {
        return getDataSizeBytes(fragment) >= (isReference(fragment) ? 1 : LARGE_FRAGMENT_DATA_BYTES);
    }

    public static boolean isMembership(byte[] payload) {
        return payload.length > 0 && payload[0] == MEMBERSHIP;
    }

    public static boolean isFragment(byte[] payload) {
        return payload.length >= DATA_OFFSET && payload[0] == FRAGMENT;
    }

    public static boolean isFirstFragment(byte[] fragment) {
        return (fragment[FLAGS_OFFSET] & FIRST_FLAG) != 0;
    }

    public static boolean isLastFragment(byte[] fragment) {
        return (fragment[FLAGS_OFFSET] & LAST_FLAG) != 0;
    }

    public static boolean isEndOfPreview(byte[] fragment) {
        return (fragment[FLAGS_OFFSET] & PREVIEW_FLAG) != 0;
    }

    public static int getOriginId(byte[] fragment) {
        return fragment[ORIGIN_OFFSET];
    }

    public static long getJoinViewId(byte[] fragment) {
        return ByteBuffer.wrap(fragment).getLong(JOIN_VIEW_OFFSET);
    }

    /** Returns the index of the fragment in its origin's session, starting at 1. */
    public static long getCounter(byte[] fragment) {
        return ByteBuffer.wrap(fragment).getLong(COUNTER_OFFSET);
    }

    public static int getDataSizeBytes(byte[] fragment) {
        return fragment.length - DATA_OFFSET;
    }
}
