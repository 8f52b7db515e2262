package io.blipdb.group;

/** Something that an operator may want to see in the log or on a timeline. */
public record GroupEvent(Kind kind, String message) {
    /** The category of an event. */
    public enum Kind {
        /** A member was unreachable, paused or stalled, and is back. */
        BLIP,
        HANDOVER,
        VIEW,
        /** A view that the member applied outside the primary component, so it may be arbitrarily old. */
        EARLIER_VIEW,
        /** The local member entered or left the primary component, or is waiting to enter it. */
        STATE,
        /** A disk or peer needs attention. */
        WARNING
    }
}
