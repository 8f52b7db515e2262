package io.blipdb.group.order;

/** Why a member wants a new epoch. */
enum Suspicion {
    NONE("another member has promised a higher epoch"),
    NO_SEQUENCER("there is no sequencer"),
    RESIGNATION("the sequencer has resigned"),
    LOST_ROUTE("no route to the sequencer is left"),
    NO_ECHO("the sequencer has echoed no heartbeat"),
    UNORDERED_SUBMISSION("the sequencer has not ordered a submission");

    private final String electionReason;

    Suspicion(String electionReason) {
        this.electionReason = electionReason;
    }

    /** Returns the reason that a member with this suspicion logs when it starts an election. */
    String getElectionReason() {
        return electionReason;
    }
}
