package io.blipdb.testkit.interleaving;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.account.EncryptedDigests;
import io.blipdb.sql.account.SecretCipher;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.ddl.CatalogService;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replaced password, or a copy of the data, does not permit. */
@Timeout(300)
class LoginSafetyTest {
    private static final byte[] LOGIN_NONCE = EncryptedDigests.deriveNonce("another connection");

    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1);

    private final SimulatedConnection administrator = cluster.openConnection(1);

    @ParameterizedTest
    @ValueSource(strings = {"SHOW PROCESSLIST", "KILL QUERY %d", "SHOW DATABASES"})
    void oldPasswordGivesOnlyTheStatusOfAnEvictedNode(String template) {
        cluster.executeStatement(administrator, "CREATE USER clerk");
        long targetId = cluster.openConnection(0, "clerk").getSession().getId();
        SimulatedConnection connection = cluster.openConnection(0);
        Runnable rejoin = cluster.evictNode(0);
        cluster.executeStatement(administrator, "ALTER USER clerk IDENTIFIED BY 'new'");

        assertThat(tryLogIn(connection, new byte[0], null))
                .as("the login of a monitor")
                .isTrue();
        cluster.executeStatement(connection, "SHOW STATUS");
        Response response = cluster.awaitResult(connection.submitStatement(template.formatted(targetId)));
        rejoin.run();

        assertThat(response.errorNumber()).isEqualTo(1047);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER USER clerk IDENTIFIED BY 'new'", "ALTER USER clerk ACCOUNT LOCK", "DROP USER clerk"})
    void accountStatementReturnsOnceEveryMemberRefusesTheOldLogin(String statement) {
        cluster.executeStatement(administrator, "CREATE USER clerk");
        SimulatedConnection connection = cluster.openConnection(0);
        CompletableFuture<Response> response;
        Runnable resume = cluster.stallApply(0);
        try {
            response = cluster.submitUntilCatalogChanges(administrator, 1, statement);
            cluster.runUntil(response::isDone, Duration.ofMillis(200));
            assertThat(response)
                    .as("the response before node 0 has applied the statement")
                    .isNotDone();
        } finally {
            resume.run();
        }

        assertThat(cluster.awaitResult(response).errorNumber()).isZero();
        Runnable rejoin = cluster.evictNode(0);
        boolean isAccepted = tryLogIn(connection, new byte[0], null)
                && cluster.awaitResult(connection.submitStatement("SHOW STATUS"))
                                .errorNumber()
                        == 0;
        rejoin.run();
        assertThat(isAccepted).as("the old password is accepted").isFalse();
    }

    /** A paused member does not know of its removal, and trusts its accounts for up to the eviction timeout. */
    @Test
    void removedMemberIsAwaitedForTheEvictionTimeout() {
        TransactionManager manager = cluster.getTransactionManager(1);
        Runnable resume = cluster.pauseNode(0);
        CompletableFuture<Response> response = cluster.submitUntilCatalogChanges(administrator, 1, "CREATE USER clerk");

        cluster.removeMember(0);

        assertThat(manager.isAppliedByView(manager.getLocalCatalogVersion())).isFalse();
        assertThat(cluster.awaitResult(response).errorNumber()).isZero();
        resume.run();
    }

    @Test
    void resetOfTheRootPasswordWaitsForEveryMember() {
        TransactionManager manager = cluster.getTransactionManager(1);
        CatalogService catalog = cluster.getCatalogService(1);
        long catalogVersion = manager.getLocalCatalogVersion();
        Runnable resume = cluster.stallApply(0);
        var reset = CompletableFuture.runAsync(() -> catalog.resetRootAccount("new"), Thread::startVirtualThread);
        cluster.waitInRealTime(() -> manager.getLocalCatalogVersion() > catalogVersion);
        cluster.runInRealTime(reset::isDone, Duration.ofMillis(100));
        boolean hasReturned = reset.isDone();
        resume.run();

        assertThat(hasReturned)
                .as("the reset has returned before node 0 has applied it")
                .isFalse();
        cluster.awaitResult(reset);
    }

    /** The virtual time of the wait suffices for a few messages, but not for a heartbeat and its publication. */
    @Test
    void membersConfirmACommitWithoutAHeartbeat() {
        TransactionManager manager = cluster.getTransactionManager(1);
        for (int index = 0; index < 5; index++) {
            var response = cluster.submitUntilCatalogChanges(administrator, 1, "CREATE DATABASE shop" + index);
            long seqno = manager.getLocalCatalogVersion();

            manager.requestApplyConfirmations(seqno);
            cluster.runUntil(() -> manager.isAppliedByView(seqno), Duration.ofMillis(2));

            assertThat(manager.isAppliedByView(seqno)).isTrue();
            assertThat(cluster.awaitResult(response).errorNumber()).isZero();
        }
    }

    @Test
    void killedWaitForAMemberDoesNotDenyTheCommit() {
        SimulatedConnection killer = cluster.openConnection(1);
        Runnable resume = cluster.stallApply(0);
        CompletableFuture<Response> response = cluster.submitUntilCatalogChanges(administrator, 1, "CREATE USER clerk");

        cluster.executeStatement(
                killer, "KILL QUERY " + administrator.getSession().getId());

        assertThat(cluster.awaitResult(response).errorNumber()).isEqualTo(Response.CONNECTION_CLOSED);
        resume.run();
        assertThat(cluster.tryStatement(killer, "SHOW GRANTS FOR clerk")).isZero();
    }

    @Test
    void storedCredentialAndARecordedFirstLoginPermitNoLogin() {
        cluster.executeStatement(administrator, "CREATE USER clerk IDENTIFIED BY 'secret'");
        Credential stored = readCredential();
        byte[] recordedResponse = CACHING_SHA2_PASSWORD.computeResponse(
                "secret", stored.encrypted().nonce());

        assertThat(decryptDigest(stored.encrypted(), recordedResponse))
                .as("the digest")
                .isNull();
        assertThat(new CredentialVault(new SecretCipher("another key")).openCredential(stored))
                .isEmpty();
        assertThat(tryLogIn(cluster.openConnection(1), recordedResponse, recordedResponse))
                .isFalse();
        assertThat(tryLogIn(
                        cluster.openConnection(1),
                        CACHING_SHA2_PASSWORD.computeResponse("secret", LOGIN_NONCE),
                        recordedResponse))
                .as("the login with the password")
                .isTrue();
    }

    @Test
    void storedNativeCredentialHasNoDigest() {
        cluster.executeStatement(administrator, "CREATE USER clerk IDENTIFIED WITH mysql_native_password BY 'secret'");
        Credential stored = readCredential();

        assertThat(stored.digest()).isEmpty();
        assertThat(new CredentialVault(new SecretCipher("another key")).openCredential(stored))
                .isEmpty();
    }

    private Credential readCredential() {
        return new CatalogCache(cluster.getTransactionManager(1), Credential.NO_PASSWORD)
                .getLocalCatalog()
                .getAccounts()
                .findAccount(new AccountName("clerk", "%"))
                .credential();
    }

    private boolean tryLogIn(SimulatedConnection connection, byte[] response, byte @Nullable [] keyResponse) {
        var proof = new PasswordProof(CACHING_SHA2_PASSWORD.getPluginName(), LOGIN_NONCE, response, keyResponse);
        var isAccepted = new CompletableFuture<Boolean>();
        connection
                .getSession()
                .logIn(
                        new Login("clerk", proof, null),
                        result -> isAccepted.complete(result instanceof Login.Accepted),
                        _ -> isAccepted.complete(false));
        return cluster.awaitResult(isAccepted);
    }

    private static byte[] decryptDigest(EncryptedDigests stored, byte[] keyResponse) {
        try (var digests = new DigestCache()) {
            digests.startTask(
                            digests.createDecryption(new DigestCache.Attempt(stored, keyResponse)),
                            InetAddress.getLoopbackAddress())
                    .join();
            return digests.findDigest(stored, CACHING_SHA2_PASSWORD);
        }
    }
}
