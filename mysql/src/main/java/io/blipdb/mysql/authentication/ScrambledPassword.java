package io.blipdb.mysql.authentication;

import com.google.common.hash.HashFunction;
import com.google.common.primitives.Bytes;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.session.PasswordProof;
import java.security.MessageDigest;

/**
 * The response of either password plugin: {@code H(password)} masked with a hash of the nonce and of {@code
 * H(H(password))}. Accounts store the latter, so the fast path of caching_sha2_password succeeds on every node from the
 * first login, and the password itself never crosses the network.
 */
record ScrambledPassword(String pluginName, byte[] nonce, byte[] response) implements PasswordProof {
    @Override
    public String getPluginName() {
        return pluginName;
    }

    @Override
    public boolean isEmpty() {
        // libmysqlclient sends one zero byte for an empty caching_sha2_password.
        return response.length == 0 || (response.length == 1 && response[0] == 0);
    }

    @Override
    public boolean matchesCredential(Credential credential) {
        byte[] passwordDigest = credential.digest();
        boolean isNative = credential.plugin() == AuthenticationPlugin.MYSQL_NATIVE_PASSWORD;
        HashFunction hash = credential.plugin().getHashFunction();
        byte[] maskInput = isNative ? Bytes.concat(nonce, passwordDigest) : Bytes.concat(passwordDigest, nonce);
        byte[] passwordHash = hash.hashBytes(maskInput).asBytes();
        if (response.length != passwordHash.length) {
            return false;
        }
        for (int i = 0; i < passwordHash.length; i++) {
            passwordHash[i] ^= response[i];
        }
        return MessageDigest.isEqual(hash.hashBytes(passwordHash).asBytes(), passwordDigest);
    }
}
