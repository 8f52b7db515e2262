package io.blipdb.group;

import java.util.Locale;

/** What a node without a vote is for. The log stores the ordinal. */
public enum LearnerRole {
    /** Is in the view, and serves clients. */
    REPLICA,
    /** Is outside the view, and only keeps a copy that can be promoted. */
    STANDBY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
