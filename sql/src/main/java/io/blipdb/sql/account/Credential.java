package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A password verifier.
 *
 * @param digest the plugin's digest; empty if there is no password or if it is {@code encrypted}
 * @param configured whether the password comes from the node's configuration, in which case it is never stored
 * @param sealed replaces the <i>secret</i> in a stored credential: {@code digest}, or the ciphertexts of {@code encrypted}
 */
public record Credential(
        AuthenticationPlugin plugin,
        byte[] digest,
        @Nullable EncryptedDigests encrypted,
        boolean configured,
        @Nullable SealedSecret sealed) {
    /** The stored form of a configured credential. Its digest matches no password. */
    public static final Credential CONFIGURED_PLACEHOLDER =
            new Credential(CACHING_SHA2_PASSWORD, new byte[1], null, true, null);

    public static final Credential NO_PASSWORD = ofDigest(CACHING_SHA2_PASSWORD, new byte[0]);

    public static Credential ofDigest(AuthenticationPlugin plugin, byte[] digest) {
        return new Credential(plugin, digest, null, false, null);
    }

    public static Credential ofConfiguredPassword(String password) {
        byte[] digest = password.isEmpty() ? new byte[0] : CACHING_SHA2_PASSWORD.computeDigest(password);
        return new Credential(CACHING_SHA2_PASSWORD, digest, null, true, null);
    }

    /**
     * It is slow for caching_sha2_password; mysql_native_password is unsalted, as in MySQL.
     */
    public static Credential ofPassword(AuthenticationPlugin plugin, String user, String password) {
        return ofPassword(plugin, EncryptedDigests.deriveNonce(user), password);
    }

    /** Returns a credential that one login can check together with this one, because they share the key request. */
    public Credential createSuccessor(String user, String password) {
        return ofPassword(plugin, encrypted == null ? EncryptedDigests.deriveNonce(user) : encrypted.nonce(), password);
    }

    private static Credential ofPassword(AuthenticationPlugin plugin, byte[] nonce, String password) {
        if (password.isEmpty()) {
            return ofDigest(plugin, new byte[0]);
        }
        return plugin == CACHING_SHA2_PASSWORD
                ? new Credential(plugin, new byte[0], EncryptedDigests.create(nonce, password), false, null)
                : ofDigest(plugin, plugin.computeDigest(password));
    }

    public boolean hasPassword() {
        return digest.length > 0 || encrypted != null || sealed != null;
    }

    byte[] getSecret() {
        return encrypted == null ? digest : Bytes.concat(encrypted.ciphertexts().toArray(byte[][]::new));
    }

    /** Returns the secret that this credential has if {@code password} is its password. It can be slow. */
    byte[] computeSecret(String password) {
        return encrypted == null
                ? plugin.computeDigest(password)
                : new Credential(plugin, digest, encrypted.withPassword(password), false, null).getSecret();
    }

    Credential withSecret(byte[] secret) {
        if (encrypted == null) {
            return ofDigest(plugin, secret);
        }
        // The two ciphertexts have the same length.
        List<byte[]> ciphertexts = List.of(
                Arrays.copyOf(secret, secret.length / 2), Arrays.copyOfRange(secret, secret.length / 2, secret.length));
        return new Credential(plugin, digest, encrypted.withCiphertexts(ciphertexts), false, null);
    }

    Credential withSealedSecret(SealedSecret secret) {
        return new Credential(
                plugin, new byte[0], encrypted == null ? null : encrypted.withCiphertexts(List.of()), false, secret);
    }
}
