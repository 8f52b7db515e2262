package io.blipdb.sql.audit;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;

/** The value of {@code blipdb_audit_users}: user names at any host, or {@code *} for all. */
public record AuditedUsers(ImmutableSet<String> names) {
    public static AuditedUsers parse(String text) {
        return new AuditedUsers(ImmutableSet.copyOf(
                Splitter.on(',').trimResults().omitEmptyStrings().split(text)));
    }

    public boolean containsUser(String user) {
        return names.contains(user) || names.contains("*");
    }

    @Override
    public String toString() {
        return String.join(",", names);
    }
}
