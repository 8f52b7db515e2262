package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static io.blipdb.sql.account.AuthenticationPlugin.MYSQL_NATIVE_PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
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

    private static final int SALT_BYTES = 16;
    private static final int KEY_BITS = 256;
    private static final int SHA2_DIGEST_BYTES = 32;

    /** A constant initialization vector is safe, because each key encrypts one message. */
    private static final GCMParameterSpec CIPHER_PARAMETERS = new GCMParameterSpec(128, new byte[12]);

    static EncryptedDigests create(byte[] nonce, String password) {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] plaintext = Bytes.concat(
                CACHING_SHA2_PASSWORD.computeDigest(password), MYSQL_NATIVE_PASSWORD.computeDigest(password));
        // Some drivers, such as PyMySQL 1.0, take the zero byte that ends the packet for a part of the nonce.
        List<byte[]> ciphertexts = Stream.of(nonce, Arrays.copyOf(nonce, nonce.length + 1))
                .map(variant ->
                        deriveKey(CACHING_SHA2_PASSWORD.computeResponse(password, variant), salt, ITERATION_COUNT))
                .map(key -> applyCipher(Cipher.ENCRYPT_MODE, key, plaintext).orElseThrow())
                .toList();
        return new EncryptedDigests(nonce, salt, ITERATION_COUNT, ciphertexts);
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

    private static SecretKey deriveKey(byte[] keyResponse, byte[] salt, int iterationCount) {
        var input = new PBEKeySpec(HexFormat.of().formatHex(keyResponse).toCharArray(), salt, iterationCount, KEY_BITS);
        try {
            SecretKey key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(input);
            return new SecretKeySpec(key.getEncoded(), "AES");
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("PBKDF2WithHmacSHA256 is not available", failure);
        }
    }

    /** Returns nothing if {@code input} was encrypted under another key. */
    private static Optional<byte[]> applyCipher(int mode, SecretKey key, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, key, CIPHER_PARAMETERS);
            return Optional.of(cipher.doFinal(input));
        } catch (AEADBadTagException wrongKey) {
            return Optional.empty();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("AES/GCM is not available", failure);
        }
    }
}
