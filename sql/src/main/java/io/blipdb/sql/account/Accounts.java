package io.blipdb.sql.account;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.net.InetAddress;
import java.util.Collection;
import java.util.Comparator;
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

    /** Returns the account of {@code user} with the most specific host pattern that matches {@code clientAddress}. */
    public @Nullable Account findAccount(String user, InetAddress clientAddress) {
        return accountsByName.values().stream()
                .filter(account -> account.name().user().equals(user))
                .filter(account -> HostPattern.matchesAddress(account.name().host(), clientAddress))
                .max(Comparator.comparingInt(
                        account -> HostPattern.getSpecificity(account.name().host())))
                .orElse(null);
    }
}
