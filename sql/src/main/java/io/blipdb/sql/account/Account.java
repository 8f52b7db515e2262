package io.blipdb.sql.account;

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
 * @param locked whether logins are refused
 * @param tlsRequired whether logins without TLS are refused
 * @param grants at most one non-empty grant per scope
 */
public record Account(
        AccountName name,
        Credential credential,
        boolean locked,
        boolean tlsRequired,
        List<Grant> grants,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<RoleGrant> roles) {
    public Account {
        roles = List.copyOf(roles);
        grants = List.copyOf(grants);
    }

    /** Creates an account without privileges. */
    public Account(AccountName name, Credential credential, boolean locked) {
        this(name, credential, locked, false, List.of(), List.of());
    }

    /** Creates {@code root@%} with every privilege. */
    public static Account createRoot(Credential credential) {
        Grant grant = new Grant(PrivilegeScope.GLOBAL, EnumSet.allOf(Privilege.class));
        return new Account(AccountName.ROOT, credential, false, false, List.of(grant), List.of());
    }

    public boolean hasPrivilege(Privilege privilege, PrivilegeScope object) {
        for (int index = 0; index < grants.size(); index++) {
            Grant grant = grants.get(index);
            if (grant.privileges().contains(privilege) && grant.scope().containsScope(object)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the account holds a privilege on {@code database} or on a table in it. */
    public boolean canAccessDatabase(String database) {
        return grants.stream()
                .filter(grant -> grant.scope().matchesDatabase(database))
                .anyMatch(grant -> hasPrivilegeOfLevel(grant, Privilege.Level.DATABASE));
    }

    /** Returns whether the account holds a privilege on the table, which makes its definition visible. */
    public boolean canAccessTable(String database, String table) {
        PrivilegeScope object = new PrivilegeScope(database, table);
        return grants.stream()
                .filter(grant -> grant.scope().containsScope(object))
                .anyMatch(grant -> hasPrivilegeOfLevel(grant, Privilege.Level.TABLE));
    }

    /** Returns the privileges that were granted on exactly {@code scope}. */
    public Set<Privilege> getGrantedPrivileges(PrivilegeScope scope) {
        return grants.stream()
                .filter(grant -> grant.scope().equals(scope))
                .map(Grant::privileges)
                .findFirst()
                .orElse(Set.of());
    }

    /** Returns this account, with {@code replacement} if its credential is a configured one. */
    public Account withConfiguredCredential(Credential replacement) {
        return credential.configured() ? new Account(name, replacement, locked, tlsRequired, grants, roles) : this;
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
        return new Account(name, credential, locked, tlsRequired, newGrants, newRoles);
    }

    public @Nullable RoleGrant findRole(AccountName role) {
        return roles.stream()
                .filter(grant -> grant.role().equals(role))
                .findFirst()
                .orElse(null);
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

    private static boolean hasPrivilegeOfLevel(Grant grant, Privilege.Level level) {
        return grant.privileges().stream().anyMatch(privilege -> privilege.isGrantableAt(level));
    }
}
