package io.blipdb.sql.session;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Collation;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a client presents when it connects.
 *
 * @param database the initial default database
 * @param collation selects the character sets and the collation of the connection
 * @param interactive whether {@code interactive_timeout} replaces {@code wait_timeout}
 * @param encrypted whether the connection uses TLS
 */
public record Login(
        String user,
        PasswordProof proof,
        @Nullable String database,
        Collation collation,
        boolean interactive,
        boolean encrypted) {
    /** The outcome of a login that is not refused. */
    public sealed interface Result {}

    public record Accepted(
            AccountName accountName, @Nullable Database database) implements Result {}

    /** The client has to repeat its proof with the plugin called {@code pluginName}. */
    public record PluginMismatch(String pluginName) implements Result {}

    Result verify(Catalog catalog, InetAddress address) {
        Account account = catalog.getAccounts().findAccount(user, address);
        // An unknown user goes through the same exchange as one with the default plugin and a wrong password.
        AuthenticationPlugin plugin = account == null
                ? AuthenticationPlugin.CACHING_SHA2_PASSWORD
                : account.credential().plugin();
        boolean isPasswordless = account != null && account.credential().digest().length == 0;
        if (!proof.getPluginName().equals(plugin.getPluginName()) && !(isPasswordless && proof.isEmpty())) {
            return new PluginMismatch(plugin.getPluginName());
        }
        if (account == null
                || !(isPasswordless ? proof.isEmpty() : proof.matchesCredential(account.credential()))
                || (account.tlsRequired() && !encrypted)) {
            throw new SqlException(
                    ErrorCode.ACCESS_DENIED_ERROR, user, address.getHostAddress(), proof.isEmpty() ? "NO" : "YES");
        }
        if (account.locked()) {
            throw new SqlException(ErrorCode.ACCOUNT_HAS_BEEN_LOCKED, user, address.getHostAddress());
        }
        if (database != null && !Database.isAccessible(database, account)) {
            throw AccessControl.createDatabaseAccessError(account, database);
        }
        return new Accepted(
                account.name(), database == null ? null : catalog.getDatabase(Database.normalizeName(database)));
    }
}
