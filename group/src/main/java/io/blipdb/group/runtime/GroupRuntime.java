package io.blipdb.group.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.group.Group;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.log.FileSystemLogDirectory;
import io.blipdb.group.log.LogExecutors;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.log.RetentionStatus;
import io.blipdb.group.log.SegmentedLog;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.group.state.Witness;
import io.blipdb.group.transport.Topology;
import io.blipdb.group.transport.tcp.PeerTls;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One member of a group on real threads, sockets and files. */
public final class GroupRuntime implements Closeable {
    private static final Duration DISK_SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    /** Where the member keeps its log and listens for peers. See {@link FileSystemLogDirectory} for {@code spaceReleaser}. */
    public record Options(
            Path logDirectory,
            Runnable spaceReleaser,
            LogOptions logOptions,
            Witness witness,
            InetSocketAddress address,
            PeerTls tls) {}

    private final ExecutorService writer = Executors.newSingleThreadExecutor(createThreadFactory("log-writer"));
    private final ExecutorService reader = Executors.newSingleThreadExecutor(createThreadFactory("log-reader"));
    private final ScheduledExecutorService allocator =
            Executors.newSingleThreadScheduledExecutor(createThreadFactory("log-allocator"));
    private final ProtocolLoop loop;
    private final SegmentedLog log;
    private final ProtocolGroup group;

    /**
     * Listens and recovers the log. The member takes part in the protocol from {@link Group#start} on.
     *
     * @param events runs on the group's thread and must not block
     * @param onFailure must stop the process, and must not block
     */
    public GroupRuntime(GroupConfig config, Options options, Consumer<GroupEvent> events, Consumer<Throwable> onFailure)
            throws IOException {
        loop = ProtocolLoop.start(config.localId(), options.address(), options.tls(), onFailure);
        try {
            log = SegmentedLog.open(
                    new FileSystemLogDirectory(options.logDirectory(), options.spaceReleaser()),
                    options.logOptions(),
                    new LogExecutors(loop, writer, reader, allocator, onFailure));
        } catch (IOException | RuntimeException e) {
            loop.close();
            throw e;
        }
        group = new ProtocolGroup(
                config,
                log,
                options.witness(),
                loop.getTransport(),
                loop.getLearnerLinks(),
                loop.getTransferPath(),
                loop,
                new SecureRandom(),
                events);
        loop.shareSchedulingPolicy(writer);
        loop.attachProtocol(group);
        allocator.scheduleWithFixedDelay(() -> measureFreeSpace(options.logDirectory()), 0, 1, TimeUnit.SECONDS);
    }

    /**
     * Puts the work that other members wait for before that for local clients. Call it before the group is started.
     *
     * @param priorityRaiser runs on the group's thread and on the log writer
     */
    public void prioritizeThreads(Runnable priorityRaiser) {
        loop.prioritizeThreads(priorityRaiser);
    }

    /** Returns the executors of the group's thread and of the log writer, through which every commit passes. */
    public List<Executor> listSerialThreads() {
        return List.of(loop, writer);
    }

    public ProtocolGroup getGroup() {
        return group;
    }

    public Topology getTopology() {
        return loop.getTransport().getTopology();
    }

    public long getLogSizeBytes() {
        return log.getSizeBytes();
    }

    /** Returns the seqno at which the log ends, once that is durable. */
    public CompletableFuture<Long> readLastSeqno() {
        return CompletableFuture.supplyAsync(log::getLastSeqno, loop)
                .thenCompose(seqno -> syncLog().thenApply(_ -> seqno));
    }

    /** See {@link SegmentedLog#retainBacklog}. Any thread may call it, also before the group is started. */
    public void retainBacklog(long seqno) {
        loop.execute(() -> log.retainBacklog(seqno));
    }

    /** See {@link SegmentedLog#retainUnarchived}. Any thread may call it, also before the group is started. */
    public CompletableFuture<RetentionStatus> retainUnarchived(long seqno) {
        return CompletableFuture.supplyAsync(() -> log.retainUnarchived(seqno), loop);
    }

    /** Makes durable whatever earlier calls on the group have written. It never completes after a failure. */
    public CompletableFuture<?> syncLog() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        loop.execute(() -> log.sync(() -> result.complete(true)));
        return result;
    }

    /**
     * Makes the empty log continue after {@code start}, before the group is started.
     *
     * @param failure fails when the constructor's {@code onFailure} is called
     */
    public LogImporter startImport(LogPosition start, CompletableFuture<?> failure) {
        loop.execute(() -> log.reset(start.seqno(), start.epoch()));
        return new LogImporter(log, start.epoch(), loop, failure);
    }

    @Override
    public void close() throws IOException {
        loop.close();
        for (ExecutorService executor : List.of(writer, reader, allocator)) {
            executor.shutdown();
            if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, DISK_SHUTDOWN_TIMEOUT)) {
                throw new IOException("a log thread is still blocked on the disk");
            }
        }
        log.close();
    }

    private void measureFreeSpace(Path directory) {
        long freeBytes = directory.toFile().getUsableSpace();
        loop.execute(() -> {
            log.reportFreeSpace(freeBytes);
            // The log discards segments only when it syncs, and a full disk may have stopped all commits.
            log.sync(() -> {});
        });
    }

    private static ThreadFactory createThreadFactory(String threadName) {
        return Thread.ofPlatform().name(threadName).daemon().factory();
    }
}
