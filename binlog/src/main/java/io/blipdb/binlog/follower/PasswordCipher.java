package io.blipdb.binlog.follower;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.util.Base64;

/** Encrypts the source's password under a key that all members have, and that no log, backup or archive contains. */
public record PasswordCipher(KeyReader keyReader) {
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
        return Base64.getEncoder().encodeToString(createCipher().encrypt(password.getBytes(UTF_8)));
    }

    String decryptPassword(String encryptedPassword) {
        if (encryptedPassword.isEmpty()) {
            return "";
        }
        return createCipher()
                .decrypt(Base64.getDecoder().decode(encryptedPassword))
                .map(password -> new String(password, UTF_8))
                .orElseThrow(() -> SqlException.withMessage(
                        ErrorCode.BAD_REPLICA,
                        "SOURCE_PASSWORD was encrypted with another encryption.key; give every member the same file, and set"
                                + " SOURCE_PASSWORD again"));
    }

    private SecretCipher createCipher() {
        try {
            return new SecretCipher(keyReader.readKey());
        } catch (IOException failure) {
            throw SqlException.withMessage(
                    ErrorCode.BAD_REPLICA, "Cannot use SOURCE_PASSWORD: " + failure.getMessage());
        }
    }
}
