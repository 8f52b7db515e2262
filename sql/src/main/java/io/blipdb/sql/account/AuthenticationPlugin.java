package io.blipdb.sql.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * The supported password exchanges. In both, the client answers a nonce with {@code H(password)}, masked by a hash of
 * the nonce and of the <i>digest</i>, {@code H(H(password))}. The password itself never crosses the network.
 */
public enum AuthenticationPlugin {
    CACHING_SHA2_PASSWORD,
    MYSQL_NATIVE_PASSWORD;

    public static final int NONCE_BYTES = 20;

    public static Optional<AuthenticationPlugin> findByName(String name) {
        return Arrays.stream(values())
                .filter(plugin -> plugin.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /** Drivers read a nonce as a zero-terminated ASCII string, so it keeps 120 bits of {@code source}: six a byte. */
    public static byte[] encodeNonce(byte[] source) {
        byte[] nonce = new byte[NONCE_BYTES];
        for (int index = 0; index < NONCE_BYTES; index++) {
            nonce[index] = (byte) ('0' + (source[index] & 0x3F));
        }
        return nonce;
    }

    /** Returns the name that SQL and the protocol use. */
    public String getPluginName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public byte[] computeDigest(String password) {
        return computeHash(computeHash(password.getBytes(UTF_8)));
    }

    /** Returns what a client with the non-empty {@code password} answers to {@code nonce}. */
    public byte[] computeResponse(String password, byte[] nonce) {
        return applyMask(computeHash(password.getBytes(UTF_8)), computeDigest(password), nonce);
    }

    public boolean isValidResponse(byte[] response, byte[] digest, byte[] nonce) {
        return response.length == digest.length
                && MessageDigest.isEqual(computeHash(applyMask(response, digest, nonce)), digest);
    }

    private byte[] applyMask(byte[] value, byte[] digest, byte[] nonce) {
        byte[] result =
                computeHash(this == MYSQL_NATIVE_PASSWORD ? Bytes.concat(nonce, digest) : Bytes.concat(digest, nonce));
        for (int index = 0; index < value.length; index++) {
            result[index] ^= value[index];
        }
        return result;
    }

    @SuppressWarnings("deprecation") // The mysql_native_password exchange is defined on SHA-1.
    private byte[] computeHash(byte[] input) {
        return (this == CACHING_SHA2_PASSWORD ? Hashing.sha256() : Hashing.sha1())
                .hashBytes(input)
                .asBytes();
    }
}
