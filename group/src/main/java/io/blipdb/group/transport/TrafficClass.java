package io.blipdb.group.transport;

/** Each class has its own connection, so control frames never queue behind bulk frames. */
public enum TrafficClass {
    /** Small frames: heartbeats, votes, acknowledgements, barriers and locks. */
    CONTROL,
    /** Frames that carry payloads: submissions, entries and full copies. */
    BULK
}
