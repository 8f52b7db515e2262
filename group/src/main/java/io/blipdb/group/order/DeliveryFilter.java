package io.blipdb.group.order;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.Member;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.format.Session;
import io.blipdb.group.log.LogEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns committed entries into deliveries, as a pure function of the log. A fragment counts only if its session is in
 * the view and its counter is the next one, which gives exactly-once, FIFO and same-view delivery.
 */
final class DeliveryFilter {
    private final long[] joinViewIds = new long[Member.NODE_ID_LIMIT];
    private final long[] counters = new long[Member.NODE_ID_LIMIT];
    /** By origin id, oldest first. */
    private final LinkedHashMap<Integer, PartialMessage> partialMessages = new LinkedHashMap<>();

    private final int localId;
    private final Outbox outbox;
    private long seqno;
    private long epoch;
    private byte[] encodedMembership;
    private Membership membership;

    DeliveryFilter(ResumePoint point, int localId, Outbox outbox) {
        this.localId = localId;
        this.outbox = outbox;
        this.seqno = point.position().seqno();
        this.epoch = point.position().epoch();
        this.encodedMembership = point.encodedMembership();
        this.membership = point.decodeMembership();
        for (int index = 0; index < membership.sessions().size(); index++) {
            Session session = membership.sessions().get(index);
            joinViewIds[session.memberId()] = session.joinViewId();
            counters[session.memberId()] = point.counters().get(index);
        }
    }

    /** Returns the seqno of the last processed entry. */
    long getSeqno() {
        return seqno;
    }

    Membership getMembership() {
        return membership;
    }

    DeliveryPosition createPosition() {
        ResumePoint point = partialMessages.isEmpty()
                ? createResumePoint()
                : partialMessages.firstEntry().getValue().getStart();
        return new DeliveryPosition(seqno, point.encode());
    }

    /** Returns whether {@code entry} may be the trailer of a previewed message. */
    boolean mayBeTrailer(LogEntry entry) {
        byte[] payload = entry.payload();
        if (partialMessages.isEmpty() || !Payloads.isFragment(payload) || Payloads.isFirstFragment(payload)) {
            return false;
        }
        PartialMessage partial = partialMessages.get(Payloads.getOriginId(payload));
        return partial != null && partial.isPreviewed();
    }

    /** Must be called when another filter replaces this one. */
    void abandonPartialMessages() {
        partialMessages.values().forEach(PartialMessage::abandon);
    }

    @Nullable
    Delivery processEntry(LogEntry entry) {
        checkState(entry.seqno() == seqno + 1, "entry %s follows entry %s in delivery", entry.seqno(), seqno);
        Delivery delivery = null;
        if (Payloads.isFragment(entry.payload())) {
            delivery = processFragment(entry);
        } else if (Payloads.isMembership(entry.payload())) {
            delivery = processMembership(entry);
        }
        seqno = entry.seqno();
        epoch = entry.epoch();
        return delivery;
    }

    private @Nullable Delivery processFragment(LogEntry entry) {
        byte[] fragment = entry.payload();
        int originId = Payloads.getOriginId(fragment);
        if (Payloads.getJoinViewId(fragment) != joinViewIds[originId]
                || Payloads.getCounter(fragment) != counters[originId] + 1) {
            return null;
        }
        boolean isFirst = Payloads.isFirstFragment(fragment);
        boolean isLast = Payloads.isLastFragment(fragment);
        if (isFirst && !isLast) {
            partialMessages.put(originId, new PartialMessage(createResumePoint()));
        }
        counters[originId]++;
        Outbox.Broadcast broadcast = originId == localId ? outbox.onDelivered(entry.seqno(), fragment) : null;
        if (isFirst && isLast) {
            return broadcast == null
                    ? new Delivery.Message(entry.seqno(), originId, Payloads.assembleMessage(List.of(fragment)), null)
                    : new Delivery.Message(entry.seqno(), originId, broadcast.payload(), broadcast.context());
        }
        PartialMessage partial = isLast ? partialMessages.remove(originId) : partialMessages.get(originId);
        // Without one, the message began before the resume point, so it ends before the consumer's position.
        return partial == null ? null : partial.addFragment(entry.seqno(), fragment, broadcast);
    }

    private @Nullable Delivery processMembership(LogEntry entry) {
        Membership previous = membership;
        encodedMembership = entry.payload();
        membership = MembershipCodec.decode(encodedMembership);
        for (int memberId = 0; memberId < Member.NODE_ID_LIMIT; memberId++) {
            long joinViewId = membership.getSession(memberId).joinViewId();
            if (joinViewId != joinViewIds[memberId]) {
                joinViewIds[memberId] = joinViewId;
                counters[memberId] = 0;
                PartialMessage partial = partialMessages.remove(memberId);
                if (partial != null) {
                    partial.abandon();
                }
            }
        }
        if (membership.clusterVersion() != previous.clusterVersion()) {
            checkState(membership.viewId() == previous.viewId(), "entry %s changes version and view", entry.seqno());
            return new Delivery.VersionChange(entry.seqno(), membership.clusterVersion());
        }
        return membership.viewId() == previous.viewId()
                ? null
                : new Delivery.ViewChange(entry.seqno(), membership.getView());
    }

    private ResumePoint createResumePoint() {
        List<Long> sessionCounters = new ArrayList<>(membership.sessions().size());
        for (Session session : membership.sessions()) {
            sessionCounters.add(counters[session.memberId()]);
        }
        return new ResumePoint(new LogPosition(epoch, seqno), encodedMembership, sessionCounters);
    }
}
