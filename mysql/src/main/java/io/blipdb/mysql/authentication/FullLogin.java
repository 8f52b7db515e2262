package io.blipdb.mysql.authentication;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Suppliers;
import io.blipdb.mysql.packet.PacketWriter;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Supplier;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;

/** The exchange of caching_sha2_password in which the client sends its password: over TLS, or else under an RSA key. */
public final class FullLogin {
    private static final byte[] PASSWORD_REQUEST = {Challenge.PLUGIN_DATA_HEADER, 4};
    private static final byte[] PUBLIC_KEY_REQUEST = {2};
    private static final int KEY_BITS = 2048;
    private static final int PEM_LINE_LENGTH = 64;
    private static final Supplier<KeyPair> KEY_PAIR = Suppliers.memoize(FullLogin::generateKeyPair);

    private FullLogin() {}

    public static void writePasswordRequest(PacketWriter writer) {
        writer.startPacket();
        writer.writeBytes(PASSWORD_REQUEST);
        writer.endPacket();
    }

    public static boolean isPublicKeyRequest(byte[] payload) {
        return Arrays.equals(payload, PUBLIC_KEY_REQUEST);
    }

    public static void writePublicKey(PacketWriter writer) {
        String key = Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'})
                .encodeToString(KEY_PAIR.get().getPublic().getEncoded());
        writer.startPacket();
        writer.writeByte(Challenge.PLUGIN_DATA_HEADER);
        writer.writeBytes(("-----BEGIN PUBLIC KEY-----\n" + key + "\n-----END PUBLIC KEY-----\n").getBytes(US_ASCII));
        writer.endPacket();
    }

    /** Returns the password without its terminating zero byte. */
    public static byte[] readPassword(byte[] payload) {
        return Arrays.copyOf(payload, Math.max(0, payload.length - 1));
    }

    /** Returns the password that the client has masked with {@code nonce}, or no bytes if it has used another key. */
    public static byte[] decryptPassword(byte[] payload, byte[] nonce) {
        try {
            Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
            cipher.init(Cipher.DECRYPT_MODE, KEY_PAIR.get().getPrivate());
            byte[] password = cipher.doFinal(payload);
            for (int index = 0; index < password.length; index++) {
                password[index] ^= nonce[index % nonce.length];
            }
            return readPassword(password);
        } catch (BadPaddingException | IllegalBlockSizeException _) {
            return new byte[0];
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("RSA with OAEP is not available", failure);
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
            generator.initialize(KEY_BITS);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("RSA is not available", failure);
        }
    }
}
