package io.blipdb.sql.session;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.LoginFailureCounter.Verdict;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.type.Collation;
import java.net.InetAddress;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client presents when it connects.
 *
 * @param database the initial default database
 * @param collation selects the character sets and the collation of the connection
 * @param interactive whether {@code interactive_timeout} replaces {@code wait_timeout}
 * @param encrypted whether the connection uses TLS
 * @param listsSequences whether {@code information_schema.TABLES} gives the client the type SEQUENCE
 * @param handlesExpiredPassword whether an expired password gives the client a {@link PasswordSandbox} instead of an error
 */
public record Login(
        String user,
        PasswordProof proof,
        @Nullable String database,
        Collation collation,
        boolean interactive,
        boolean encrypted,
        boolean listsSequences,
        boolean handlesExpiredPassword) {
    /** For a client without any of the optional capabilities. */
    public Login(String user, PasswordProof proof, @Nullable String database) {
        this(user, proof, database, Collation.DEFAULT, false, false, false, false);
    }

    /** The outcome of a login that is not refused. */
    public sealed interface Result {}

    public record Accepted(
            AccountIdentity account,
            List<AccountName> defaultRoles,
            int maxConnectionCount,
            @Nullable Database database,
            boolean isPasswordExpired)
            implements Result {}

    /** A further challenge that the client has to answer. */
    public sealed interface Step extends Result {}

    /** The client has to repeat its proof with the plugin called {@code pluginName}. */
    public record PluginMismatch(String pluginName) implements Step {}

    /** The client has to answer {@code nonce} with caching_sha2_password, which yields the proof's key response. */
    public record KeyRequest(byte[] nonce) implements Step {}

    /** The client has to send its password, which caching_sha2_password does only over TLS or under an RSA key. */
    public record PasswordRequest() implements Step {}

    /** The login has to be verified again once {@code task} is decided. The session does that itself. */
    record Pending(DigestCache.Task task) implements Result {}

    /** {@code continuation} gives the result once the {@link LoginFailureCounter} has found {@code account} not blocked. */
    record Counted(Account account, Verdict verdict, Supplier<Result> continuation) implements Result {}

    Result verify(Catalog catalog, InetAddress address, SqlEngine engine) {
        Account account = catalog.getAccounts().findAccount(user, address);
        boolean isCounted = account != null && account.getPasswordPolicy().countsFailures();
        PasswordCheck check = createCheck(address, engine, isCounted);
        if (account == null || !isCounted) {
            return check.findNextStep(account).orElseGet(() -> admitAccount(account, catalog, check, engine));
        }
        try {
            Result nextStep = check.findNextStep(account).orElse(null);
            if (nextStep == null) {
                return new Counted(account, Verdict.VALID, () -> admitAccount(account, catalog, check, engine));
            }
            return nextStep instanceof Pending ? new Counted(account, Verdict.UNDECIDED, () -> nextStep) : nextStep;
        } catch (SqlException error) {
            return new Counted(account, Verdict.INVALID, () -> {
                throw error;
            });
        }
    }

    /** Follows a valid password. */
    private Accepted admitAccount(@Nullable Account account, Catalog catalog, PasswordCheck check, SqlEngine engine) {
        InetAddress address = check.address();
        if (account == null || (account.tlsRequired() && !encrypted)) {
            throw check.createAccessError();
        }
        if (account.locked()) {
            throw new SqlException(ErrorCode.ACCOUNT_HAS_BEEN_LOCKED, user, address.getHostAddress());
        }
        boolean isPasswordExpired = account.getPasswordPolicy().isExpiredAt(Instant.now(), (int)
                engine.getGlobalVariables().getInteger(SystemVariable.DEFAULT_PASSWORD_LIFETIME));
        if (isPasswordExpired && !handlesExpiredPassword) {
            throw new SqlException(ErrorCode.MUST_CHANGE_PASSWORD_LOGIN);
        }
        if (database != null
                && !Database.isAccessible(
                        database, catalog.getAccounts().activateRoles(account, RoleGrant::activeByDefault))) {
            throw AccessControl.createDatabaseAccessError(account, database);
        }
        return new Accepted(
                account.getIdentity(),
                account.listDefaultRoles(),
                account.maxConnectionCount(),
                database == null ? null : catalog.getDatabase(Database.normalizeName(database)),
                isPasswordExpired);
    }

    PasswordCheck createCheck(InetAddress address, SqlEngine engine, boolean isCounted) {
        return new PasswordCheck(user, address, proof, engine.getDigests(), engine.getCredentialVault(), isCounted);
    }
}
