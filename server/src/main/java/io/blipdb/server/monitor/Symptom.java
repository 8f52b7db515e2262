package io.blipdb.server.monitor;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * Something that is wrong at one moment.
 *
 * @param subject a member's name, or {@code sender->receiver} for a link
 * @param startMillis the monotonic time at which the symptom began, at the latest
 * @param startsBlip false if it can only prolong a blip, as for a member that has left the view by itself, or for the
 *     peers of an isolated node
 */
record Symptom(Kind kind, String subject, long startMillis, boolean startsBlip) {
    static final String LINK_SEPARATOR = "->";

    /** In the order in which a report lists them. The first four are known only of the local node. */
    enum Kind {
        PAUSED("paused"),
        ISOLATED("isolated"),
        BLOCKED("unable to commit"),
        REFUSING("refusing requests"),
        UNREACHABLE("unreachable"),
        OUTSIDE_VIEW("not in view"),
        SILENT_LINK("silent or lossy links"),
        STALLED_DISK("stalled disk"),
        LAGGING("lagging");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }

    List<String> listMemberNames() {
        return Splitter.on(LINK_SEPARATOR).splitToList(subject);
    }
}
