package io.blipdb.sql.follower;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts the source's password under a key that all members have, and that no log, backup or archive contains. */
public record PasswordCipher(KeyReader keyReader) {
    public static final PasswordCipher WITHOUT_KEY = new PasswordCipher(() -> {
        throw new IOException("this engine has no encryption key");
    });

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    /** Is called for each use, so that a key can be installed without a restart. */
    public interface KeyReader {
        /** Returns a random secret. */
        String readKey() throws IOException;
    }

    /** An empty {@code password} stays empty, and needs no key. */
    String encryptPassword(String password) {
        if (password.isEmpty()) {
            return "";
        }
        byte[] nonce = new byte[NONCE_BYTES];
        new SecureRandom().nextBytes(nonce);
        return Base64.getEncoder()
                .encodeToString(Bytes.concat(nonce, applyCipher(Cipher.ENCRYPT_MODE, nonce, password.getBytes(UTF_8))));
    }

    String decryptPassword(String encryptedPassword) {
        if (encryptedPassword.isEmpty()) {
            return "";
        }
        byte[] bytes = Base64.getDecoder().decode(encryptedPassword);
        byte[] ciphertext = Arrays.copyOfRange(bytes, NONCE_BYTES, bytes.length);
        return new String(applyCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(bytes, NONCE_BYTES), ciphertext), UTF_8);
    }

    private byte[] applyCipher(int mode, byte[] nonce, byte[] input) {
        try {
            byte[] key = Hashing.sha256().hashString(keyReader.readKey(), UTF_8).asBytes();
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
            return cipher.doFinal(input);
        } catch (AEADBadTagException _) {
            throw SqlException.withMessage(
                    ErrorCode.BAD_REPLICA,
                    "SOURCE_PASSWORD was encrypted with another encryption.key; give every member the same file, and set"
                            + " SOURCE_PASSWORD again");
        } catch (IOException failure) {
            throw SqlException.withMessage(
                    ErrorCode.BAD_REPLICA, "Cannot use SOURCE_PASSWORD: " + failure.getMessage());
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("AES/GCM is not available", failure);
        }
    }
}
