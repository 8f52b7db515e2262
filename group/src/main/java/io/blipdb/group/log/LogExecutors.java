package io.blipdb.group.log;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Where a {@link SegmentedLog} runs its work. Each executor runs its tasks one at a time, in order, and never inside
 * {@code execute}.
 *
 * @param owner the thread that calls the log
 * @param writer writes and syncs
 * @param reader reads old entries, so that a peer's catch-up does not delay commits
 * @param allocator preallocates and deletes segment files, and writes the hint
 * @param onFailure stops the node; called from any of the executors
 */
public record LogExecutors(
        Executor owner, Executor writer, Executor reader, Executor allocator, Consumer<Throwable> onFailure) {}
