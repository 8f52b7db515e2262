package io.blipdb.sql.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;

/**
 * A password verifier.
 *
 * @param digest the plugin's hash function applied twice to the UTF-8 password, or empty if there is no password
 */
public record Credential(AuthenticationPlugin plugin, byte[] digest) {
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
