package io.blipdb.group.order;

import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupListener;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Feeds committed entries to the consumer within a window. The backlog of a slow consumer stays in the log. */
public final class Deliverer {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** Charged per batch, so that the window also bounds the number of tiny batches. */
    private static final int BATCH_OVERHEAD_BYTES = 1024;

    private record OutstandingBatch(long seqno, long sizeBytes) {}

    private final NodeContext context;
    private final Log log;
    private final GroupListener listener;
    private final Outbox outbox;
    private final Deque<OutstandingBatch> outstandingBatches = new ArrayDeque<>();
    private DeliveryFilter filter;
    private long outstandingBytes;
    /** The consumer's position at start or after a full copy. Entries up to it only rebuild the filter's state. */
    private long startSeqno;

    private long appliedSeqno;
    private boolean reading;
    private boolean suspended;

    public Deliverer(NodeContext context, GroupListener listener, Outbox outbox, DeliveryPosition position) {
        this.context = context;
        this.log = context.replica().getLog();
        this.listener = listener;
        this.outbox = outbox;
        resumeAfter(position);
    }

    public long getAppliedSeqno() {
        return appliedSeqno;
    }

    /** Returns the last delivered membership. */
    public Membership getMembership() {
        return filter.getMembership();
    }

    /** Returns whether delivery waits for a full copy. */
    public boolean isSuspended() {
        return suspended;
    }

    public void acknowledge(long seqno) {
        while (!outstandingBatches.isEmpty() && outstandingBatches.getFirst().seqno() <= seqno) {
            OutstandingBatch batch = outstandingBatches.removeFirst();
            outstandingBytes -= batch.sizeBytes();
            appliedSeqno = batch.seqno();
        }
    }

    public void deliverCommitted() {
        long committedSeqno = context.replica().getCommitted().seqno();
        while (filter.getSeqno() < committedSeqno
                && outstandingBytes < context.config().bufferLimits().getDeliveredBytes()
                && !reading
                && !suspended
                && !isNextEntryLost()) {
            List<LogEntry> entries =
                    CachedEntries.readRange(log, filter.getSeqno() + 1, committedSeqno, MAX_BATCH_BYTES);
            if (entries.isEmpty()) {
                reading = true;
                log.read(filter.getSeqno() + 1, MAX_BATCH_BYTES, this::onRead);
            } else {
                deliverEntries(entries);
            }
        }
    }

    long getDeliveredSeqno() {
        return Math.max(startSeqno, filter.getSeqno());
    }

    boolean isNextEntryLost() {
        return filter.getSeqno() + 1 < log.getFirstSeqno();
    }

    void suspend() {
        suspended = true;
        filter.abandonPartialMessages();
    }

    void resumeAfter(DeliveryPosition position) {
        GroupConfig config = context.config();
        filter = new DeliveryFilter(ResumePoint.decode(position, config.members()), config.localId(), outbox);
        startSeqno = position.seqno();
        appliedSeqno = position.seqno();
        outstandingBatches.clear();
        outstandingBytes = 0;
        suspended = false;
    }

    private void onRead(List<LogEntry> entries) {
        reading = false;
        if (!suspended && !entries.isEmpty() && entries.getFirst().seqno() == filter.getSeqno() + 1) {
            deliverEntries(CachedEntries.trimAfter(
                    entries, context.replica().getCommitted().seqno()));
        }
    }

    /** Starts a batch at each trailer, so that the consumer has a position directly before that message. */
    private void deliverEntries(List<LogEntry> entries) {
        List<Delivery> deliveries = new ArrayList<>(entries.size());
        long sizeBytes = BATCH_OVERHEAD_BYTES;
        for (LogEntry entry : entries) {
            if (filter.mayBeTrailer(entry) && entry.seqno() > entries.getFirst().seqno()) {
                deliverBatch(deliveries, sizeBytes);
                deliveries = new ArrayList<>();
                sizeBytes = BATCH_OVERHEAD_BYTES;
            }
            Delivery delivery = filter.processEntry(entry);
            if (delivery != null && entry.seqno() > startSeqno) {
                deliveries.add(delivery);
                sizeBytes += delivery instanceof Delivery.Message message ? message.sizeBytes() : 0;
            }
        }
        deliverBatch(deliveries, sizeBytes);
    }

    private void deliverBatch(List<Delivery> deliveries, long sizeBytes) {
        if (filter.getSeqno() > startSeqno) {
            outstandingBatches.add(new OutstandingBatch(filter.getSeqno(), sizeBytes));
            outstandingBytes += sizeBytes;
            listener.onDeliver(new DeliveryBatch(deliveries, filter.createPosition()));
        }
    }
}
