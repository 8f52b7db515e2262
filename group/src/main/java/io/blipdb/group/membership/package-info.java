/** Who belongs: identity checks at start, eviction and admission, the primary component, and reconfiguration. */
package io.blipdb.group.membership;
