package io.blipdb.sql.session;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.account.EncryptedDigests;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the proof of one login with the credentials of an account.
 *
 * @param isCounted whether failures block the account. A further challenge must then not reveal that a password is wrong,
 *     because the client could disconnect at that point, before its failure counts.
 */
record PasswordCheck(
        String user,
        InetAddress address,
        PasswordProof proof,
        DigestCache digests,
        CredentialVault vault,
        boolean isCounted) {
    private static final Login.Step NATIVE_PLUGIN_SWITCH =
            new Login.PluginMismatch(AuthenticationPlugin.MYSQL_NATIVE_PASSWORD.getPluginName());

    /**
     * Returns nothing if the proof is valid, or else what is needed to decide that. Throws if it is invalid. An unknown
     * user, whose {@code account} is null, goes through the same exchange as one with a wrong password.
     */
    Optional<Login.Result> findNextStep(@Nullable Account account) {
        if (account == null || account.retainedCredential() == null) {
            return checkCredential(account == null ? null : account.credential());
        }
        List<Credential> credentials = List.of(account.credential(), account.retainedCredential());
        // Only caching_sha2_password has a full login, which checks both passwords. Most clients switch their plugin
        // once.
        boolean needsFullLogin = credentials.stream()
                .anyMatch(stored -> vault.openCredential(stored).isEmpty());
        Login.Result nextStep = null;
        boolean isValid = false;
        for (Credential credential : credentials) {
            try {
                Optional<Login.Result> step = checkCredential(credential);
                isValid |= step.isEmpty();
                if (step.isEmpty()) {
                    if (!isCounted) {
                        return step;
                    }
                } else if (!needsFullLogin || !step.get().equals(NATIVE_PLUGIN_SWITCH)) {
                    nextStep = requireNonNullElse(nextStep, step.get());
                }
            } catch (SqlException error) {
                if (error.getCode() != ErrorCode.ACCESS_DENIED_ERROR) {
                    throw error;
                }
            }
        }
        if (nextStep == null && !isValid) {
            throw createAccessError();
        }
        return Optional.ofNullable(nextStep);
    }

    private Optional<Login.Result> checkCredential(@Nullable Credential stored) {
        if (stored == null) {
            return checkEncryptedDigests(null);
        }
        Credential credential = vault.openCredential(stored).orElse(null);
        if (credential == null) {
            return Optional.of(findRecoveryStep(stored));
        }
        byte[] password = proof.password();
        return (password == null ? this : answerChallenges(credential, new String(password, UTF_8)))
                .checkOpenCredential(credential);
    }

    /** Only the password itself can be checked against a credential that was sealed under another key. */
    private Login.Result findRecoveryStep(Credential stored) {
        byte[] password = proof.password();
        if (password != null) {
            DigestCache.Task recovery = vault.createRecovery(stored, new String(password, UTF_8));
            // Another login may have recovered the credential since it was opened.
            if (!recovery.isDecided() || vault.openCredential(stored).isPresent()) {
                return new Login.Pending(recovery);
            }
        } else if (!usesPlugin(CACHING_SHA2_PASSWORD)) {
            return new Login.PluginMismatch(CACHING_SHA2_PASSWORD.getPluginName());
        } else if (!proof.isEmpty()) {
            return new Login.PasswordRequest();
        }
        throw createAccessError();
    }

    /** Returns the check of a client that has answered every challenge of {@code credential} with {@code password}. */
    private PasswordCheck answerChallenges(Credential credential, String password) {
        AuthenticationPlugin plugin = credential.plugin();
        EncryptedDigests encrypted = credential.encrypted();
        var answers = new PasswordProof(
                plugin.getPluginName(),
                proof.nonce(),
                plugin.computeResponse(password, proof.nonce()),
                encrypted == null ? null : CACHING_SHA2_PASSWORD.computeResponse(password, encrypted.nonce()));
        return new PasswordCheck(user, address, answers, digests, vault, isCounted);
    }

    private Optional<Login.Result> checkOpenCredential(Credential credential) {
        if (credential.encrypted() != null) {
            return checkEncryptedDigests(credential.encrypted());
        }
        AuthenticationPlugin plugin = credential.plugin();
        if (!credential.hasPassword() && proof.isEmpty()) {
            return Optional.empty();
        }
        if (!usesPlugin(plugin)) {
            return Optional.of(new Login.PluginMismatch(plugin.getPluginName()));
        }
        if (!plugin.isValidResponse(proof.response(), credential.digest(), proof.nonce())) {
            throw createAccessError();
        }
        return Optional.empty();
    }

    SqlException createAccessError() {
        return new SqlException(
                ErrorCode.ACCESS_DENIED_ERROR, user, address.getHostAddress(), proof.isEmpty() ? "NO" : "YES");
    }

    /** Accepts a response of either plugin, because most drivers answer only one further challenge. */
    private Optional<Login.Result> checkEncryptedDigests(@Nullable EncryptedDigests encrypted) {
        if (proof.isEmpty() && usesPlugin(CACHING_SHA2_PASSWORD)) {
            throw createAccessError();
        }
        byte[] keyResponse = proof.keyResponse();
        if (encrypted != null && keyResponse != null) {
            var attempt = new DigestCache.Attempt(encrypted, keyResponse);
            if (!digests.isDecided(attempt)) {
                return Optional.of(new Login.Pending(digests.createDecryption(attempt)));
            }
        }
        AuthenticationPlugin plugin =
                AuthenticationPlugin.findByName(proof.pluginName()).orElse(CACHING_SHA2_PASSWORD);
        byte[] digest = encrypted == null ? null : digests.findDigest(encrypted, plugin);
        if (digest != null && (proof.isEmpty() || !usesPlugin(plugin))) {
            return Optional.of(new Login.PluginMismatch(CACHING_SHA2_PASSWORD.getPluginName()));
        }
        if (digest != null && plugin.isValidResponse(proof.response(), digest, proof.nonce())) {
            return Optional.empty();
        }
        if (keyResponse != null || (isCounted && digest != null)) {
            throw createAccessError();
        }
        return Optional.of(
                new Login.KeyRequest(encrypted == null ? EncryptedDigests.deriveNonce(user) : encrypted.nonce()));
    }

    private boolean usesPlugin(AuthenticationPlugin plugin) {
        return proof.pluginName().equals(plugin.getPluginName());
    }
}
