package io.blipdb.router.core;

import com.google.common.primitives.Bytes;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.NodeAddress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * The bytes of a login in progress. A node that is given the ticket sends the same greeting, so the login can be repeated
 * there from the client's recorded input. The client sees only the output that it has not received before.
 */
final class LoginRecord {
    /** The nodes that have answered with error 1040 instead of a greeting. */
    private final Set<String> fullNodeNames = new HashSet<>();

    private byte[] ticket = Fields.NO_BYTES;
    private byte[] input = Fields.NO_BYTES;
    private byte[] output = Fields.NO_BYTES;

    /** How much of {@code output} the current node has sent. */
    private int outputOffset;

    private boolean isEncrypted;

    /** Returns the signed connection id and nonce, or no bytes before a node has chosen them. */
    byte[] getTicket() {
        return ticket;
    }

    void setTicket(byte[] newTicket) {
        ticket = newTicket;
    }

    /** Starts over for another node, and returns the input that has to be sent again. */
    byte[] rewind() {
        byte[] sentInput = input;
        input = Fields.NO_BYTES;
        outputOffset = 0;
        return sentInput;
    }

    void recordInput(ByteBuf bytes) {
        input = Bytes.concat(input, ByteBufUtil.getBytes(bytes));
    }

    /** Skips the part of {@code bytes} that the client has already received. Returns false if that was different. */
    boolean skipRepeatedOutput(ByteBuf bytes) {
        byte[] received = ByteBufUtil.getBytes(bytes);
        int repeatedBytes = Math.min(received.length, output.length - outputOffset);
        if (!Arrays.equals(received, 0, repeatedBytes, output, outputOffset, outputOffset + repeatedBytes)) {
            return false;
        }
        output = Bytes.concat(output, Arrays.copyOfRange(received, repeatedBytes, received.length));
        outputOffset += received.length;
        bytes.skipBytes(repeatedBytes);
        return true;
    }

    /** Returns whether {@code bytes}, with which {@code node} has closed the login, are error 1040 instead of a greeting. */
    boolean tryRecordRefusal(NodeAddress node, ByteBuf bytes) {
        boolean isRefusal = outputOffset == 0 && RouterError.TOO_MANY_CONNECTIONS.matchesPacket(bytes);
        if (isRefusal) {
            fullNodeNames.add(node.name());
        }
        return isRefusal;
    }

    boolean isRefusedBy(NodeAddress node) {
        return fullNodeNames.contains(node.name());
    }

    /** Returns true unless an earlier node has already had the client start TLS. */
    boolean tryStartTls() {
        boolean isFirst = !isEncrypted;
        isEncrypted = true;
        return isFirst;
    }

    int getSizeBytes() {
        return ticket.length + input.length + output.length;
    }
}
