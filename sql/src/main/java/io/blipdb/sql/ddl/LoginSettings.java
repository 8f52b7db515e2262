package io.blipdb.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.PasswordHashes;
import io.blipdb.sql.account.PasswordPolicy;
import io.blipdb.sql.account.StatementLimits;
import io.blipdb.sql.ddl.edit.CatalogEditor;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.OldPassword;
import io.blipdb.sql.parser.tree.AccountStatement.PasswordOptions;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the passwords and options of an account statement to an account. */
final class LoginSettings {
    private LoginSettings() {}

    static Account applySettings(
            Account account,
            UserSpecification user,
            AccountOptions options,
            CatalogEditor editor,
            DefinitionContext context) {
        if (Objects.equals(options.locked(), false)
                || options.password().maxFailureCount() != null
                || options.password().lockDays() != null) {
            editor.clearLoginFailures(account.name());
        }
        Credential credential = context.vault().sealCredential(createCredential(user, account));
        StatementLimits limits = requireNonNullElse(account.statementLimits(), StatementLimits.NONE);
        return account.withCredentials(credential, chooseRetainedCredential(user, account, credential))
                .withPasswordPolicy(updatePolicy(account.getPasswordPolicy(), user, options.password(), context))
                .withStatementLimits(new StatementLimits(
                        requireNonNullElse(options.limits().statementTimeoutMillis(), limits.timeoutMillis()),
                        requireNonNullElse(options.limits().maxStatementCount(), limits.maxConcurrentCount())))
                .withOptions(
                        requireNonNullElse(options.limits().maxConnectionCount(), account.maxConnectionCount()),
                        requireNonNullElse(options.locked(), account.locked()),
                        requireNonNullElse(options.requireTls(), account.tlsRequired()));
    }

    private static PasswordPolicy updatePolicy(
            PasswordPolicy policy, UserSpecification user, PasswordOptions options, DefinitionContext context) {
        AccountStatement.Expiry expiry = options.expiry();
        // SET timestamp must not prolong a password's lifetime.
        Instant changeTime = Comparators.min(context.session().getStatementTime(), Instant.now());
        return new PasswordPolicy(
                (expiry != null && expiry.isImmediate()) || (policy.expired() && !user.isIdentified()),
                expiry == null || expiry.isImmediate() ? policy.lifetimeDays() : expiry.lifetimeDays(),
                requireNonNullElse(
                        user.isIdentified() ? null : policy.changeEpochSecond(), changeTime.getEpochSecond()),
                requireNonNullElse(options.maxFailureCount(), policy.maxFailureCount()),
                requireNonNullElse(options.lockDays(), policy.lockDays()));
    }

    /** As in MySQL, a retained password survives other changes, except to an empty password or another plugin. */
    private static @Nullable Credential chooseRetainedCredential(
            UserSpecification user, Account account, Credential newCredential) {
        boolean changesPlugin = newCredential.plugin() != account.credential().plugin();
        if (user.oldPassword() != OldPassword.RETAIN) {
            return user.oldPassword() == OldPassword.DISCARD || changesPlugin || !newCredential.hasPassword()
                    ? null
                    : account.retainedCredential();
        }
        ErrorCode refusal = changesPlugin
                ? ErrorCode.PASSWORD_CANNOT_BE_RETAINED_ON_PLUGIN_CHANGE
                : !account.credential().hasPassword()
                        ? ErrorCode.SECOND_PASSWORD_CANNOT_BE_EMPTY
                        : !newCredential.hasPassword() ? ErrorCode.CURRENT_PASSWORD_CANNOT_BE_RETAINED : null;
        if (refusal != null) {
            throw new SqlException(refusal, account.name());
        }
        return account.credential();
    }

    private static Credential createCredential(UserSpecification user, Account account) {
        Credential current = account.credential();
        AuthenticationPlugin plugin = user.plugin() == null ? current.plugin() : getPlugin(user.plugin());
        String hash = user.passwordHash();
        if (user.plugin() != null && user.password() == null && hash == null && current.hasPassword()) {
            // MySQL empties and expires the password, which lets anyone log in and set the next one.
            throw SqlException.unsupported("changing the plugin of an account without BY 'password'");
        }
        if (hash == null || hash.isEmpty()) {
            if (!user.isIdentified()) {
                return current;
            }
            String password = requireNonNullElse(user.password(), "");
            return plugin == current.plugin()
                            && (user.oldPassword() == OldPassword.RETAIN || account.retainedCredential() != null)
                    ? current.createSuccessor(account.name().user(), password)
                    : Credential.ofPassword(plugin, account.name().user(), password);
        }
        return PasswordHashes.parseHash(plugin, hash);
    }

    private static AuthenticationPlugin getPlugin(String name) {
        return AuthenticationPlugin.findByName(name)
                .orElseThrow(() -> new SqlException(ErrorCode.PLUGIN_IS_NOT_LOADED, name));
    }
}
