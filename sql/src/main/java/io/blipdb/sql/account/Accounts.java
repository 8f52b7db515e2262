package io.blipdb.sql.account;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The immutable set of accounts of one catalog version. */
public final class Accounts {
    private final ImmutableMap<AccountName, Account> accountsByName;

    public Accounts(Collection<Account> accounts) {
        this.accountsByName = Maps.uniqueIndex(accounts, Account::name);
    }

    public Collection<Account> getAll() {
        return accountsByName.values();
    }

    public @Nullable Account findAccount(AccountName name) {
        return accountsByName.get(name);
    }

    /**
     * Returns null once the account is dropped or renamed. During an upgrade, a node of an earlier release removes the id
     * of each account that it changes, so an account without one is matched by its name.
     */
    public @Nullable Account findAccount(AccountIdentity identity) {
        Account account = findAccount(identity.name());
        return account != null && (account.id() == identity.id() || account.id() == Account.NO_ID) ? account : null;
    }

    /** Returns the account of {@code user} with the most specific host pattern that matches {@code clientAddress}. */
    public @Nullable Account findAccount(String user, InetAddress clientAddress) {
        return accountsByName.values().stream()
                .filter(account -> account.name().user().equals(user))
                .filter(account -> HostPattern.matchesAddress(account.name().host(), clientAddress))
                .max(Comparator.comparing(account -> account.name().host(), HostPattern.SPECIFICITY))
                .orElse(null);
    }

    /** Returns {@code account} with only its active roles, and with their privileges and those of their own roles. */
    public Account activateRoles(Account account, Predicate<RoleGrant> isActive) {
        if (account.roles().isEmpty()) {
            // Its sessions then share one instance, which stays in the CPU's cache.
            return account;
        }
        Account effective = account.withGrants(
                account.grants(), account.roles().stream().filter(isActive).toList());
        for (Account role : findReachableRoles(effective).values()) {
            for (Grant grant : role.grants()) {
                effective = effective.withPrivileges(
                        grant.scope(), Sets.union(effective.getGrantedPrivileges(grant.scope()), grant.privileges()));
            }
        }
        return effective;
    }

    /** Returns the roles that {@code account} holds directly or through other roles. */
    public Map<AccountName, Account> findReachableRoles(Account account) {
        Map<AccountName, Account> reached = new LinkedHashMap<>();
        Deque<RoleGrant> pending = new ArrayDeque<>(account.roles());
        while (!pending.isEmpty()) {
            Account role = findAccount(pending.remove().role());
            if (role != null && reached.put(role.name(), role) == null) {
                pending.addAll(role.roles());
            }
        }
        return reached;
    }
}
