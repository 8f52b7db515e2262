package io.blipdb.replication.lock;

import com.google.common.base.Ticker;
import io.blipdb.group.Group;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.metrics.Counters;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.replication.snapshot.CompletionBatch;
import java.util.concurrent.Executor;

/** Connects one node's lock manager, lock server and contention tracker to each other and to the group. */
public final class LockService {
    private final ContentionTracker contention;
    private final UpdatePredictor predictor = new UpdatePredictor();
    private final LockManager manager;
    private final RowReserver reserver;
    private final LockServer server;
    private final Ticker ticker;

    /** {@code controlExecutor} is the serial executor that also calls {@link #handleFrame} and {@link #onTick}. */
    public LockService(
            Group group,
            AppliedState appliedState,
            Counters counters,
            Executor controlExecutor,
            Executor applyExecutor,
            Ticker ticker) {
        var outbox = new LockOutbox(group, appliedState, controlExecutor);
        this.contention = new ContentionTracker(outbox, ticker);
        this.manager = new LockManager(
                new LockClient(outbox),
                contention,
                new HandoffPolling(group, applyExecutor),
                appliedState,
                counters,
                ticker);
        this.reserver = new RowReserver(manager, appliedState);
        this.server = new LockServer(outbox, appliedState);
        this.ticker = ticker;
    }

    public ContentionTracker getContention() {
        return contention;
    }

    public UpdatePredictor getPredictor() {
        return predictor;
    }

    public LockManager getManager() {
        return manager;
    }

    public RowReserver getReserver() {
        return reserver;
    }

    public void onSequencerChanged(int sequencerId) {
        manager.changeServer(sequencerId);
    }

    public void handleFrame(int senderId, byte[] payload) {
        LockFrame frame = LockFrame.decode(payload);
        boolean lagging = server.isLagging(frame.appliedSeqno());
        long nowNanos = ticker.read();
        try (var completions = new CompletionBatch()) {
            for (LockMessage message : frame.messages()) {
                switch (message) {
                    case LockMessage.Request _, LockMessage.RenewLeases _ when lagging -> {}
                    case LockMessage.Request request -> server.handleRequest(senderId, request, nowNanos);
                    case LockMessage.RenewLeases renewal -> server.renewLeases(senderId, renewal.ownerIds(), nowNanos);
                    case LockMessage.Release release -> server.handleRelease(release);
                    case LockMessage.Reply reply -> manager.handleReply(senderId, reply, completions);
                    case LockMessage.ConditionalGrant grant -> manager.handleConditionalGrant(senderId, grant);
                    case LockMessage.LeasesRenewed _ -> manager.recordServerContact(senderId);
                    case LockMessage.Contended(RowKey key) -> {
                        if (contention.markContended(key, nowNanos)) {
                            manager.requeueAtServer(key, completions);
                        }
                    }
                }
            }
        }
    }

    public void onTick() {
        long nowNanos = ticker.read();
        contention.onTick(nowNanos);
        server.onTick(nowNanos);
        try (var completions = new CompletionBatch()) {
            manager.onTick(nowNanos, completions);
        }
    }
}
