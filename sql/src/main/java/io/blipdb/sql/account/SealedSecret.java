package io.blipdb.sql.account;

import java.security.MessageDigest;

/**
 * The part of a credential that would permit a login together with a recorded one.
 *
 * @param ciphertext that part, under the cluster's encryption key
 * @param hash a salted hash of that part, with which a node that lacks the key can check a password
 */
public record SealedSecret(byte[] ciphertext, byte[] salt, byte[] hash) {
    /** MySQL's count. The secret of a caching_sha2_password already depends on a slower hash. */
    private static final int ITERATION_COUNT = 5000;

    static SealedSecret create(byte[] secret, SecretCipher cipher) {
        byte[] salt = SecretCipher.createRandomBytes(EncryptedDigests.SALT_BYTES);
        return new SealedSecret(cipher.encrypt(secret), salt, computeHash(secret, salt));
    }

    boolean matchesSecret(byte[] secret) {
        return MessageDigest.isEqual(hash, computeHash(secret, salt));
    }

    private static byte[] computeHash(byte[] secret, byte[] salt) {
        return EncryptedDigests.deriveKey(secret, salt, ITERATION_COUNT).getEncoded();
    }
}
