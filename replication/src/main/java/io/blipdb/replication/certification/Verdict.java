package io.blipdb.replication.certification;

import org.jspecify.annotations.Nullable;

/**
 * The result of certifying one writeset.
 *
 * @param failedAccess the access that lost; present exactly for CONFLICT
 */
public record Verdict(Outcome outcome, @Nullable Access failedAccess) {
    static final Verdict COMMITTED = new Verdict(Outcome.COMMITTED, null);
    static final Verdict TOO_OLD = new Verdict(Outcome.TOO_OLD, null);
    static final Verdict FENCED = new Verdict(Outcome.FENCED, null);

    /** The declaration order is part of the running hash. */
    public enum Outcome {
        COMMITTED,
        CONFLICT,
        /** The window no longer reaches the last seen seqno. The origin validates again and resubmits. */
        TOO_OLD,
        /** A router has moved the session of the writeset to another node. */
        FENCED
    }
}
