package io.blipdb.sql.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Authenticated encryption under a key that all members have, and that no log, backup or archive contains. Thread-safe. */
public final class SecretCipher {
    static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SecretKey key;

    /** {@code keyText} is a random secret. */
    public SecretCipher(String keyText) {
        key = new SecretKeySpec(Hashing.sha256().hashString(keyText, UTF_8).asBytes(), "AES");
    }

    public byte[] encrypt(byte[] plaintext) {
        byte[] nonce = createRandomBytes(NONCE_BYTES);
        return Bytes.concat(
                nonce, applyCipher(Cipher.ENCRYPT_MODE, key, nonce, plaintext).orElseThrow());
    }

    /** Returns nothing if {@code ciphertext} was encrypted under another key. */
    public Optional<byte[]> decrypt(byte[] ciphertext) {
        return applyCipher(
                Cipher.DECRYPT_MODE,
                key,
                Arrays.copyOf(ciphertext, NONCE_BYTES),
                Arrays.copyOfRange(ciphertext, NONCE_BYTES, ciphertext.length));
    }

    static byte[] createRandomBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    /** Returns nothing if {@code input} was encrypted under another key. */
    static Optional<byte[]> applyCipher(int mode, SecretKey key, byte[] nonce, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
            return Optional.of(cipher.doFinal(input));
        } catch (AEADBadTagException wrongKey) {
            return Optional.empty();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("AES/GCM is not available", failure);
        }
    }
}
