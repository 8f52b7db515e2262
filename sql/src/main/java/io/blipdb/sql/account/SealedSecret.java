package io.blipdb.sql.account;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The part of a credential that would permit a login together with a recorded one.
 *
 * @param ciphertexts that part, under each encryption key with which a node has stored or recovered it. A member with a wrong
 *     key therefore takes nothing from the others.
 * @param hash a salted hash of that part, with which a node that lacks the key can check a password
 */
public record SealedSecret(List<byte[]> ciphertexts, byte[] salt, byte[] hash) {
    /** MySQL's count. The secret of a caching_sha2_password already depends on a slower hash. */
    private static final int ITERATION_COUNT = 5000;

    static SealedSecret create(byte[] secret, SecretCipher cipher) {
        byte[] salt = SecretCipher.createRandomBytes(EncryptedDigests.SALT_BYTES);
        return new SealedSecret(List.of(cipher.encrypt(secret)), salt, computeHash(secret, salt));
    }

    SealedSecret addCiphertext(byte[] ciphertext) {
        return new SealedSecret(
                Stream.concat(Stream.of(ciphertext), ciphertexts.stream()).toList(), salt, hash);
    }

    Optional<byte[]> decryptSecret(SecretCipher cipher) {
        return ciphertexts.stream()
                .map(cipher::decrypt)
                .flatMap(Optional::stream)
                .findFirst();
    }

    boolean matchesSecret(byte[] secret) {
        return MessageDigest.isEqual(hash, computeHash(secret, salt));
    }

    private static byte[] computeHash(byte[] secret, byte[] salt) {
        return EncryptedDigests.deriveKey(secret, salt, ITERATION_COUNT).getEncoded();
    }
}
