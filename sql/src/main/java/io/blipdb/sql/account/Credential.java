package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;

import org.jspecify.annotations.Nullable;

/**
 * A password verifier.
 *
 * @param digest the plugin's digest; empty if there is no password or if it is {@code encrypted}
 * @param configured whether the password comes from the node's configuration, in which case it is never stored
 */
public record Credential(
        AuthenticationPlugin plugin,
        byte[] digest,
        @Nullable EncryptedDigests encrypted,
        boolean configured) {
    /** The stored form of a configured credential. Its digest matches no password. */
    public static final Credential CONFIGURED_PLACEHOLDER =
            new Credential(CACHING_SHA2_PASSWORD, new byte[1], null, true);

    public static final Credential NO_PASSWORD = ofDigest(CACHING_SHA2_PASSWORD, new byte[0]);

    public static Credential ofDigest(AuthenticationPlugin plugin, byte[] digest) {
        return new Credential(plugin, digest, null, false);
    }

    public static Credential ofConfiguredPassword(String password) {
        byte[] digest = password.isEmpty() ? new byte[0] : CACHING_SHA2_PASSWORD.computeDigest(password);
        return new Credential(CACHING_SHA2_PASSWORD, digest, null, true);
    }

    /**
     * Returns the form to store. It is slow for caching_sha2_password; mysql_native_password is unsalted, as in MySQL.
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
                ? new Credential(plugin, new byte[0], EncryptedDigests.create(nonce, password), false)
                : ofDigest(plugin, plugin.computeDigest(password));
    }

    public boolean hasPassword() {
        return digest.length > 0 || encrypted != null;
    }
}
