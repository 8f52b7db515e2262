package io.blipdb.router.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;

/**
 * How a channel starts on a node's SQL port: the router answers the MySQL greeting with a fixed payload, and then both
 * run a TLS handshake with certificates of the cluster's authority.
 */
public final class ChannelHandshake {
    /** No client sends empty capability flags. The last character is the version of the frames. */
    private static final byte[] REQUEST_PAYLOAD = "\0\0\0\0BlipDB channel 1".getBytes(US_ASCII);

    private static final String ROUTER_UNIT = "OU=router";

    private ChannelHandshake() {}

    public static ByteBuf createRequestPacket() {
        return Unpooled.buffer()
                .writeMediumLE(REQUEST_PAYLOAD.length)
                .writeByte(1)
                .writeBytes(REQUEST_PAYLOAD);
    }

    public static boolean isRequest(byte[] payload) {
        return Arrays.equals(payload, REQUEST_PAYLOAD);
    }

    /** Returns the subject of a router's certificate. It differs from that of every member, so peers refuse it. */
    public static String formatRouterSubject(String routerName) {
        return "CN=" + routerName + "," + ROUTER_UNIT;
    }

    /** The attributes of {@code subject} may be in either order. */
    public static String parseRouterName(String subject) {
        return subject.replace(ROUTER_UNIT, "").replace("CN=", "").replace(",", "");
    }

    public static boolean isRouterSubject(String subject) {
        return subject.contains(ROUTER_UNIT);
    }

    /** The subject of a replica, or of a member that was a standby, has a second attribute. */
    public static boolean isNodeSubject(String subject, String nodeName) {
        return !isRouterSubject(subject) && List.of(subject.split(",", -1)).contains("CN=" + nodeName);
    }
}
