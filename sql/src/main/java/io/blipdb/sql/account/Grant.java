package io.blipdb.sql.account;

import com.google.common.collect.Sets;
import java.util.Set;

/** The privileges that an account holds on one scope. */
public record Grant(PrivilegeScope scope, Set<Privilege> privileges) {
    public Grant {
        privileges = Sets.immutableEnumSet(privileges);
    }
}
