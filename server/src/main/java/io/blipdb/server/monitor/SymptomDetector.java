package io.blipdb.server.monitor;

import io.blipdb.group.transport.LinkState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import io.blipdb.server.monitor.Symptom.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong with the members and their links, from statuses sampled at short intervals. */
final class SymptomDetector {
    static final long MAX_LAG_MILLIS = 500;
    private static final long MIN_PAUSE_MILLIS = 300;

    private record Progress(long timeMillis, long highestSeqno, long committedSeqno) {}

    private final Deque<Progress> recentProgress = new ArrayDeque<>();

    /** The progress of {@link #MAX_LAG_MILLIS} ago. */
    private Progress expected = new Progress(0, 0, 0);

    /** When this node last saw a commit, or had no broadcast that waited for one. */
    private long lastCommitMillis;

    List<Symptom> findSymptoms(NodeStatus status, boolean hasPendingBroadcasts, long nowMillis) {
        List<Symptom> symptoms = new ArrayList<>();
        Progress previous = recentProgress.peekLast();
        if (previous != null && nowMillis - previous.timeMillis() >= MIN_PAUSE_MILLIS) {
            symptoms.add(new Symptom(Kind.PAUSED, status.name(), previous.timeMillis(), true));
            // What the others last reported is as old as the pause.
            recentProgress.clear();
            previous = null;
        }
        if (previous == null || !hasPendingBroadcasts || previous.committedSeqno() != status.committedSeqno()) {
            lastCommitMillis = nowMillis;
        }
        long highestSeqno = status.members().stream()
                .filter(member -> member.reachable() && member.inView())
                .mapToLong(MemberState::durableSeqno)
                .reduce(status.committedSeqno(), Math::max);
        recentProgress.add(new Progress(nowMillis, highestSeqno, status.committedSeqno()));
        while (nowMillis - recentProgress.getFirst().timeMillis() >= MAX_LAG_MILLIS) {
            expected = recentProgress.removeFirst();
        }
        // With one peer, that peer is the more useful subject.
        boolean isIsolated = status.members().size() > 2 && status.countReachableMembers() <= 1;
        if (isIsolated) {
            symptoms.add(new Symptom(Kind.ISOLATED, status.name(), nowMillis, true));
        }
        addServiceSymptom(status, nowMillis, symptoms);
        // An election can discard uncommitted entries, which lowers the highest seqno.
        long expectedDurableSeqno = Math.min(expected.highestSeqno(), highestSeqno);
        for (MemberState member : status.members()) {
            Kind kind = findMemberKind(member, expectedDurableSeqno);
            if (kind != null) {
                boolean isBehind = kind == Kind.STALLED_DISK || kind == Kind.LAGGING;
                symptoms.add(new Symptom(
                        kind,
                        member.member().name(),
                        isBehind ? nowMillis - MAX_LAG_MILLIS : nowMillis,
                        member.inView() && !isIsolated));
            }
            addLinkSymptoms(status, member, nowMillis, symptoms);
        }
        return symptoms;
    }

    private void addServiceSymptom(NodeStatus status, long nowMillis, List<Symptom> symptoms) {
        if (!status.ready()) {
            symptoms.add(new Symptom(Kind.REFUSING, status.name(), nowMillis, true));
        } else if (!status.obstacle().isEmpty() || nowMillis - lastCommitMillis >= MAX_LAG_MILLIS) {
            symptoms.add(new Symptom(Kind.BLOCKED, status.name(), lastCommitMillis, true));
        }
    }

    private @Nullable Kind findMemberKind(MemberState member, long expectedDurableSeqno) {
        if (!member.reachable()) {
            return Kind.UNREACHABLE;
        }
        if (!member.inView()) {
            return Kind.OUTSIDE_VIEW;
        }
        if (member.durableSeqno() < expectedDurableSeqno) {
            // A member applies what a quorum has synced, whether or not its own log has.
            return member.appliedSeqno() > member.durableSeqno() ? Kind.STALLED_DISK : Kind.LAGGING;
        }
        return member.appliedSeqno() < expected.committedSeqno() ? Kind.LAGGING : null;
    }

    private static void addLinkSymptoms(
            NodeStatus status, MemberState receiver, long nowMillis, List<Symptom> symptoms) {
        for (MemberState sender : status.members()) {
            String senderName = sender.member().name();
            if (sender.reachable()
                    && sender.inView()
                    && receiver.inView()
                    && receiver.incomingLinks().get(senderName) == LinkState.SILENT) {
                String link =
                        senderName + Symptom.LINK_SEPARATOR + receiver.member().name();
                symptoms.add(new Symptom(Kind.SILENT_LINK, link, nowMillis, true));
            }
        }
    }
}
