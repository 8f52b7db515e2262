package io.blipdb.binlog.changestream;

import static io.blipdb.binlog.changestream.LocalBinaryLog.createReadError;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.binlog.changestream.format.EventWriter;
import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.snapshot.AppliedState;
import io.blipdb.sql.binlog.DumpRequest;
import io.blipdb.sql.binlog.DumpTarget;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One consumer's stream. It reads only the files, so its pace affects nothing else. */
final class LogDump {
    private static final long MAX_WAIT_MILLIS = 100;
    private static final String OTHER_NODE_ADVICE = "Another node may have it; otherwise take a new snapshot";

    private final LogWriter writer;
    private final OpenLog log;
    private final LogFiles files;
    private final LogIdentity identity;
    private final TransactionManager manager;
    private final DumpRequest request;
    private final DumpTarget target;
    private final Runnable accessCheck;
    private RangeSet<Long> skippedNumbers = ImmutableRangeSet.of();
    private boolean expectsChecksum;
    private boolean isSkipping;
    private long lastSendNanos = System.nanoTime();

    LogDump(
            LogWriter writer,
            OpenLog log,
            TransactionManager manager,
            DumpRequest request,
            DumpTarget target,
            Runnable accessCheck) {
        this.accessCheck = accessCheck;
        this.writer = writer;
        this.log = log;
        this.files = Optional.ofNullable(log.findFiles()).orElseThrow(LogDump::createDiscardedError);
        this.identity = log.getIdentity();
        this.manager = manager;
        this.request = request;
        this.target = target;
        expectsChecksum = request.expectsChecksum();
    }

    /** {@code latest} follows every commit that a consumer can have received from any node. */
    void sendEvents(LogPosition latest) {
        LogFile file;
        long offset = EventWriter.FIRST_POSITION;
        switch (request.start()) {
            case DumpRequest.AtPosition position -> {
                file = findFile(position);
                offset = position.offset();
            }
            case DumpRequest.AfterGtids gtids -> {
                skippedNumbers = gtids.numbersByUuid().getOrDefault(identity.uuid(), skippedNumbers);
                file = findFirstLackingFile(latest);
                offset = file.isWhole() ? offset : file.start().offset();
            }
        }
        try {
            for (; sendFile(file, offset); offset = EventWriter.FIRST_POSITION) {
                file = getFile(file.getNumber() + 1);
            }
        } catch (IOException failure) {
            throw createReadError("This node cannot read %s. %s".formatted(getName(file), OTHER_NODE_ADVICE));
        }
    }

    private LogFile findFile(DumpRequest.AtPosition position) {
        String name = position.fileName().isEmpty() ? identity.formatFileName(1) : position.fileName();
        LogFile file = files.listFiles().stream()
                .filter(candidate -> getName(candidate).equals(name))
                .findFirst()
                .orElseThrow(() -> createMissingError(name));
        if (position.offset()
                < (file.isWhole() ? EventWriter.FIRST_POSITION : file.start().offset())) {
            throw createMissingError("position %d of %s".formatted(position.offset(), name));
        }
        if (position.offset() > file.endOffset()) {
            throw createReadError("Position %d is beyond the end of %s".formatted(position.offset(), name));
        }
        return file;
    }

    private LogFile findFirstLackingFile(LogPosition latest) {
        if (skippedNumbers.intersects(Range.atLeast(latest.transactionNumber() + 1))) {
            throw createReadError("The consumer has GTIDs of this log beyond its end, "
                    + identity.formatGtidSet(latest.transactionNumber()));
        }
        Range<Long> firstRange = skippedNumbers.rangeContaining(1L);
        long lackingNumber = firstRange == null ? 1 : firstRange.upperEndpoint();
        return files.listFiles().reversed().stream()
                .filter(file -> file.start().transactionNumber() < lackingNumber)
                .findFirst()
                .orElseThrow(() -> lackingNumber == 1
                        ? createReadError(
                                "The consumer lacks %s, the data that precedes the binary log. Take a snapshot"
                                        .formatted(identity.formatGtidSet(1)))
                        : createMissingError(identity.uuid() + ":" + lackingNumber));
    }

    /** Returns false if the stream ends within {@code file}. */
    private boolean sendFile(LogFile file, long startOffset) throws IOException {
        int number = file.getNumber();
        try (var reader = new EventReader(file, startOffset)) {
            sendArtificialEvent(events -> events.writeArtificialRotation(number, startOffset, expectsChecksum));
            expectsChecksum = true;
            if (startOffset > EventWriter.FIRST_POSITION) {
                sendArtificialEvent(EventWriter::writeArtificialFormatDescription);
            }
            while (true) {
                CompletableFuture<Boolean> nextChange = writer.getNextChange();
                boolean isComplete = files.getLastFile().getNumber() > number;
                LogFile current = files.findFile(number);
                // A purged file is complete, and stays readable while it is open.
                long endOffset = current == null ? reader.getEndOffset() : current.endOffset();
                // A discarded file is truncated, so its size counts only if it was read before this check.
                checkServable();
                while (reader.getOffset() < endOffset) {
                    sendStoredEvent(reader, number, endOffset);
                }
                if (isComplete) {
                    return true;
                }
                if (!request.follows()) {
                    return false;
                }
                awaitChange(nextChange, number, reader.getOffset());
            }
        }
    }

    private void sendStoredEvent(EventReader reader, int fileNumber, long endOffset) throws IOException {
        long offset = reader.getOffset();
        ByteBuffer event = ByteBuffer.wrap(reader.readEvent(endOffset)).order(ByteOrder.LITTLE_ENDIAN);
        boolean wasSkipping = isSkipping;
        switch (event.get(EventBuffer.TYPE_OFFSET)) {
            case EventWriter.GTID_EVENT ->
                isSkipping = skippedNumbers.contains(event.getLong(EventWriter.TRANSACTION_NUMBER_OFFSET));
            case EventWriter.ROTATE_EVENT -> isSkipping = false;
            default -> {}
        }
        if (!isSkipping) {
            if (wasSkipping) {
                // It moves a replica's position past the skipped events.
                sendArtificialEvent(events -> events.writeHeartbeat(fileNumber, offset));
            }
            target.addEvent(event.array());
            lastSendNanos = System.nanoTime();
        }
    }

    private void awaitChange(CompletableFuture<Boolean> nextChange, int fileNumber, long offset) {
        long intervalNanos = request.heartbeatInterval().toNanos();
        if (isSkipping || (intervalNanos > 0 && System.nanoTime() - lastSendNanos >= intervalNanos)) {
            isSkipping = false;
            sendArtificialEvent(events -> events.writeHeartbeat(fileNumber, offset));
        }
        target.flushEvents();
        nextChange
                .copy()
                .completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** A node that is cut off ends the stream, since its heartbeats would claim that nothing was committed. */
    @SuppressWarnings("ReferenceEquality")
    private void checkServable() {
        target.checkOpen();
        accessCheck.run();
        if (!manager.isPrimary()) {
            throw AppliedState.createNotPrimaryException();
        }
        if (writer.findLog() != log) {
            throw createReadError("The binary log was turned off, or this node has received a full copy");
        }
        if (log.findFiles() != files) {
            throw createDiscardedError();
        }
        LocalBinaryLog.checkIntact(log);
    }

    private static SqlException createDiscardedError() {
        return createReadError("This node has discarded its copy of the binary log, because its disk is short of space"
                + " or has failed. " + OTHER_NODE_ADVICE);
    }

    private void sendArtificialEvent(Consumer<EventWriter> encoder) {
        var buffer = new EventBuffer();
        encoder.accept(new EventWriter(buffer, identity));
        target.addEvent(buffer.toByteArray());
        lastSendNanos = System.nanoTime();
    }

    private LogFile getFile(int number) {
        LogFile file = files.findFile(number);
        if (file == null) {
            throw createMissingError(identity.formatFileName(number));
        }
        return file;
    }

    private SqlException createMissingError(String description) {
        LogFile first = files.getFirstFile();
        return createReadError("This node lacks %s; its binary log starts at position %d of %s, after %s. %s"
                .formatted(
                        description,
                        first.start().offset(),
                        getName(first),
                        identity.formatGtidSet(first.start().transactionNumber()),
                        OTHER_NODE_ADVICE));
    }

    private String getName(LogFile file) {
        return identity.formatFileName(file.getNumber());
    }
}
