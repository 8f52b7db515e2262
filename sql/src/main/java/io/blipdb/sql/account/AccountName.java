package io.blipdb.sql.account;

import java.util.Locale;

/** A user name and the {@link HostPattern} of the clients that may use it. */
public record AccountName(String user, String host) {
    public static final AccountName ROOT = new AccountName("root", "%");

    public AccountName {
        host = host.toLowerCase(Locale.ROOT);
    }

    /** Returns the form that error messages use: {@code 'user'@'host'}. */
    @Override
    public String toString() {
        return "'" + user + "'@'" + host + "'";
    }
}
