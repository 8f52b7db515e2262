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
    private static final int NONCE_BYTES = 20;
    private static final int NONCE_FIRST_PART_BYTES = 8;
    private static final int RESERVED_BYTES = 10;
    private static final int STATUS_AUTOCOMMIT = 2;
    private static final int PLUGIN_SWITCH_HEADER = 0xFE;
    private static final byte[] FAST_AUTHENTICATION_SUCCESS = {1, 3};
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] nonce = new byte[NONCE_BYTES];

    public Challenge() {
        RANDOM.nextBytes(nonce);
        for (int i = 0; i < nonce.length; i++) {
            // Drivers read the nonce as a zero-terminated ASCII string. Six bits a byte leave 120 random bits.
            nonce[i] = (byte) ('0' + (nonce[i] & 0x3F));
        }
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

    /** Asks the client to answer this challenge again with the plugin called {@code pluginName}. */
    public void writePluginSwitch(PacketWriter writer, String pluginName) {
        writer.startPacket();
        writer.writeByte(PLUGIN_SWITCH_HEADER);
        writer.writeTerminatedString(pluginName);
        writer.writeBytes(nonce);
        writer.writeByte(0);
        writer.endPacket();
    }

    /** Writes what the plugin of an accepted {@code proof} expects before the OK packet. */
    public static void writeAcceptance(PacketWriter writer, PasswordProof proof) {
        if (!proof.isEmpty() && proof.getPluginName().equals(CACHING_SHA2_PASSWORD)) {
            writer.startPacket();
            writer.writeBytes(FAST_AUTHENTICATION_SUCCESS);
            writer.endPacket();
        }
    }

    public PasswordProof createProof(String pluginName, byte[] response) {
        return new ScrambledPassword(pluginName, nonce, response);
    }
}
