package io.blipdb.sql.session;

import io.blipdb.sql.account.EncryptedDigests;
import org.jspecify.annotations.Nullable;

/**
 * A client's answers to the challenges of a login.
 *
 * @param response its answer to the random {@code nonce}, computed by the plugin called {@code pluginName}
 * @param keyResponse its answer to the nonce of {@link EncryptedDigests}, once it was asked
 * @param password the password itself, once a full login has asked for it
 */
public record PasswordProof(
        String pluginName, byte[] nonce, byte[] response, byte @Nullable [] keyResponse, byte @Nullable [] password) {
    public PasswordProof(String pluginName, byte[] nonce, byte[] response, byte @Nullable [] keyResponse) {
        this(pluginName, nonce, response, keyResponse, null);
    }

    /** Returns whether the client presented no password. */
    public boolean isEmpty() {
        // libmysqlclient sends one zero byte for an empty caching_sha2_password.
        return response.length == 0 || (response.length == 1 && response[0] == 0);
    }

    public PasswordProof withResponse(String newPluginName, byte[] newResponse) {
        return new PasswordProof(newPluginName, nonce, newResponse, keyResponse, password);
    }

    public PasswordProof withKeyResponse(byte[] newKeyResponse) {
        return new PasswordProof(pluginName, nonce, response, newKeyResponse, password);
    }

    public PasswordProof withPassword(byte[] newPassword) {
        return new PasswordProof(pluginName, nonce, response, keyResponse, newPassword);
    }
}
