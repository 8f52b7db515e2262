package io.blipdb.sql.session;

import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;

/**
 * Refuses the writes of a direct connection's request that may precede its node's return to the primary component. TCP
 * retransmits the request of a closed socket, whose client may have concluded after the eviction that it had no effect.
 * A request is current only if the previous response left in the same period of the node as a primary, and reached an open
 * socket before the request was sent.
 */
public final class DelayedRequestGuard {
    private static final long NOT_PRIMARY = -1;

    /** The connection is routed or internal, or has had no response. */
    private static final long DISABLED = -2;

    private final TransactionManager transactionManager;
    private final Client client;
    private long responseEpoch = DISABLED;

    /** Whether requests were queued behind one that may be delayed. No response then proves a later one current. */
    private boolean isPipelining;

    /** Whether the latest response has ended a delay, and no input has followed it. */
    private boolean isAwaitingInput;

    DelayedRequestGuard(TransactionManager transactionManager, Client client) {
        this.transactionManager = transactionManager;
        this.client = client;
    }

    /** A direct connection calls it for each response. {@code hasQueuedInput} tells whether another request has arrived. */
    public void recordResponse(boolean hasQueuedInput) {
        boolean isDelayed = mayBeDelayed();
        isPipelining |= hasQueuedInput && isDelayed;
        if (!isPipelining) {
            isAwaitingInput = isDelayed;
            responseEpoch = getPrimaryEpoch();
        }
    }

    /** Returns whether the connection has to call {@link #recordInput} before it processes its next input. */
    public boolean isAwaitingInput() {
        return isAwaitingInput;
    }

    /** TCP retransmits one segment first, so a pipelined request can arrive after the response to the previous one has left. */
    public void recordInput(boolean isResponseAcknowledged) {
        isAwaitingInput = false;
        if (!isResponseAcknowledged) {
            isPipelining = true;
            responseEpoch = NOT_PRIMARY;
        }
    }

    /** Throws NOT_PRIMARY if the current request may be delayed, and then closes a connection that pipelines. */
    void checkRequest() {
        if (!mayBeDelayed()) {
            return;
        }
        if (isPipelining) {
            client.disconnect();
        }
        throw new TransactionException(
                TransactionException.Reason.NOT_PRIMARY,
                "The node has left the primary component since the connection's previous response");
    }

    /** Outside the primary component, a write fails anyway. */
    private boolean mayBeDelayed() {
        if (responseEpoch == DISABLED) {
            return false;
        }
        long epoch = getPrimaryEpoch();
        return epoch != NOT_PRIMARY && epoch != responseEpoch;
    }

    private long getPrimaryEpoch() {
        long lossCount = transactionManager.getPrimaryLossCount();
        return transactionManager.isPrimary() ? lossCount : NOT_PRIMARY;
    }
}
