package io.blipdb.mysql.authentication;

import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.Collation;
import java.security.SecureRandom;
import java.util.Arrays;

/** The random bytes that a client must combine with its password, and the packets that carry them. */
public final class Challenge {
    private static final String CACHING_SHA2_PASSWORD = AuthenticationPlugin.CACHING_SHA2_PASSWORD.getPluginName();

    private static final int PROTOCOL_VERSION = 10;
    private static final int NONCE_BYTES = AuthenticationPlugin.NONCE_BYTES;
    private static final int NONCE_FIRST_PART_BYTES = 8;
    private static final int RESERVED_BYTES = 10;
    private static final int STATUS_AUTOCOMMIT = 2;
    private static final int PLUGIN_SWITCH_HEADER = 0xFE;
    static final byte PLUGIN_DATA_HEADER = 1;
    private static final byte[] FAST_AUTHENTICATION_SUCCESS = {PLUGIN_DATA_HEADER, 3};
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] nonce;

    public Challenge() {
        byte[] randomBytes = new byte[NONCE_BYTES];
        RANDOM.nextBytes(randomBytes);
        nonce = AuthenticationPlugin.encodeNonce(randomBytes);
    }

    public Challenge(byte[] nonce) {
        this.nonce = nonce;
    }

    public byte[] getNonce() {
        return nonce;
    }

    public void writeGreeting(PacketWriter writer, long connectionId, int capabilityFlags) {
        writer.startPacket();
        writer.writeByte(PROTOCOL_VERSION);
        writer.writeTerminatedString(SystemVariable.SERVER_VERSION);
        writer.writeInteger(connectionId, 4);
        writer.writeBytes(Arrays.copyOf(nonce, NONCE_FIRST_PART_BYTES));
        writer.writeByte(0);
        writer.writeInteger(capabilityFlags, 2);
        writer.writeByte(Collation.DEFAULT.getId());
        writer.writeInteger(STATUS_AUTOCOMMIT, 2);
        writer.writeInteger(capabilityFlags >>> Short.SIZE, 2);
        writer.writeByte(NONCE_BYTES + 1);
        writer.writeBytes(new byte[RESERVED_BYTES]);
        writer.writeBytes(Arrays.copyOfRange(nonce, NONCE_FIRST_PART_BYTES, NONCE_BYTES));
        writer.writeByte(0);
        writer.writeTerminatedString(CACHING_SHA2_PASSWORD);
        writer.endPacket();
    }

    /** Passes the greeting's nonce to the plugin that the client is already running. */
    public void writeNonce(PacketWriter writer) {
        writer.startPacket();
        writer.writeByte(PLUGIN_DATA_HEADER);
        writer.writeBytes(nonce);
        writer.writeByte(0);
        writer.endPacket();
    }

    /** Asks the client to answer {@code nonce} with the plugin called {@code pluginName}. */
    public static void writePluginSwitch(PacketWriter writer, String pluginName, byte[] nonce) {
        writer.startPacket();
        writer.writeByte(PLUGIN_SWITCH_HEADER);
        writer.writeTerminatedString(pluginName);
        writer.writeBytes(nonce);
        writer.writeByte(0);
        writer.endPacket();
    }

    /** Writes what the plugin that answered last for an accepted {@code proof} expects before the OK packet. */
    public static void writeAcceptance(PacketWriter writer, PasswordProof proof, String pluginName) {
        if (!proof.isEmpty() && proof.password() == null && pluginName.equals(CACHING_SHA2_PASSWORD)) {
            writer.startPacket();
            writer.writeBytes(FAST_AUTHENTICATION_SUCCESS);
            writer.endPacket();
        }
    }

    public PasswordProof createProof(String pluginName, byte[] response) {
        return new PasswordProof(pluginName, nonce, response, null);
    }
}
