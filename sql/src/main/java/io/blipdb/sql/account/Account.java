package io.blipdb.sql.account;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A login and its privileges. As in MySQL, a role is a locked account that is granted to others.
 *
 * @param id distinguishes the account from earlier ones with its name; {@link #NO_ID} for the initial root, and for an
 *     account that an earlier release has written
 * @param retainedCredential the previous password, which also works after RETAIN CURRENT PASSWORD
 * @param maxConnectionCount how many connections the account may have on each node, or 0 for no limit
 * @param locked whether logins are refused
 * @param tlsRequired whether logins without TLS are refused
 * @param grants at most one non-empty grant per scope
 * @param createdAsRole whether CREATE ROLE made the account; null if an earlier release has written it
 * @param revokedDefaultRole the default role that a MariaDB source has revoked, and that a new grant activates again
 * @param statementLimits null without any
 * @param passwordPolicy null for the initial root, and if an earlier release has written the account
 */
public record Account(
        AccountName name,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int id,
        Credential credential,
        @Nullable Credential retainedCredential,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int maxConnectionCount,
        boolean locked,
        boolean tlsRequired,
        List<Grant> grants,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<RoleGrant> roles,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean createdAsRole,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AccountName revokedDefaultRole,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StatementLimits statementLimits,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PasswordPolicy passwordPolicy) {
    public static final int NO_ID = 0;

    public Account {
        roles = List.copyOf(roles);
        grants = List.copyOf(grants);
    }

    /** Creates an account without privileges. */
    public Account(AccountIdentity identity, Credential credential, boolean locked) {
        this(
                identity.name(),
                identity.id(),
                credential,
                null,
                0,
                locked,
                false,
                List.of(),
                List.of(),
                false,
                null,
                null,
                null);
    }

    /** Creates {@code root@%} with every privilege. */
    public static Account createRoot(Credential credential) {
        Grant grant = new Grant(PrivilegeScope.GLOBAL, EnumSet.allOf(Privilege.class));
        return new Account(
                AccountName.ROOT,
                NO_ID,
                credential,
                null,
                0,
                false,
                false,
                List.of(grant),
                List.of(),
                null,
                null,
                null,
                null);
    }

    public AccountIdentity getIdentity() {
        return new AccountIdentity(name, id);
    }

    public Account withIdentity(AccountIdentity identity) {
        return new Account(
                identity.name(),
                identity.id(),
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                createdAsRole,
                revokedDefaultRole,
                statementLimits,
                passwordPolicy);
    }

    /** As in MySQL, only the most specific of the database-level grants that match {@code object} applies. */
    public boolean hasPrivilege(Privilege privilege, PrivilegeScope object) {
        Grant databaseGrant = null;
        for (int index = 0; index < grants.size(); index++) {
            Grant grant = grants.get(index);
            PrivilegeScope scope = grant.scope();
            if (scope.getLevel() != Privilege.Level.DATABASE) {
                if (grant.privileges().contains(privilege) && scope.containsScope(object)) {
                    return true;
                }
            } else if (scope.containsScope(object)
                    && (databaseGrant == null || scope.isMoreSpecificThan(databaseGrant.scope()))) {
                databaseGrant = grant;
            }
        }
        return databaseGrant != null && databaseGrant.privileges().contains(privilege);
    }

    public boolean hasPrivilege(RequiredPrivilege required) {
        return hasPrivilege(required.privilege(), required.scope())
                || required.alternatives().stream().anyMatch(privilege -> hasPrivilege(privilege, required.scope()));
    }

    /** Returns whether the account holds {@code privilege} on {@code database} or on any object in it. */
    public boolean hasPrivilegeWithin(Privilege privilege, String database) {
        return grants.stream()
                .anyMatch(grant ->
                        grant.privileges().contains(privilege) && grant.scope().matchesDatabase(database));
    }

    /** Returns whether the account holds a privilege on {@code database} or on a table in it. */
    public boolean canAccessDatabase(String database) {
        return grants.stream()
                .filter(grant -> grant.scope().matchesDatabase(database))
                .flatMap(grant -> grant.privileges().stream())
                .anyMatch(privilege -> privilege.isGrantableAt(Privilege.Level.DATABASE));
    }

    /** Returns whether the account holds a privilege on the table, other than GRANT OPTION. It then sees the definition. */
    public boolean canAccessTable(String database, String table) {
        PrivilegeScope object = new PrivilegeScope(database, table);
        return grants.stream()
                .filter(grant -> grant.scope().containsScope(object))
                .flatMap(grant -> grant.privileges().stream())
                .anyMatch(privilege ->
                        privilege != Privilege.GRANT_OPTION && privilege.isGrantableAt(Privilege.Level.TABLE));
    }

    /** Returns the scopes of the account's grants on single columns of {@code table}. */
    public List<PrivilegeScope> listColumnScopes(PrivilegeScope table) {
        return grants.stream()
                .map(Grant::scope)
                .filter(scope ->
                        scope.column() != null && scope.withColumn(null).equals(table))
                .toList();
    }

    /** Returns the privileges that were granted on exactly {@code scope}. */
    public Set<Privilege> getGrantedPrivileges(PrivilegeScope scope) {
        return grants.stream()
                .filter(grant -> grant.scope().equals(scope))
                .map(Grant::privileges)
                .findFirst()
                .orElse(Set.of());
    }

    /** Returns this account, with {@code replacement} for a credential that is a configured one. */
    public Account withConfiguredCredential(Credential replacement) {
        return withCredentials(
                credential.configured() ? replacement : credential,
                retainedCredential != null && retainedCredential.configured() ? replacement : retainedCredential);
    }

    public Account withCredentials(Credential newCredential, @Nullable Credential newRetainedCredential) {
        return new Account(
                name,
                id,
                newCredential,
                newRetainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                createdAsRole,
                revokedDefaultRole,
                statementLimits,
                passwordPolicy);
    }

    public Account withOptions(int newMaxConnectionCount, boolean isLocked, boolean requiresTls) {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                newMaxConnectionCount,
                isLocked,
                requiresTls,
                grants,
                roles,
                createdAsRole,
                revokedDefaultRole,
                statementLimits,
                passwordPolicy);
    }

    public Account withStatementLimits(StatementLimits limits) {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                createdAsRole,
                revokedDefaultRole,
                limits.equals(StatementLimits.NONE) ? null : limits,
                passwordPolicy);
    }

    /** As in MySQL, the password of a role is expired. */
    public PasswordPolicy getPasswordPolicy() {
        return passwordPolicy != null
                ? passwordPolicy
                : PasswordPolicy.createDefault(isRole() && locked && !credential.hasPassword());
    }

    public Account withPasswordPolicy(PasswordPolicy policy) {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                createdAsRole,
                revokedDefaultRole,
                statementLimits,
                policy);
    }

    public Account withPrivileges(PrivilegeScope scope, Set<Privilege> privileges) {
        List<Grant> newGrants = new ArrayList<>(grants);
        newGrants.removeIf(grant -> grant.scope().equals(scope));
        if (!privileges.isEmpty()) {
            newGrants.add(new Grant(scope, privileges));
        }
        newGrants.sort(Comparator.comparing(grant -> grant.scope().getLevel()));
        return withGrants(newGrants, roles);
    }

    public Account withGrants(List<Grant> newGrants, List<RoleGrant> newRoles) {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                newGrants,
                newRoles,
                createdAsRole,
                revokedDefaultRole,
                statementLimits,
                passwordPolicy);
    }

    /** Returns whether MariaDB, which has separate names for users and roles, would have this account as a role. */
    public boolean isRole() {
        return requireNonNullElse(
                createdAsRole,
                locked && !credential.hasPassword() && name.host().equals("%"));
    }

    public Account toRole() {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                true,
                revokedDefaultRole,
                statementLimits,
                passwordPolicy);
    }

    public Account withRevokedDefaultRole(@Nullable AccountName role) {
        return new Account(
                name,
                id,
                credential,
                retainedCredential,
                maxConnectionCount,
                locked,
                tlsRequired,
                grants,
                roles,
                createdAsRole,
                role,
                statementLimits,
                passwordPolicy);
    }

    /** Returns this account with {@code role}, if that is a default role, as its {@link #revokedDefaultRole}. */
    public Account retainDefaultRole(AccountName role) {
        return listDefaultRoles().contains(role) ? withRevokedDefaultRole(role) : this;
    }

    public @Nullable RoleGrant findRole(AccountName role) {
        return roles.stream()
                .filter(grant -> grant.role().equals(role))
                .findFirst()
                .orElse(null);
    }

    public List<AccountName> listDefaultRoles() {
        return roles.stream()
                .filter(RoleGrant::activeByDefault)
                .map(RoleGrant::role)
                .toList();
    }

    public Account withRole(RoleGrant grant) {
        return withGrants(
                grants,
                Stream.concat(withoutRole(grant.role()).roles.stream(), Stream.of(grant))
                        .sorted(Comparator.comparing(held -> held.role().toString()))
                        .toList());
    }

    public Account withoutRole(AccountName role) {
        return withGrants(
                grants,
                roles.stream().filter(grant -> !grant.role().equals(role)).toList());
    }
}
