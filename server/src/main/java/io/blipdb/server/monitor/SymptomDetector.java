package io.blipdb.server.monitor;

import io.blipdb.group.transport.LinkState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Finds what is wrong with the members of the view, from statuses sampled at short intervals. */
final class SymptomDetector {
    private static final long MAX_LAG_MILLIS = 500;
    private static final long MIN_PAUSE_MILLIS = 300;

    /** In the order in which a report lists them. */
    enum Kind {
        PAUSED("paused"),
        UNREACHABLE("unreachable"),
        SILENT_LINK("silent or lossy links"),
        LAGGING("lagging");

        final String label;

        Kind(String label) {
            this.label = label;
        }
    }

    /** {@code subject} is a member or a link. The symptom began no later than {@code startMillis}. */
    record Symptom(Kind kind, String subject, long startMillis) {}

    private record Progress(long timeMillis, long committedSeqno) {}

    private final Deque<Progress> recentProgress = new ArrayDeque<>();

    /** The seqno that was committed {@link #MAX_LAG_MILLIS} ago. */
    private long expectedSeqno;

    List<Symptom> findSymptoms(NodeStatus status, long nowMillis) {
        List<Symptom> symptoms = new ArrayList<>();
        Progress previous = recentProgress.peekLast();
        if (previous != null && nowMillis - previous.timeMillis() >= MIN_PAUSE_MILLIS) {
            symptoms.add(new Symptom(Kind.PAUSED, status.name(), previous.timeMillis()));
            // What the others last reported is as old as the pause.
            recentProgress.clear();
        }
        recentProgress.add(new Progress(nowMillis, status.committedSeqno()));
        while (nowMillis - recentProgress.getFirst().timeMillis() >= MAX_LAG_MILLIS) {
            expectedSeqno = recentProgress.removeFirst().committedSeqno();
        }
        List<MemberState> viewMembers =
                status.members().stream().filter(MemberState::inView).toList();
        for (MemberState member : viewMembers) {
            if (!member.reachable()) {
                symptoms.add(new Symptom(Kind.UNREACHABLE, member.member().name(), nowMillis));
            } else if (Math.min(member.durableSeqno(), member.appliedSeqno()) < expectedSeqno) {
                symptoms.add(new Symptom(Kind.LAGGING, member.member().name(), nowMillis - MAX_LAG_MILLIS));
            }
            for (MemberState sender : viewMembers) {
                if (sender.reachable()
                        && member.incomingLinks().get(sender.member().name()) == LinkState.SILENT) {
                    symptoms.add(new Symptom(
                            Kind.SILENT_LINK,
                            sender.member().name() + "->" + member.member().name(),
                            nowMillis));
                }
            }
        }
        return symptoms;
    }
}
