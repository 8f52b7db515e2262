package io.blipdb.testkit.interleaving;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.account.EncryptedDigests;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.type.Collation;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logins that should be refused. The journal says why they are not. */
@Timeout(300)
class LoginKnownIssuesTest {
    private static final byte[] LOGIN_NONCE = EncryptedDigests.deriveNonce("another connection");

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(1);

    @ParameterizedTest
    @ValueSource(strings = {"SHOW STATUS", "KILL QUERY %d"})
    @ExpectedFailure(issue = "old_password_on_cut_off_node", message = "the old password is accepted")
    void cutOffNodeRefusesAnOldPassword(String template) {
        cluster.executeStatement(administrator, "CREATE USER clerk");
        long targetId = cluster.openConnection(0, "clerk").getSession().getId();
        SimulatedConnection connection = cluster.openConnection(0);
        cluster.executeStatement(connection, "SHOW DATABASES");
        Runnable rejoin = cluster.evictNode(0);
        cluster.executeStatement(administrator, "ALTER USER clerk IDENTIFIED BY 'new'");

        boolean isAccepted = tryLogIn(connection, new byte[0], null)
                && cluster.awaitResult(connection.submitStatement(template.formatted(targetId)))
                                .errorNumber()
                        == 0;
        rejoin.run();

        assertThat(isAccepted).as("the old password is accepted").isFalse();
    }

    @Test
    @ExpectedFailure(issue = "recorded_login_with_stolen_store", message = "a login without the password is accepted")
    void storedCredentialAndARecordedFirstLoginPermitNoLogin() {
        cluster.executeStatement(administrator, "CREATE USER clerk IDENTIFIED BY 'secret'");
        Account account = new CatalogCache(cluster.getTransactionManager(1), Credential.NO_PASSWORD)
                .getLocalCatalog()
                .getAccounts()
                .findAccount(new AccountName("clerk", "%"));
        EncryptedDigests stored =
                requireNonNull(requireNonNull(account).credential().encrypted());
        byte[] recordedResponse = CACHING_SHA2_PASSWORD.computeResponse("secret", stored.nonce());

        byte[] digest = decryptDigest(stored, recordedResponse);
        byte[] passwordHash = applyMask(recordedResponse, digest, stored.nonce());
        boolean isAccepted =
                tryLogIn(cluster.openConnection(1), applyMask(passwordHash, digest, LOGIN_NONCE), recordedResponse);

        assertThat(isAccepted).as("a login without the password is accepted").isFalse();
    }

    private boolean tryLogIn(SimulatedConnection connection, byte[] response, byte @Nullable [] keyResponse) {
        var proof = new PasswordProof(CACHING_SHA2_PASSWORD.getPluginName(), LOGIN_NONCE, response, keyResponse);
        var isAccepted = new CompletableFuture<Boolean>();
        connection
                .getSession()
                .logIn(
                        new Login("clerk", proof, null, Collation.DEFAULT, false, false),
                        result -> isAccepted.complete(result instanceof Login.Accepted),
                        _ -> isAccepted.complete(false));
        return cluster.awaitResult(isAccepted);
    }

    private static byte[] decryptDigest(EncryptedDigests stored, byte[] keyResponse) {
        try (var digests = new DigestCache()) {
            digests.startDecryption(new DigestCache.Attempt(stored, keyResponse), InetAddress.getLoopbackAddress())
                    .join();
            return requireNonNull(digests.findDigest(stored, CACHING_SHA2_PASSWORD));
        }
    }

    /** The mask of the caching_sha2_password exchange, which is its own inverse. */
    private static byte[] applyMask(byte[] value, byte[] digest, byte[] nonce) {
        byte[] result = Hashing.sha256().hashBytes(Bytes.concat(digest, nonce)).asBytes();
        for (int index = 0; index < result.length; index++) {
            result[index] ^= value[index];
        }
        return result;
    }
}
