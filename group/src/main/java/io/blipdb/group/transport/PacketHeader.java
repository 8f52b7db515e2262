package io.blipdb.group.transport;

import java.nio.ByteBuffer;

/**
 * The start of a packet: the number of members on its path, then for a relayed packet their ids, from origin to
 * destination. The origin chooses the whole path, so members that disagree about the topology cannot form a loop.
 */
final class PacketHeader {
    static final int PROBE_PATH_LENGTH = 0;
    static final int PAUSE_NOTICE_PATH_LENGTH = 1;
    static final int DIRECT_PATH_LENGTH = 2;

    private PacketHeader() {}

    static byte[] encodePath(int... path) {
        byte[] header = new byte[path.length > DIRECT_PATH_LENGTH ? 1 + path.length : 1];
        header[0] = (byte) path.length;
        for (int index = 1; index < header.length; index++) {
            header[index] = (byte) path[index - 1];
        }
        return header;
    }

    static int[] readPath(ByteBuffer input, int pathLength) {
        int[] path = new int[pathLength];
        long visitedMask = 0;
        for (int index = 0; index < pathLength; index++) {
            path[index] = readByteBelow(input, Transport.MAX_MEMBER_COUNT);
            visitedMask |= 1L << path[index];
        }
        if (Long.bitCount(visitedMask) != pathLength) {
            throw new MalformedPacketException("path visits a member twice");
        }
        return path;
    }

    static int readByteBelow(ByteBuffer input, int limit) {
        int value = input.hasRemaining() ? input.get() : -1;
        if (value < 0 || value >= limit) {
            throw new MalformedPacketException("header field is missing or not below " + limit);
        }
        return value;
    }
}
