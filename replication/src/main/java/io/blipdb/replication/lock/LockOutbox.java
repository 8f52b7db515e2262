package io.blipdb.replication.lock;

import com.google.common.collect.Lists;
import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.replication.snapshot.AppliedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** Sends lock messages, in one frame per member for everything queued until the executor runs. Thread-safe. */
final class LockOutbox {
    /** With the size limit of a request, this keeps a frame below the limit of a direct message. */
    private static final int MAX_MESSAGES_PER_FRAME = 32;

    private final Group group;
    private final AppliedState appliedState;
    private final Executor executor;
    private Map<Integer, List<LockMessage>> queuedMessages = new TreeMap<>();

    LockOutbox(Group group, AppliedState appliedState, Executor executor) {
        this.group = group;
        this.appliedState = appliedState;
        this.executor = executor;
    }

    boolean hasPeers() {
        return group.getStatus().members().size() > 1;
    }

    void sendToAll(LockMessage message) {
        group.getStatus().view().memberIds().forEach(memberId -> sendMessage(memberId, message));
    }

    synchronized void sendMessage(int memberId, LockMessage message) {
        boolean flushScheduled = !queuedMessages.isEmpty();
        queuedMessages.computeIfAbsent(memberId, _ -> new ArrayList<>()).add(message);
        if (!flushScheduled) {
            executor.execute(this::flushMessages);
        }
    }

    private void flushMessages() {
        takeQueuedMessages().forEach((memberId, messages) -> {
            for (List<LockMessage> part : Lists.partition(messages, MAX_MESSAGES_PER_FRAME)) {
                group.send(memberId, Channel.LOCKS, new LockFrame(appliedState.getAppliedSeqno(), part).encode());
            }
        });
    }

    private synchronized Map<Integer, List<LockMessage>> takeQueuedMessages() {
        Map<Integer, List<LockMessage>> messages = queuedMessages;
        queuedMessages = new TreeMap<>();
        return messages;
    }
}
