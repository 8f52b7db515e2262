package io.blipdb.replication.fullcopy;

import io.blipdb.replication.fullcopy.FullCopyMessage.Chunk;
import io.blipdb.replication.fullcopy.FullCopyMessage.ChunkRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Requests the missing chunks of one checkpoint through a sliding window, within a rate limit. */
final class ChunkDownloader {
    /** Bounds the queue that a copy builds in the network, behind which the protocol's messages may have to wait. */
    private static final int MAX_OUTSTANDING_CHUNK_COUNT = 16;

    /** Includes chunks that have overtaken others, so that one slow connection does not idle the rest. */
    private static final int WINDOW_CHUNK_COUNT = 96;

    private static final long RESEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The unused time that the rate limit carries over, which must exceed the tick interval. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final FullCopyContext context;
    private final Manifest manifest;
    private final IncomingCheckpoint checkpoint;
    private final Queue<Integer> unrequestedFileIndexes = new ArrayDeque<>();
    private final Queue<ChunkRequest> window = new ArrayDeque<>();
    private final Map<ChunkRequest, Chunk> earlyChunks = new HashMap<>();
    private long nextOffset;
    private long nextRequestNanos;
    private long lastActivityNanos;
    private long receivedBytes;

    ChunkDownloader(FullCopyContext context, Manifest manifest, IncomingCheckpoint checkpoint) {
        this.context = context;
        this.manifest = manifest;
        this.checkpoint = checkpoint;
        this.nextRequestNanos = context.ticker().read();
        this.lastActivityNanos = nextRequestNanos;
        for (int index = 0; index < manifest.files().size(); index++) {
            Manifest.FileEntry file = manifest.files().get(index);
            if (checkpoint.hasFile(file)) {
                receivedBytes += file.sizeBytes();
            } else {
                unrequestedFileIndexes.add(index);
            }
        }
    }

    Manifest getManifest() {
        return manifest;
    }

    IncomingCheckpoint getCheckpoint() {
        return checkpoint;
    }

    FullCopyProgress getProgress() {
        return new FullCopyProgress(receivedBytes, manifest.getTotalBytes());
    }

    boolean isComplete() {
        return unrequestedFileIndexes.isEmpty() && window.isEmpty();
    }

    /** Returns false for a duplicate, stale or damaged chunk, which is dropped. */
    boolean acceptChunk(Chunk chunk) {
        ChunkRequest request = chunk.request();
        if (!window.contains(request) || chunk.bytes().length != getChunkBytes(request) || !chunk.isIntact()) {
            return false;
        }
        lastActivityNanos = context.ticker().read();
        earlyChunks.put(request, chunk);
        Chunk next;
        while ((next = earlyChunks.remove(window.peek())) != null) {
            window.remove();
            checkpoint.appendChunk(next);
            receivedBytes += next.bytes().length;
        }
        return true;
    }

    void sendRequests() {
        checkpoint.checkFailure();
        long nowNanos = context.ticker().read();
        if (nowNanos - lastActivityNanos > RESEND_TIMEOUT_NANOS) {
            lastActivityNanos = nowNanos;
            window.stream().filter(request -> !earlyChunks.containsKey(request)).forEach(this::sendRequest);
        }
        nextRequestNanos = nowNanos - Math.min(nowNanos - nextRequestNanos, MAX_BURST_NANOS);
        while (window.size() < WINDOW_CHUNK_COUNT
                && window.size() - earlyChunks.size() < MAX_OUTSTANDING_CHUNK_COUNT
                && !unrequestedFileIndexes.isEmpty()
                && !checkpoint.isWriteQueueFull()
                && nowNanos - nextRequestNanos >= 0) {
            ChunkRequest request = takeNextRequest();
            nextRequestNanos += TimeUnit.SECONDS.toNanos(getChunkBytes(request)) / context.maxBytesPerSecond();
            window.add(request);
            sendRequest(request);
        }
    }

    private ChunkRequest takeNextRequest() {
        var request = new ChunkRequest(manifest.checkpointId(), unrequestedFileIndexes.element(), nextOffset);
        nextOffset += FullCopyMessage.CHUNK_BYTES;
        if (nextOffset >= getFileBytes(request)) {
            unrequestedFileIndexes.remove();
            nextOffset = 0;
        }
        return request;
    }

    private void sendRequest(ChunkRequest request) {
        request.sendTo(context.group(), manifest.donorId());
    }

    private long getChunkBytes(ChunkRequest request) {
        return manifest.files().get(request.fileIndex()).getChunkBytes(request.offset());
    }

    private long getFileBytes(ChunkRequest request) {
        return manifest.files().get(request.fileIndex()).sizeBytes();
    }
}
