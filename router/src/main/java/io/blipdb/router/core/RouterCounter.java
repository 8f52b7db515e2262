package io.blipdb.router.core;

/** The events that a router counts. */
public enum RouterCounter {
    CONNECTIONS("Client connections accepted"),
    REQUESTS("Requests answered"),
    FAILOVER_MOVES("Sessions moved because their node failed, lagged or lost its quorum"),
    BALANCING_MOVES("Sessions moved between transactions, for balance or because their node drains"),
    FENCES("Fences sent, including repetitions and renewals"),
    RECOVERED_COMMITS("Commits whose response came from a fence instead of their node"),
    LOST_SESSIONS("Clients disconnected because their session could not move"),
    MEMORY_LIMIT_HITS("Sessions that became immovable or were closed at the memory limit");

    private final String description;

    RouterCounter(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
