package io.blipdb.sql.account;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Seals credentials for storage, and opens them for logins. A credential that was sealed under another key, as in a backup
 * of another cluster, is <i>recovered</i> from the password that a client sends in a full login. Thread-safe.
 */
public final class CredentialVault {
    private static final int MAX_CACHED_COUNT = 10_000;

    private final SecretCipher cipher;
    private final Cache<ByteBuffer, byte[]> recoveredSecretsBySalt =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).build();
    private final Cache<HashCode, Boolean> failedRecoveries =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).build();
    private final AtomicLong recoveryCount = new AtomicLong();

    public CredentialVault(SecretCipher cipher) {
        this.cipher = cipher;
    }

    /** Returns whether {@code credential} has a secret that this node can seal, and that is not sealed under its key. */
    public boolean needsSealing(Credential credential) {
        SealedSecret sealed = credential.sealed();
        return sealed == null
                ? credential.hasPassword() && !credential.configured()
                : findRecoveredSecret(sealed).isPresent()
                        && sealed.decryptSecret(cipher).isEmpty();
    }

    /** Returns the form of {@code credential} to store. */
    public Credential sealCredential(Credential credential) {
        SealedSecret sealed = credential.sealed();
        return (needsSealing(credential) ? openCredential(credential) : Optional.<Credential>empty())
                .map(open -> open.withSealedSecret(
                        sealed == null
                                ? SealedSecret.create(open.getSecret(), cipher)
                                : sealed.addCiphertext(cipher.encrypt(open.getSecret()))))
                .orElse(credential);
    }

    /** Returns nothing if {@code credential} is sealed under another key and has not been recovered. */
    public Optional<Credential> openCredential(Credential credential) {
        SealedSecret sealed = credential.sealed();
        return sealed == null
                ? Optional.of(credential)
                : sealed.decryptSecret(cipher)
                        .or(() -> findRecoveredSecret(sealed))
                        .map(credential::withSecret);
    }

    /** Returns how many of {@code accounts} have a credential that only a full login can recover. */
    public long countForeignAccounts(Collection<Account> accounts) {
        return accounts.stream()
                .filter(account -> Stream.of(account.credential(), account.retainedCredential())
                        .filter(Objects::nonNull)
                        .anyMatch(credential -> openCredential(credential).isEmpty()))
                .count();
    }

    /** Returns a number that increases whenever {@link #needsSealing} becomes true for a sealed credential. */
    public long getRecoveryCount() {
        return recoveryCount.get();
    }

    /** Returns the task that recovers the sealed {@code credential} if {@code password} is its password. */
    public DigestCache.Task createRecovery(Credential credential, String password) {
        SealedSecret sealed = requireNonNull(credential.sealed());
        HashCode id = Hashing.sha256().hashBytes(Bytes.concat(sealed.salt(), password.getBytes(UTF_8)));
        return new DigestCache.Task(
                ByteBuffer.wrap(sealed.salt()),
                () -> findRecoveredSecret(sealed).isPresent() || failedRecoveries.getIfPresent(id) != null,
                () -> {
                    byte[] secret = credential.computeSecret(password);
                    if (sealed.matchesSecret(secret)) {
                        recoveredSecretsBySalt.put(ByteBuffer.wrap(sealed.salt()), secret);
                        recoveryCount.incrementAndGet();
                    } else {
                        failedRecoveries.put(id, true);
                    }
                });
    }

    private Optional<byte[]> findRecoveredSecret(SealedSecret sealed) {
        return Optional.ofNullable(recoveredSecretsBySalt.getIfPresent(ByteBuffer.wrap(sealed.salt())));
    }
}
