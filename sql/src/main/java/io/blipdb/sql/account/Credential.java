package io.blipdb.sql.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;

/**
 * A password verifier.
 *
 * @param digest the plugin's hash function applied twice to the UTF-8 password, or empty if there is no password
 * @param configured whether the password comes from the node's configuration, in which case it is never stored
 */
public record Credential(AuthenticationPlugin plugin, byte[] digest, boolean configured) {
    /** The stored form of a configured credential. Its digest matches no password. */
    public static final Credential CONFIGURED_PLACEHOLDER =
            new Credential(AuthenticationPlugin.CACHING_SHA2_PASSWORD, new byte[1], true);

    public Credential(AuthenticationPlugin plugin, byte[] digest) {
        this(plugin, digest, false);
    }

    public static Credential ofConfiguredPassword(String password) {
        Credential credential = ofPassword(AuthenticationPlugin.CACHING_SHA2_PASSWORD, password);
        return new Credential(credential.plugin(), credential.digest(), true);
    }

    public static Credential ofPassword(AuthenticationPlugin plugin, String password) {
        if (password.isEmpty()) {
            return new Credential(plugin, new byte[0]);
        }
        HashFunction function = plugin.getHashFunction();
        return new Credential(
                plugin,
                function.hashBytes(function.hashString(password, UTF_8).asBytes())
                        .asBytes());
    }
}
