package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static io.blipdb.sql.account.AuthenticationPlugin.MYSQL_NATIVE_PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The stored form of a caching_sha2_password. The exchange needs an unsalted digest, so that digest is encrypted under
 * a salted, slow hash of the <i>key response</i>: a client's answer to the fixed {@code nonce}. Drivers give that
 * answer without TLS or RSA. It could be replayed, so it only decrypts, and never proves a login. See
 * journal/client-authentication.md.
 *
 * @param ciphertexts the digests of both plugins, once for each way in which drivers read a nonce
 */
public record EncryptedDigests(byte[] nonce, byte[] salt, int iterationCount, List<byte[]> ciphertexts) {
    /** Twenty times MySQL's count. It delays only the first login of an account on each node. */
    private static final int ITERATION_COUNT = 100_000;

    static final int SALT_BYTES = 16;
    private static final int KEY_BITS = 256;
    private static final int SHA2_DIGEST_BYTES = 32;

    static EncryptedDigests create(byte[] nonce, String password) {
        return new EncryptedDigests(nonce, SecretCipher.createRandomBytes(SALT_BYTES), ITERATION_COUNT, List.of())
                .withPassword(password);
    }

    /** Returns the digests of {@code password} under this nonce and salt. It is slow. */
    EncryptedDigests withPassword(String password) {
        byte[] plaintext = Bytes.concat(
                CACHING_SHA2_PASSWORD.computeDigest(password), MYSQL_NATIVE_PASSWORD.computeDigest(password));
        // Some drivers, such as PyMySQL 1.0, take the zero byte that ends the packet for a part of the nonce.
        List<byte[]> newCiphertexts = Stream.of(nonce, Arrays.copyOf(nonce, nonce.length + 1))
                .map(variant ->
                        deriveKey(CACHING_SHA2_PASSWORD.computeResponse(password, variant), salt, iterationCount))
                .map(key -> applyCipher(Cipher.ENCRYPT_MODE, key, plaintext).orElseThrow())
                .toList();
        return withCiphertexts(newCiphertexts);
    }

    EncryptedDigests withCiphertexts(List<byte[]> newCiphertexts) {
        return new EncryptedDigests(nonce, salt, iterationCount, newCiphertexts);
    }

    /** Depends only on the name, so that an unknown user gets the same challenge as an existing one. */
    public static byte[] deriveNonce(String user) {
        return AuthenticationPlugin.encodeNonce(Hashing.sha256()
                .hashString("BlipDB key response of " + user, UTF_8)
                .asBytes());
    }

    /** Returns the digest of each plugin, or nothing if {@code keyResponse} comes from another password. It is slow. */
    Optional<Map<AuthenticationPlugin, byte[]>> decrypt(byte[] keyResponse) {
        SecretKey key = deriveKey(keyResponse, salt, iterationCount);
        return ciphertexts.stream()
                .flatMap(ciphertext -> applyCipher(Cipher.DECRYPT_MODE, key, ciphertext).stream())
                .map(plaintext -> Map.of(
                        CACHING_SHA2_PASSWORD, Arrays.copyOf(plaintext, SHA2_DIGEST_BYTES),
                        MYSQL_NATIVE_PASSWORD, Arrays.copyOfRange(plaintext, SHA2_DIGEST_BYTES, plaintext.length)))
                .findFirst();
    }

    static SecretKey deriveKey(byte[] secret, byte[] salt, int iterationCount) {
        var input = new PBEKeySpec(HexFormat.of().formatHex(secret).toCharArray(), salt, iterationCount, KEY_BITS);
        try {
            SecretKey key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(input);
            return new SecretKeySpec(key.getEncoded(), "AES");
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("PBKDF2WithHmacSHA256 is not available", failure);
        }
    }

    /** A constant nonce is safe, because each key encrypts one message. */
    private static Optional<byte[]> applyCipher(int mode, SecretKey key, byte[] input) {
        return SecretCipher.applyCipher(mode, key, new byte[SecretCipher.NONCE_BYTES], input);
    }
}
