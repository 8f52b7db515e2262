package io.blipdb.sql.session;

import io.blipdb.sql.account.EncryptedDigests;
import org.jspecify.annotations.Nullable;

/**
 * A client's answers to the challenges of a login.
 *
 * @param response its answer to the random {@code nonce}, computed by the plugin called {@code pluginName}
 * @param keyResponse its answer to the nonce of {@link EncryptedDigests}, once it was asked
 */
public record PasswordProof(String pluginName, byte[] nonce, byte[] response, byte @Nullable [] keyResponse) {
    /** Returns whether the client presented no password. */
    public boolean isEmpty() {
        // libmysqlclient sends one zero byte for an empty caching_sha2_password.
        return response.length == 0 || (response.length == 1 && response[0] == 0);
    }

    public PasswordProof withResponse(String newPluginName, byte[] newResponse) {
        return new PasswordProof(newPluginName, nonce, newResponse, keyResponse);
    }

    public PasswordProof withKeyResponse(byte[] newKeyResponse) {
        return new PasswordProof(pluginName, nonce, response, newKeyResponse);
    }
}
