package io.blipdb.router.model;

import java.util.ArrayDeque;
import java.util.Queue;

/** An event loop of a node, with its limit on the transactions that start between two polls. */
final class ModelLoop {
    private static final int MAX_STARTS_PER_POLL = 128;

    private record Start(long workNanos, Runnable resultHandler) {}

    private final ModelHost.BatchThread thread;
    private final ModelLog.Member member;
    private final Queue<Start> waitingStarts = new ArrayDeque<>();
    private final int scale;
    private int startCount;

    ModelLoop(ModelHost host, ModelLog.Member member, int scale) {
        thread = host.new BatchThread();
        this.member = member;
        this.scale = scale;
    }

    void addTask(long workNanos, Runnable resultHandler) {
        thread.addTask(scale * workNanos, resultHandler);
    }

    void addStart(long workNanos, Runnable resultHandler) {
        if (startCount == MAX_STARTS_PER_POLL / scale) {
            waitingStarts.add(new Start(workNanos, resultHandler));
            return;
        }
        startCount++;
        addTask(workNanos, () -> {
            startCount--;
            Start next = waitingStarts.poll();
            if (next != null) {
                addStart(next.workNanos(), next.resultHandler());
            }
            resultHandler.run();
        });
    }

    /** {@code continuation} runs on the apply thread. */
    void awaitRound(boolean isCommit, Runnable continuation) {
        member.awaitRound(isCommit, continuation);
    }
}
